"""Members that follow format 7's rules second by second, with no network and no gradient.

Honest members behave as the peer is meant to. An `Attack` decides for the hostile ones, who can sign only
as themselves. After each block the swarm checks what the rules promise.
"""

import random
from collections import Counter

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import clock, closing, ledger, odds, standing, tallies
from swarmgrad.protocol.rules.events import Conviction, LeftOut
from swarmgrad.protocol.training import helpers
from swarmgrad.protocol.training.attempt import OVERTIMES
from swarmgrad.protocol.types.entries import Announcement, Step, Tally, TimeUp

from .bench import Bench, true_result

WAIT_SECONDS = 2
"""About how long a vector travels. The deadlines are multiples of it."""
LOST_ROUND_SECONDS = 2
GRACE_SECONDS = 1


class Attack:
    """These hostile members behave well. A subclass overrides what it does otherwise."""

    def batch_ms(self, swarm, member):
        return swarm.speeds[member]

    def results(self, swarm, member, work):
        """What the member has signed for its crew's job, once it could have computed it."""
        return [true_result(work.name)]

    def signs_slices(self, swarm, member):
        return True

    def votes(self, swarm, member):
        """This covers `Stored` and `TimeUp` too."""
        return True

    def proposes(self, swarm, is_due):
        """Whether a hostile leader proposes now. One that does not when it is due loses its round."""
        return is_due

    def choose(self, swarm, entries):
        """The entries of a hostile leader's block."""
        return entries

    def entries(self, swarm):
        """Further entries, which every leader is sent."""
        return []


