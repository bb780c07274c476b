"""Follows a stored ledger, and describes the swarm that it implies."""

from collections import Counter, deque
from contextlib import suppress
from math import hypot

from msgspec import Struct

from swarmgrad.crypto.keys import TrustingVerifier
from swarmgrad.errors import Invalid
from swarmgrad.node.compute.history import History, commits, latest_view, sound_blocks
from swarmgrad.node.overview.bans import BanFinder
from swarmgrad.node.overview.log import RECENT_STEPS
from swarmgrad.node.overview.report import Audits, OpenCase, PeerRow, Radius, Standing
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.braking import widening
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.parts import credit
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.trials.juries import votes_needed
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, Work
from swarmgrad.protocol.types.run import PeerId, Run

REPLAY_BLOCKS = 2000
"""Further behind than this, jump to the peer's snapshot of its state."""


class _Summary(Struct):
    step: int
    radius: float
    shares: dict[PeerId, float]
    """Of the step's slices that took each peer's gradient."""
    audited: list[PeerId]


def _summarize(block: Block, work: Work) -> _Summary:
    used = Counter(peer for result in work.slices for peer in bitmap.unpack(result.contributors))
    shares = {peer: count / len(work.slices) for peer, count in used.items()}
    return _Summary(block.step, hypot(*work.radii), shares, bitmap.unpack(work.roots.authors))


class Chain:
    def __init__(self, run: Run, run_id: bytes) -> None:
        self.view = ledger.genesis(run, run_id, TrustingVerifier())
        self.bans = BanFinder()
        self.juries: dict[int, int] = {}
        """The size of the jury that banned each peer, where the replay saw it."""
        self.votes_needed: dict[int, int] = {}
        self._recent: deque[_Summary] = deque(maxlen=RECENT_STEPS)

    def refresh(self, store: Store) -> None:
        before = self.view.state.height
        if store.height() - before > REPLAY_BLOCKS or before + 1 < store.first():
            view = latest_view(store, self.view)
        else:
            try:
                view = self._replay(store)
            except Invalid:
                # The peer does not need an old block that has gone bad, and fetches it again.
                view = latest_view(store, self.view)
        start = max(before + 1, self._first_recent(store, view))
        self._recent += [
            _summarize(b, b.work) for b in sound_blocks(store, start, view.state.height) if b.work
        ]
        self.view = view
        with suppress(Invalid):
            self.bans.refresh(store, view)

    @staticmethod
    def _first_recent(store: Store, view: View) -> int:
        """Most blocks of a slow run have no step."""
        with suppress(Invalid):
            step = view.state.training.step + 1 - RECENT_STEPS
            return max(History(store, view.run, lambda: None).height_of(step), store.first())
        return max(store.first(), view.height - REPLAY_BLOCKS)

    def _replay(self, store: Store) -> View:
        view = self.view
        for commit in commits(store, view.height):
            previous, view = view, ledger.extend(view, commit.block)
            previous.successors.clear()
            for news in view.news:
                if news.event == "banned" and news.case:
                    self.juries[news.peer] = len(news.case.panels[-1])
                    self.votes_needed[news.peer] = votes_needed(news.case, news.case.panels[-1])
        return view

    def gradients(self) -> float | None:
        return sum(self._recent[-1].shares.values()) if self._recent else None

    def radius(self) -> Radius:
        calibration = self.view.run.calibration
        recent = [(summary.step, summary.radius) for summary in self._recent]
        measured = self.view.state.training.radii.whole, calibration.radius_floor, calibration.radius_cap
        now, floor, cap = (widening(self.view.run.optimizer) * each for each in measured)
        return Radius(now, floor, cap, recent)

    def audits(self) -> Audits:
        passed = sum(len(summary.audited) for summary in self._recent)
        return Audits(len(self._recent), passed, self.view.lines.confirming.lead)

    def _standing(self, peer: PeerId) -> Standing:
        state = self.view.state
        if peer in state.membership.banned:
            return "banned"
        if peer in state.membership.away:
            return "away" if peer in state.membership.away_since else "gone"
        if peer in self.view.grid.voters:
            return "voting"
        return "probation" if peer in state.membership.probation else "unseated"

    def peers(self) -> list[PeerRow]:
        state, recent = self.view.state, self._recent
        batches = credit.batches(state.training.credit, len(state.membership.members)).tolist()
        audited = Counter(peer for summary in recent for peer in summary.audited)
        used = [0.0] * len(state.membership.members)
        steps: dict[int, int] = {}
        for age, summary in enumerate(reversed(recent), 1):
            for peer, share in summary.shares.items():
                if peer < len(used):
                    used[peer], steps[peer] = used[peer] + share, age
        roles = {role: state.suspended(role) for role in state.trials.suspensions}
        return [
            PeerRow(
                peer,
                state.membership.members[peer].key.hex(),
                state.membership.members[peer].address,
                self._standing(peer),
                self.view.grid.place.get(peer),
                {
                    role: state.trials.suspensions[role][peer].until + state.beats
                    for role in roles
                    if peer in roles[role]
                },
                used[peer] / self._steps_due(peer, used[peer], batches[peer], steps.get(peer, 0))
                if recent
                else None,
                audited[peer],
                batches[peer],
                state.membership.names.get(peer, ""),
            )
            for peer in map(PeerId, range(len(state.membership.members)))
        ]

    def _steps_due(self, peer: PeerId, used: float, batches: float, since_first: int) -> int:
        """The recent steps that count for a peer: for a newcomer, only those since its first."""
        is_new = peer >= len(self.view.run.founders) and 0 < batches <= used + 1e-6
        return since_first if is_new else len(self._recent)

    def cases(self) -> list[OpenCase]:
        return [
            OpenCase(
                key.hex(),
                case.charge.name.lower(),
                case.accused,
                case.accuser,
                case.opened,
                len(case.panels[-1]) if case.panels else 0,
                votes_needed(case, case.panels[-1]) if case.panels else 0,
            )
            for key, case in self.view.state.trials.cases.items()
        ]
