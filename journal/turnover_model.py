"""The ledger's rules alone under turnover, without messages. Run it from the repository's root.

    python -m journal.turnover_model MEMBERS BATCH_MS PERCENT_A_MINUTE ATTACK SEED [crews.NAME=VALUE | LOSER]

A block takes 2 s and the slices 4 s. Sleepers come back once a third of the honest sleep.
"""

import random
import sys
from fractions import Fraction
from functools import partial
from importlib import import_module

from msgspec.structs import replace

from swarmgrad.node.setup import workload
from swarmgrad.protocol.rules import calls, leaders, roll, tallies
from swarmgrad.protocol.types.run import Rules
from tests.protocol import attacks, swarm

BLOCK_SECONDS, DUSK_SECONDS, SECONDS = 2, 120, 2400
LAPSES = 50
"""One of so many honest shares comes too late, if there is any turnover."""
swarm.WAIT_SECONDS = 4


class SomeSilent(attacks.Silent):
    """About as `mixed` ends up: three in ten are out of the crews, and two in ten sign no job."""

    def batch_ms(self, swarm, member):
        return 0 if member % 10 < 3 else swarm.speeds[member]

    def results(self, swarm, member, work):
        return [] if member % 10 > 7 else swarm.attack_results(work)

    def signs_slices(self, swarm, member):
        return True


class Turnover(swarm.Swarm):
    def __init__(self, members, batch_ms, percent, attack, seed):
        jobs = workload.of_single_steps(Rules(), members, step_batches=members)
        super().__init__(members, attack, seed=seed, workload=jobs, floats=4_000_000)
        self.speeds = {m: int(batch_ms * self.random.uniform(0.75, 1.25)) for m in range(members)}
        order = self.random.sample(sorted(self.honest), len(self.honest))
        self.day = 6000 / percent if percent else 0
        self.dusks = {m: DUSK_SECONDS + at * self.day / len(order) for at, m in enumerate(order)}
        self.polite = set(order[::2])

    def attack_results(self, work):
        return [self.honest_result(work)]

    def shares(self, work):
        draws = random.Random(f"{self.seed} {self.current.number} {work.crew[0]}")
        late = {member for member in work.crew if self.day and not draws.randrange(LAPSES)} - self.hostile
        asleep, self.asleep = self.asleep, self.asleep | late
        signed, self.asleep = super().shares(work), asleep
        return signed

    def _tallies(self):
        """As real members do, a crew sends whole sums, and before the deadline only certificates."""
        current = self.current
        for work in current.works if current and current.phase == "jobs" else ():
            for result, signers in self.shares(work).items():
                is_due = self.now - self.phase_began > self.deadline()
                if signers - tallies.signers_of(work, result) and (
                    is_due or current.ring.is_enough(signers, current.least)
                ):
                    yield self.tally(work.name, signers, result)

    def second(self):
        if self.day:
            late = ((member, self.now - dusk) for member, dusk in self.dusks.items())
            self.asleep = {member for member, since in late if since >= 0 and since % self.day < self.day / 3}
        height = self.state.height
        super().second()
        self.now += (BLOCK_SECONDS - 1) * (self.state.height - height)

    def _announcements(self):
        for member in sorted(self.asleep & self.polite):
            if self.state.roll.profiles[member].attendance == "here":
                yield self.announcement(member, attendance="away")
        yield from super()._announcements()


def _sleepers_as_gaps(state, ring):
    everybody = sorted(roll.members(state), key=partial(leaders.rank, state.rings.seed))
    return replace(ring, members=tuple(everybody), guests=frozenset()) if ring.allowance else ring


LOSERS = {"no-guests": lambda state, ring: ring, "sleepers-as-gaps": _sleepers_as_gaps}


def main(members, batch_ms, percent, attack, seed, *settings):
    for setting in settings:
        if setting in LOSERS:
            calls._with_guests = LOSERS[setting]
            continue
        name, value = setting.split("=")
        module, name = name.split(".")
        value = Fraction(value) if "/" in value else int(value)
        setattr(import_module(f"swarmgrad.protocol.rules.{module}"), name, value)
    kind = SomeSilent if attack == "SomeSilent" else getattr(attacks, attack, None)
    model = Turnover(int(members), int(batch_ms), float(percent), kind and kind(), int(seed))
    for until in 1100, SECONDS:
        began, step, counted, failed = model.now, model.training.step, model.training.counted, 0
        while model.now < until:
            model.run(steps=1, seconds=until - model.now)
            failed += any(work.missed for work in model.training.previous.works)
        steps, counted = model.training.step - step, model.training.counted - counted
        ring = model.state.rings.ring
        print(
            f"{counted / (model.now - began):6.2f}/s {counted / steps:5.0f} in a step,",
            f"{failed:3} of {steps:3} failed, {model.state.rings.calls:2} calls, need {ring.need(0):2}",
            end=" | ",
        )
    print(*sys.argv[1:])


if __name__ == "__main__":
    main(*sys.argv[1:])
