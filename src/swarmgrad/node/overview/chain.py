"""Follows a stored ledger, and describes the swarm that it implies."""

from collections import Counter, defaultdict, deque
from collections.abc import Iterable
from contextlib import suppress
from math import hypot

from msgspec import Struct

from swarmgrad.crypto.keys import TrustingVerifier
from swarmgrad.errors import Invalid
from swarmgrad.node.compute.history import History, commits, latest_view, sound_blocks
from swarmgrad.node.overview.bans import BanFinder
from swarmgrad.node.overview.log import RECENT_STEPS
from swarmgrad.node.overview.report import Audits, OpenCase, PeerRow, Radius, Standing, Team
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.braking import widening
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.parts.radius import bounds
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import credit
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
    due: set[PeerId]
    """Those who had a place, and were to train."""


def _summarize(block: Block, work: Work, due: Iterable[PeerId]) -> _Summary:
    used = Counter(peer for result in work.slices for peer in bitmap.unpack(result.contributors))
    shares = {peer: count / len(work.slices) for peer, count in used.items()}
    audited = work.confirmed
    return _Summary(block.step, hypot(*work.radii), shares, audited, {*due, *audited})


def _trained(view: View) -> float:
    return float(credit.batches(view.state.training.credit, len(view.state.membership.members)).sum())


def teams(peers: list[PeerRow]) -> list[Team]:
    members = defaultdict[str, list[PeerRow]](list)
    for row in peers:
        if row.team and row.standing != "banned":
            members[row.team].append(row)
    found = (
        Team(name, len(rows), sum(row.batches for row in rows), sum(row.checked for row in rows))
        for name, rows in members.items()
    )
    return sorted(found, key=lambda team: -team.batches - team.checked)


class Chain:
    def __init__(self, run: Run, run_id: bytes) -> None:
        self.view = ledger.genesis(run, run_id, TrustingVerifier())
        self.bans = BanFinder()
        self.step_batches = 0.0
        """The mean of the steps that were last read."""
        self.juries: dict[int, int] = {}
        """The size of the jury that banned each peer, where the replay saw it."""
        self.votes_needed: dict[int, int] = {}
        self._recent: deque[_Summary] = deque(maxlen=RECENT_STEPS)
        self._due: dict[int, set[PeerId]] = {}
        """For the recent steps that the replay saw."""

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
        parent = None
        for block in sound_blocks(store, start, view.state.height):
            if block.work:
                due = self._due.get(block.step) or self._voters_after(parent or block)
                self._recent.append(_summarize(block, block.work, due))
            parent = block
        if steps := view.state.training.step - self.view.state.training.step:
            self.step_batches = (_trained(view) - _trained(self.view)) / steps
        self.view = view
        with suppress(Invalid):
            self.bans.refresh(store, view)

    def _voters_after(self, block: Block) -> Iterable[PeerId]:
        """After a jump, only the seals tell who was due."""
        return bitmap.unpack(block.seal.voters) if block.seal and not self.view.few_train else ()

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
            previous.children.clear()
            if (step := view.state.training.step) > previous.state.training.step:
                self._due[step] = previous.grid.place.keys() - previous.dues.idle
                self._due.pop(step - RECENT_STEPS, None)
            for news in view.news:
                if news.event == "banned" and news.case:
                    self.juries[news.peer] = len(news.case.panels[-1])
                    self.votes_needed[news.peer] = votes_needed(news.case, news.case.panels[-1])
        return view

    def gradients(self) -> float | None:
        return sum(self._recent[-1].shares.values()) if self._recent else None

    def radius(self) -> Radius:
        calibration = bounds(self.view.run.calibration, raised=self.view.state.follows(2))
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
        checked = credit.batches(state.training.checked, len(batches)).tolist()
        audited = Counter(peer for summary in recent for peer in summary.audited)
        due, used = Counter(peer for summary in recent for peer in summary.due), [0.0] * len(batches)
        for summary in recent:
            for peer, share in summary.shares.items():
                if peer < len(used):
                    used[peer] += share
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
                min(used[peer] / due[peer], 1) if due[peer] else None,
                audited[peer],
                batches[peer],
                state.membership.names.get(peer, ""),
                checked[peer],
                state.membership.teams.get(peer, ""),
            )
            for peer in map(PeerId, range(len(state.membership.members)))
        ]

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
