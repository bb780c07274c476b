"""How often does a lie count under each way of checking, against the best liars, and what does that cost?

    python benchmarks/lie_odds.py [--runs 20000] [--steps 100000]

It prints the tables of journal/backdoor-cures.md, by arithmetic and by drawing lines, in about three minutes.
No model is trained. `Account` and `early_lead` are the rules that the journal chooses.
"""

import argparse
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import count, islice
from math import ceil, expm1, log1p, prod

import numpy as np
from msgspec.structs import replace

from swarmgrad.protocol.rules.parts import grid, pledges
from swarmgrad.protocol.types.run import Rules

SAMPLE = 0.115
"""The share of voters that audit a step, where checks are only samples."""
GRADIENT_ODDS, TILE_ODDS, RARE_ODDS = 0.0075, 0.0015, 0.0002
"""A run's 1%. The last is for each of early gradients, early tiles, committees, keepers and dealers."""
LIVES = 2
"""A first wrong result suspends, and a second bans."""
FRONT = 48
"""No ally further back in a line changes its best lead noticeably."""


@dataclass(frozen=True)
class Swarm:
    members: int
    at_night: bool = False
    """It has the fewest seats, and every hostile member has one."""

    @property
    def hostile(self) -> int:
        return grid.most_hostile(self.members)

    @property
    def seats(self) -> int:
        return grid.fewest_voters(self.hostile) if self.at_night else self.members

    def __str__(self) -> str:
        return f"{self.members:,}{' at night' * self.at_night}"

    def capture(self, lead: int) -> float:
        """The chance that a liar's allies are ever `lead` ahead of the honest along a random line."""
        allies, honest = self.hostile - 1, self.seats - self.hostile
        return prod(max(allies - i, 0) / (honest + 1 + i) for i in range(lead))

    def lead_for(self, odds: float) -> int:
        return next(lead for lead in count(1) if self.capture(lead) <= odds)

    def all_allies(self, checkers: int, caught: int = 0) -> float:
        """The chance that so many checkers are a liar's allies, if the `caught` check no more."""
        others, allies = self.seats - 1 - caught, self.hostile - 1 - caught
        return prod(max(allies - i, 0) / (others - i) for i in range(checkers))


SWARMS = [*map(Swarm, (7, 20, 100, 1000, 1800)), Swarm(1800, at_night=True)]


def early_lead(swarm: Swarm, steps: int) -> int:
    """For lines that are known beforehand, so that every liar can wait for a captured one."""
    return swarm.lead_for(RARE_ODDS / (steps * swarm.hostile))


@dataclass(frozen=True)
class Account:
    """The ledger's own, which counts one ally more than a liar has."""

    swarm: Swarm
    odds: float = GRADIENT_ODDS

    def leads(self, burst: int = 1, rest: float = 0) -> Iterator[int]:
        """What each lie meets if so many fail in a step, and the liars then `rest` for a share of the run."""
        account, ring = pledges.Account(int(self.odds * pledges.UNIT)), (self.swarm.seats, self.swarm.hostile)
        for failed in count(1):
            yield min(account.lead(*ring), self.swarm.hostile)
            account = account.charged([ring])
            if failed % burst == 0:
                account = replace(account.aged(1), calm=int(rest * pledges.UNIT))

    def lead(self, failed: int) -> int:
        return next(islice(self.leads(), failed, None))

    def chances(self, tries: int) -> list[float]:
        return list(map(self.swarm.capture, islice(self.leads(), tries)))


