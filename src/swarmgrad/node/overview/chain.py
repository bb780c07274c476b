"""Follows a stored ledger, and describes the swarm that it implies."""

from collections import Counter, defaultdict, deque
from contextlib import suppress
from statistics import fmean
from typing import NamedTuple

from swarmgrad.crypto.keys import TrustingVerifier
from swarmgrad.errors import Invalid
from swarmgrad.node.compute import bases
from swarmgrad.node.compute.history import commits, latest_view
from swarmgrad.node.overview.bans import BanFinder
from swarmgrad.node.overview.idleness import is_suspended
from swarmgrad.node.overview.log import RECENT_STEPS
from swarmgrad.node.overview.report import Crews, PeerRow, Standing, Team
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.rules import ledger, roll, tallies
from swarmgrad.protocol.rules.state import Try
from swarmgrad.protocol.types.run import PeerId, Run

RECENT_BLOCKS, MOST_BLOCKS = 256, 2000
"""A replay that is far behind begins at a stored state, which lies between so many blocks before the end."""
AVERAGED_STEPS = 20


class _Step(NamedTuple):
    number: int
    batches: int
    full: int
    """The batches of a full step."""
    dealt: frozenset[PeerId]
    """The members that had a job."""
    counted: frozenset[PeerId]
    """Those of them who signed a result that the step has used."""


def _step_of(attempt: Try, number: int, full: int) -> _Step | None:
    if attempt.phase != "stepped" or attempt.plan is None:
        return None
    works = [work for work in attempt.works if not work.is_trial]
    used = {update.job for update in attempt.plan.updates}
    signers = (tallies.signers_of(work, work.certified) for work in works if work.job in used)
    dealt = frozenset(member for work in works for member in work.crew)
    return _Step(number, len(attempt.plan.batches), full, dealt, frozenset().union(*signers))


def teams(peers: list[PeerRow]) -> list[Team]:
    members = defaultdict[str, list[PeerRow]](list)
    for row in peers:
        if row.team and row.standing != "banned":
            members[row.team].append(row)
    found = (Team(name, len(rows), sum(row.batches for row in rows)) for name, rows in members.items())
    return sorted(found, key=lambda team: -team.batches)


class Chain:
    def __init__(self, run: Run, run_id: bytes) -> None:
        self.view = ledger.genesis(run, run_id, TrustingVerifier())
        self.bans = BanFinder()
        self._recent: deque[_Step] = deque(maxlen=RECENT_STEPS)

    def refresh(self, store: Store) -> None:
        try:
            self._skip_old_blocks(store)
            self._replay(store)
        except Invalid:
            # The peer does not need an old block that has gone bad, and fetches it again.
            self.view = latest_view(store, self.view)
        with suppress(Invalid):
            self.bans.refresh(store, self.view)

    def _skip_old_blocks(self, store: Store) -> None:
        first, end, height = store.first(), store.height(), self.view.last_height
        if first <= height + 1 and end - height <= RECENT_BLOCKS:
            return
        stored = [
            each for each in bases.heights(store) if max(first, height, end - MOST_BLOCKS) <= each <= end
        ]
        older = [each for each in stored if each <= end - RECENT_BLOCKS]
        states = filter(None, (bases.state_at(store, each) for each in older[-1:] or stored[:1]))
        if state := next(states, None):
            self.view = bases.view_with(store, self.view, state)
        elif first > height + 1 or end - height > MOST_BLOCKS:
            self.view = latest_view(store, self.view)

    def _replay(self, store: Store) -> None:
        for commit in commits(store, self.view.height):
            before, self.view = self.view, ledger.apply(self.view, commit.block, is_committed=True)
            self.bans.observe(self.view)
            attempt = self.view.state.training.previous
            full = before.rules.workload.step_batches
            if self.view.step > before.step and attempt and (step := _step_of(attempt, self.view.step, full)):
                self._recent.append(step)

    @property
    def _latest(self) -> list[_Step]:
        return list(self._recent)[-AVERAGED_STEPS:]

    @property
    def step_batches(self) -> float:
        """The mean of the last few steps. Each local step of a round reads one."""
        mean = fmean(step.batches for step in self._latest) if self._recent else 0.0
        return mean * self.view.run.task.local_steps

    def crews(self) -> Crews:
        training = self.view.state.training
        attempt = training.current or (training.previous if training.ending else None)
        sizes = [len(crew) for crew in attempt.crews] if attempt else []
        return Crews(
            count=len(sizes),
            smallest=min(sizes, default=0),
            largest=max(sizes, default=0),
            full_step=self.view.rules.workload.step_batches,
            last_step=training.last_step.batches if training.last_step else None,
            counted_share=fmean(step.batches / step.full for step in self._latest) if self._recent else None,
            recent_shares=[(step.number, step.batches / step.full) for step in self._recent],
            failed_tries=training.setbacks,
        )

    def _standing(self, peer: PeerId) -> Standing:
        state = self.view.state
        if peer in state.roll.banned:
            return "banned"
        if peer in state.roll.former:
            return "gone"
        if not roll.is_here(state, peer):
            return "away"
        return "voting" if peer in self.view.voters else "joining"

    def peers(self) -> list[PeerRow]:
        view, listed = self.view, self.view.state.roll
        jobs = Counter(peer for step in self._latest for peer in step.dealt)
        counted = Counter(peer for step in self._latest for peer in step.counted)
        crew_of = {peer: number for number, crew in enumerate(view.crews, 1) for peer in crew}
        return [
            PeerRow(
                peer=peer,
                key=listed.members[peer].key.hex(),
                address=profile.address,
                standing=self._standing(peer),
                crew=crew_of.get(peer),
                suspended=peer not in listed.banned and is_suspended(view, peer),
                batch_seconds=profile.batch_ms / 1000 or None,
                jobs=jobs[peer],
                used=counted[peer] / jobs[peer] if jobs[peer] else None,
                batches=view.state.workers.credit.get(peer, 0) * view.run.task.local_steps,
                name=profile.name,
                team=profile.team,
            )
            for peer, profile in zip(map(PeerId, range(len(listed.profiles))), listed.profiles, strict=True)
        ]