class Swarm(Bench):
    def __init__(self, members, attack=None, *, seed=0, hostile=None, **rules):
        super().__init__(members, seed=seed, **rules)
        self.random, self.attack = random.Random(seed), attack or Attack()
        count = (members * 15 // 100 if attack else 0) if hostile is None else hostile
        self.hostile = set(self.random.sample(range(members), count))
        self.speeds = dict.fromkeys(range(members), 1000)
        self.asleep, self.faulty = set(), {}
        """`faulty` has, for some honest members, a function that gives the result which their chip gets."""
        self.allowances = {}
        """The odds that each call has taken, by its number."""
        self.now = self.ticked_at = self.phase_began = 0
        self.round, self.counted, self.step_times, self.failed_in_a_row, self.most_failed = (
            0,
            Counter(),
            [],
            0,
            0,
        )

    @property
    def honest(self):
        return set(range(len(self.identities))) - self.hostile

    @property
    def awake(self):
        return set(range(len(self.identities))) - self.asleep - self.state.roll.banned.keys()

    def run(self, *, steps, seconds):
        """Go on until so many more steps are made, the run has ended, or so many seconds have passed."""
        last_step, end = self.training.step + steps, self.now + seconds
        while self.training.step < last_step and self.now < end and not self.training.ending:
            self.second()
        return self

    def second(self):
        self.now += 1
        voting = {m for m in self.awake if m not in self.hostile or self.attack.votes(self, m)}
        if len(voting & self.view.voters) < self.view.quorum:
            return
        entries = [*self.attack.entries(self), *self._announcements(), *self._tallies()]
        entries += self._conclusions(voting)
        seconds = self.now - self.ticked_at
        seconds = min(seconds, clock.MAX_TICK_SECONDS) if seconds >= clock.MIN_TICK_SECONDS else 0
        is_due, leader = bool(seconds) or self._is_urgent(entries), self.view.leader(self.round)
        if leader in self.hostile:
            proposes = leader in self.awake and self.attack.proposes(self, is_due)
        else:
            proposes = is_due and leader in self.awake
        if not proposes:
            self.round, self.now = self.round + is_due, self.now + LOST_ROUND_SECONDS * is_due
            return
        entries.append(self.presence(self.awake))
        if leader in self.hostile:
            entries = self.attack.choose(self, entries)
        # A certificate closes at a quorum. The hostile are quick, and so always in it if they vote.
        votes = sorted(voting & self.view.voters, key=lambda m: (m not in self.hostile, self.random.random()))
        before = self.view
        self.commit(*entries, seconds=seconds, round=self.round, voters=votes[: before.quorum], strict=False)
        self.round, self.ticked_at = 0, self.now if seconds else self.ticked_at
        self._observe(before)

    def _announcements(self):
        for member in sorted(self.awake):
            wish = self.attack.batch_ms(self, member) if member in self.hostile else self._offer(member)
            if self.state.workers.ready.get(member, 0) != wish:
                yield self.announcement(member, batch_ms=wish)

    def _offer(self, member):
        return 0 if standing.last_chance(self.state, member) else self.speeds[member]

    def shares(self, work):
        """The signers of each result that the crew has by now."""
        signed = {}
        for member in self.awake.intersection(work.crew):
            if (self.now - self.phase_began) * 1000 < len(work.job.batches) * self.speeds[member]:
                continue
            if member in self.hostile:
                results = self.attack.results(self, member, work)
            else:
                results = [self.faulty.get(member, self.honest_result)(work)]
            for result in results:
                signed.setdefault(result, set()).add(member)
        true = self.honest_result(work)
        for helper in self._helpers(work, signed.get(true, set())) if true.kind != "missing" else ():
            signed.setdefault(self.faulty.get(helper, self.honest_result)(work), set()).add(helper)
        return signed

    def _helpers(self, work, signers):
        """The honest neighbours that have repeated the job by now. Each turn of them takes a job's time."""
        current, asked, done = self.current, set(), set()
        job_seconds = len(work.job.batches) * current.pace_ms / 1000
        turns = int((self.now - self.phase_began - GRACE_SECONDS) // job_seconds) - 1
        for _ in range(turns if current.has_helpers else 0):
            if not current.certifies(signers | done):
                asked.update(helpers.nearest(current, work.crew, signers | done, asked))
                done = (asked & self.awake) - self.hostile
        return sorted(m for m in done if self.speeds[m] <= current.pace_ms)

    def honest_result(self, work):
        return true_result(work.name)

    def _tallies(self):
        for work in self.current.works if self.current and self.current.phase == "jobs" else ():
            for result, signers in self.shares(work).items():
                if new := signers - tallies.signers_of(work, result):
                    yield self.tally(work.name, new, result)

    def deadline(self):
        """The seconds that the present phase of the try may take."""
        current = self.current
        if current.phase == "exchange":
            return 8 * WAIT_SECONDS * (1 + self.training.setbacks)
        batches = max(len(work.job.batches) for work in current.works)
        usual = (WAIT_SECONDS + 1.1 * batches * current.pace_ms / 1000) * (1 + self.training.setbacks)
        return usual * (1 + OVERTIMES / 2 if current.has_overtime else 1)

    def _conclusions(self, voting):
        current, elapsed = self.current, self.now - self.phase_began
        if current and current.phase == "exchange" and elapsed >= WAIT_SECONDS:
            signers = {m for m in self.awake if m in current.ring.places and self._signs_slices(m)}
            # Where a column's own crew is not enough, its neighbours help, which takes another wait.
            own = all(current.ring.is_enough(signers.intersection(c), current.least) for c in current.crews)
            if own or (elapsed >= 2 * WAIT_SECONDS and current.certifies(signers)):
                by_crews = signers.issuperset(member for crew in current.crews for member in crew)
                yield self.step(None if by_crews else signers, voting)
        if current and not current.closing and elapsed > self.deadline():
            yield self.time_up(current.deadline, voting)

    def _signs_slices(self, member):
        if member in self.hostile:
            return self.attack.signs_slices(self, member)
        return not standing.is_on_notice(self.state, member, self.current.number)

    def _is_urgent(self, entries):
        """Leaders hurry only for what the honest wait for, so that attackers cannot spin their order."""
        current = self.current
        if closing.is_under_way(self.state):
            return True
        if any(
            isinstance(e, Step | TimeUp) or (isinstance(e, Announcement) and not current) for e in entries
        ):
            return True
        draft = self.view.draft()
        for entry in entries:
            try:
                if isinstance(entry, Tally):
                    ledger.enter(draft, entry)
            except Invalid:
                continue
        return bool(current and draft.state.training.current.phase != current.phase)

    def _observe(self, before):
        old, new = before.state, self.state
        if len({(t.tries, t.current and t.current.phase) for t in (old.training, new.training)}) > 1:
            self.phase_began = self.now
        if new.training.step > old.training.step:
            self._check_step()
            self.step_times.append(self.now)
            self.failed_in_a_row = 0
        elif old.training.current and new.training.tries > old.training.tries:
            self.failed_in_a_row += 1
            self.most_failed = max(self.most_failed, self.failed_in_a_row)
        self._check_members()
        self._check_rings()
        self._check_batches()

    def _check_step(self):
        plan, run_id = self.training.previous.plan, self.domain.run_id
        assert all(u.root == true_result(u.job.name(run_id)).value for u in plan.updates), "a lie has counted"
        assert self.training.last_step.roots == tuple(true_result(n).value for n in plan.slice_names(run_id))
        assert {update.job.step for update in plan.updates} == {self.training.step - 1}, "a stale gradient"
        self.counted.update(plan.batches)

    def _check_members(self):
        assert not self.honest & self.state.roll.banned.keys(), "honest code was banned"
        convicted = {event.member for event in self.view.events if isinstance(event, Conviction)}
        assert convicted <= self.hostile | self.faulty.keys(), "a sound member was convicted"
        assert 3 * len(self.hostile & self.view.voters) < len(self.view.voters), (
            "a hostile third of the seats"
        )

    def _check_rings(self):
        rings = self.state.rings
        if call := rings.call:
            self.allowances[rings.calls] = call.ring.allowance
        assert sum(self.allowances.values()) + rings.odds_left == odds.RUN_ODDS, "odds that nobody has paid"
        if attempt := self.current:
            ring = attempt.ring
            is_hashed = (ring.allowance, ring.doublings) == (odds.HASHED_ODDS, odds.HASHED_DOUBLINGS)
            assert not ring.allowance or is_hashed or ring.allowance in self.allowances.values()
            assert not attempt.ring.is_enough(self.hostile, attempt.least), "the hostile alone are enough"

    def _check_batches(self):
        """Each batch that has been dealt is in exactly one place."""
        queue, works = self.training.queue, self.current.works if self.current else ()
        dealt = [batch for work in works if not work.is_trial for batch in work.job.batches]
        left_out = [event.batch for event in self.events if isinstance(event, LeftOut)]
        others = [*dealt, *queue.returned, *queue.postponed, *left_out]
        assert len(self.counted) == self.counted.total() == queue.counted, "a batch has counted twice"
        assert len(set(others)) == len(others) and self.counted.keys().isdisjoint(others)
        assert queue.counted + len(others) == queue.next, "a batch is lost"