def rivals() -> dict[str, Callable[[Swarm], list[float]]]:
    """For each failure that the liars can afford, the chance that a lie before it counts.

    They lie one at a time, since a burst would meet raised checks and could gain nothing.
    """

    def sampled(swarm: Swarm, rate: float) -> float:
        return (1 - rate / (swarm.seats - 1)) ** (swarm.seats - swarm.hostile)

    def late(checkers: int) -> Callable[[Swarm], list[float]]:
        return lambda swarm: [swarm.all_allies(checkers, caught) for caught in range(swarm.hostile)]

    return {
        "a sample of 11.5%, and what it catches is undone": lambda s: [sampled(s, SAMPLE)] * s.hostile,
        "a secret audit by everybody, likewise": lambda s: [sampled(s, 1)] * s.hostile,
        **{f"{checkers} late": late(checkers) for checkers in (1, 2, 3, 5)},
        "the sample, and full lines after a proof": lambda s: [sampled(s, SAMPLE)],
        **{f"{k} late, likewise": lambda s, k=k: [s.all_allies(k)] for k in (1, 2)},
        "the account": lambda s: Account(s).chances(LIVES * s.hostile),
        "the account, with liars replaced 20 times": lambda s: Account(s).chances(20 * LIVES * s.hostile),
        "the account of tiles, likewise": lambda s: Account(s, TILE_ODDS).chances(20 * LIVES * s.hostile),
    }


def percent(chance: float) -> str:
    return f"{abs(100 * chance):.2g}%" if chance < 0.995 else "100%"


def tail(chances: list[float], runs: int, draws: np.random.Generator) -> str:
    """The chance of any lie, and the most that count in 99 runs of 100."""
    lies = sum(draws.geometric(1 - chance, runs) - 1 for chance in chances)
    return f"{percent(-expm1(sum(log1p(-chance) for chance in chances)))}, {np.quantile(lies, 0.99):.0f}"


def foreseen(swarm: Swarm, chance: float, steps: float) -> str:
    """The same chance, and the mean count, where liars see their checkers and wait for free."""
    tries = steps * swarm.hostile
    return f"{percent(-expm1(tries * log1p(-chance)))}, {tries * chance:,.0f}"


def best_leads(swarm: Swarm, shape: tuple[int, int], draws: np.random.Generator) -> np.ndarray:
    """Deal liars' lines place by place. The liars pick the front of each in which they are farthest ahead."""
    allies, lead, best = (np.full(shape, start, np.int16) for start in (swarm.hostile - 1, 0, 0))
    for left in range(swarm.seats - 1, 0, -1)[:FRONT]:
        allied = draws.integers(left, size=shape, dtype=np.int16) < allies
        allies -= allied
        lead += 2 * allied.astype(np.int16) - 1
        np.maximum(best, lead, out=best)
    return best


def played(swarm: Swarm, burst: int, rest: float, runs: int, draws: np.random.Generator) -> str:
    """Liars pledge `burst` lies in a step, see the coin, and lead. They give up whichever lies suit them."""
    tries, won = LIVES * swarm.hostile, np.zeros(runs, bool)
    needed = list(islice(Account(swarm).leads(burst := min(burst, swarm.hostile), rest), tries))
    for failed in range(0, tries, burst):
        rising = needed[failed : failed + burst]
        won |= (np.sort(best_leads(swarm, (runs, len(rising)), draws)) >= rising).any(1)
    return percent(won.mean())


def turns(swarm: Swarm, lead: int, silent: float, draws: np.random.Generator) -> int:
    """Until all is confirmed. In a turn, each repeats the open pledge in whose line it stands earliest."""
    seats = swarm.seats
    awake, distances = draws.permutation(seats)[int(silent * seats) :], 1 + draws.permutation(seats - 1)
    authors = (awake[:, None] - distances) % seats
    signed, is_open = np.zeros((seats, seats - 1), bool), np.isin(np.arange(seats), awake)
    for turn in count(1):
        wanted = is_open[authors] & ~signed[authors, np.arange(seats - 1)]
        busy = np.flatnonzero(wanted.any(1))
        ranks = wanted[busy].argmax(1)
        signed[authors[busy, ranks], ranks] = True
        lines = signed[is_open]
        is_open[is_open.copy()] = ((2 * lines - 1).cumsum(1).max(1) < lead) & (lines.sum(1) < swarm.hostile)
        if not is_open.any():
            return turn
    raise AssertionError


def mean_turns(swarm: Swarm, lead: int, silent: float, draws: np.random.Generator) -> str:
    return f"{1 + np.mean([turns(swarm, lead, silent, draws) for _ in range(8)]):.1f}"


def layouts(steps: int) -> int:
    return ceil(steps / Rules().layout_blocks)


def committees(swarm: Swarm, steps: int) -> str:
    """Today's number and the chance that one is ever captured, and then the number that would be safe."""

    def odds(number: int) -> float:
        return layouts(steps) * float(grid.capture_odds(swarm.seats, number, swarm.hostile))

    today = grid.committee_count(swarm.seats, swarm.seats, swarm.hostile)
    safe = next(number for number in range(today, 0, -1) if odds(number) <= RARE_ODDS)
    return f"{today}: {percent(-expm1(-odds(today)))}; {safe}"


def keepers(swarm: Swarm, steps: int) -> str:
    """How many must sign the coin, if twice as many hold shares of its key."""
    for needed in count(1):
        odds = grid.hostile_odds(swarm.seats, 2 * needed, needed, swarm.hostile)
        if odds * layouts(steps) <= RARE_ODDS:
            return f"{needed} of {2 * needed}"
    raise AssertionError


def table(title: str, rows: dict[str, Callable[[Swarm], object]]) -> None:
    print(f"| {title} | {' | '.join(map(str, SWARMS))} |\n{'|---' * (1 + len(SWARMS))}|")
    for name, cell in rows.items():
        print(f"| {name} | {' | '.join(str(cell(swarm)) for swarm in SWARMS)} |", flush=True)
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--runs", type=int, default=20_000)
    parser.add_argument("--steps", type=int, default=100_000)
    options, draws = parser.parse_args(), np.random.default_rng(0)
    runs, steps = options.runs, options.steps
    tails = {name: lambda s, rule=rule: tail(rule(s), runs, draws) for name, rule in rivals().items()}
    tails["2 drawn by the leader's beacon"] = lambda s: foreseen(
        s, s.all_allies(2), steps * s.hostile / s.seats
    )
    tails["early lines"] = lambda s: foreseen(s, s.capture(early_lead(s, steps)), steps)
    table("Any lie counts, and how many", tails)
    bursts = {
        f"{size} at once{', with long rests' * bool(rest)}": lambda s, n=size, r=rest: played(
            s, n, r, runs, draws
        )
        for size, rest in ((1, 0), (2, 0), (8, 0), (270, 0), (1, 0.5), (8, 0.5))
    }
    table("The account, played out", bursts)
    leads = {
        "late, calm": lambda s: Account(s).lead(0),
        "after one failed pledge": lambda s: Account(s).lead(1),
        "after ten": lambda s: Account(s).lead(10),
        "after two for each liar": lambda s: Account(s).lead(LIVES * s.hostile),
        "early": lambda s: early_lead(s, steps),
    }
    others = {
        "early, in a run of 200 steps": lambda s: early_lead(s, 200),
        "a late tile, calm": lambda s: Account(s, TILE_ODDS).lead(0),
        "a late tile, after two for each liar": lambda s: Account(s, TILE_ODDS).lead(LIVES * s.hostile),
    }
    table("The lead that confirms", leads | others)
    timed = {
        f"{name}, {silent:.0%} silent": lambda s, n=name, silent=silent: mean_turns(
            s, leads[n](s), silent, draws
        )
        for name in ("late, calm", "after two for each liar", "early")
        for silent in (0, 0.15, 0.3)
    }
    table("Gradients' time in a step", timed)
    table(
        "Other draws",
        {"committees": lambda s: committees(s, steps), "keepers of the coin": lambda s: keepers(s, steps)},
    )


if __name__ == "__main__":
    main()
