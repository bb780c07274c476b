"""The rules, the step and the messages of format 6, as the shared parts of a peer see them."""

from collections.abc import Collection, Hashable, Iterator, Sequence, Set
from typing import Any

from swarmgrad.protocol.grid_routes import GridRoutes, routes_of
from swarmgrad.protocol.interfaces import Ledger, Training, Wire
from swarmgrad.protocol.jobs import Contribute
from swarmgrad.protocol.quorums import tolerated
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.membership import admission, membership
from swarmgrad.protocol.rules.state import batches, clock, roll, seals, trust
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.rules.trials import cases, evidence, juries
from swarmgrad.protocol.types.amendments import decode_change
from swarmgrad.protocol.types.blocks import Block, decode_block
from swarmgrad.protocol.types.commits import Certified, Commit, Phase, Seal
from swarmgrad.protocol.types.joining import Application
from swarmgrad.protocol.types.messages import decode_message, read_sent
from swarmgrad.protocol.types.run import Member, PeerId
from swarmgrad.protocol.types.statements import Attestation, Charge, Input, Tile
from swarmgrad.protocol.types.sync_messages import Base, Trust

STEP_GRADIENTS, FEW_STEP_GRADIENTS = 6, 3
"""A step takes about as long as a member's upload of so many gradients, where all train and where few do."""
RATION_BATCHES = 4
"""The batches that a voter may fetch in a step: for its hand and its trials. Its checks come on top."""


class _Ledger:
    tick_seconds = clock.MIN_TICK_SECONDS
    passing_objections: Collection[str] = admission.PASSING

    def decode_block(self, data: bytes) -> Block:
        return decode_block(data)

    def genesis(self, view: View) -> View:
        return ledger.genesis(view.run, view.domain.run_id, view.verifier)

    def extend(self, view: View, block: bytes) -> View:
        return ledger.extend(view, block)

    def check_commit(self, view: View, commit: Commit) -> None:
        ledger.certified(view, commit)

    def apply(self, view: View, commit: Commit) -> tuple[Block, View]:
        return ledger.accept(view, commit, vouched=True)

    def seal_of(self, view: View) -> Seal:
        return seals.seal_of(view.state)

    def names_keys(self, block: Block, members: Sequence[Member]) -> bool:
        return trust.names_keys(block, members)

    def news(
        self, before: View, after: View, *, jumped: bool = False
    ) -> Iterator[tuple[str, dict[str, Any]]]:
        place = {"height": after.last_height, "step": after.step}
        for news in () if jumped else after.news:
            jury = len(news.case.panels[-1]) if news.case and news.case.panels else 0
            yield news.event, {"peer": news.peer, "reason": news.reason, **place, "jury": jury}
        # After a jump, only changes of settings still show their own steps.
        old, new, step = before.state.amendments, after.state.amendments, None if jumped else after.step
        if new.enacted != old.enacted:
            steps = {each.number: each.after for each in new.editions if each.number > old.enacted}
            for number in sorted({*steps, new.enacted}):
                yield "amended", {"number": number, "step": steps.get(number, step)}
        elif old.pending and not new.pending:
            yield "lapsed", {"number": new.count, "step": step}

    def least_block_seconds(self, view: View) -> int:
        return clock.pace(view.state)

    def oldest_needed(self, view: View, step: int) -> int:
        return cases.oldest_needed(view.state, step)

    def hostile_members(self, view: View) -> int:
        return roll.hostile(view.run.rules, view.state)

    def next_voters(self, view: View, *, surely_usual: bool = False) -> list[frozenset[PeerId]]:
        return membership.coming_voters(view, redraw=not surely_usual)

    def next_tolerated(self, view: View) -> int:
        return tolerated((view.membership.next_layout or view.membership.layout).hostile)

    def may_force_seats(self, lock: Certified) -> bool:
        return lock.phase is Phase.EMPTY and lock.round >= ledger.REDRAW_ROUND

    def last_votes(self, view: View) -> list[int]:
        return roll.last_votes(view.state)

    def trust_in(self, view: View) -> Trust:
        return trust.trust_in(view.run.rules, view.state)

    def open_snapshot(self, view: View, known: Trust, offer: Base, data: bytes) -> View:
        return View(view.run, view.domain, view.verifier, trust.proved(view, known, offer, data))

    def could_follow(self, old: View, new: View) -> bool:
        return trust.could_follow(old.state, new.state)

    def check_applicant(
        self, view: View, application: Application, withdrawn: Set[bytes], void_below: int
    ) -> None:
        state = view.state.draft()
        state.membership.withdrawn.update(withdrawn)
        state.membership.void_below = max(state.membership.void_below, void_below)
        admission.check_applicant(view, state, application)

    def invitations_spent(self, view: View) -> Hashable:
        known = view.membership
        return len(known.invitations), len(known.withdrawn), known.void_below, known.expired_invitations

    def has_first_revision(self, view: View) -> bool:
        return not view.state.follows(2)


class _Training:
    def routes(self, view: View) -> GridRoutes:
        return routes_of(view)

    def neighbours(self, view: View, peer: PeerId) -> frozenset[PeerId]:
        return view.grid.neighbours(peer)

    def slice_sizes(self, view: View, columns: int) -> range:
        return range(size := view.codec(columns).size("slice"), size + 1)

    def is_laggard(self, view: View, peer: PeerId) -> bool:
        return peer in view.state.training.speeds.laggards

    def uplink_speed(self, view: View, peer: PeerId) -> int:
        return max(1, view.state.training.speeds.of(peer))

    def step_gradients(self, view: View) -> int:
        return FEW_STEP_GRADIENTS if view.few_train else STEP_GRADIENTS

    def batches_wanted(self, view: View) -> int:
        return RATION_BATCHES * view.batches + 2 * view.lines.confirming.lead

    def occasion(self, view: View, me: PeerId, peer: PeerId, digest: bytes) -> bytes:
        """Each jury is a new occasion for my own exhibits.

        A juror may have had one before the case and dropped it, and a case without them counts against me.
        """
        for key, case in view.state.trials.cases.items():
            owed = case.accuser == me and peer in juries.called(case)
            if owed and digest in dict(evidence.exhibits(view, cases.accusation_of(case))):
                return key + bytes([len(case.panels)])
        return b""

    def gradient_of(self, job: object) -> GradientSpec | None:
        if isinstance(job, Contribute) and job.view.run.task.dataset:
            return gradients.due(job.view, job.peer, b"")
        return spec if isinstance(spec := getattr(job, "spec", None), GradientSpec) else None

    def due_gradients(self, view: View) -> Iterator[GradientSpec]:
        return (gradients.due(view, member, b"") for member in view.dues.members)

    def gradients_behind_bans(self, view: View) -> Iterator[GradientSpec]:
        for case in cases.behind_bans(view.news):
            if case.charge is Charge.GRADIENT:
                yield gradients.disputed(cases.accusation_of(case))[0]

    def shards_dealt(self, view: View, peer: PeerId) -> Sequence[int]:
        dataset = view.run.task.dataset
        return batches.shards_of(dataset, view.state.training.hands.get(peer, b"")) if dataset else []

    def proposes_data(self, view: View) -> bool:
        pending = view.state.amendments.pending
        return bool(pending and decode_change(pending.motion.change).data)


def blob_room(view: View) -> int:
    """What a neighbour may send me in two heights: an input, a bundle to attest, a tile and a slice."""
    codec, row = view.codec(), max(map(len, view.grid.row_members))
    bundle = row * codec.size("input") + codec.size("carry")
    return 2 * (codec.size("input") + bundle + codec.size("tile") + codec.size("slice"))


LEDGER: Ledger[View] = _Ledger()
TRAINING: Training[View] = _Training()
WIRE = Wire(decode_message, read_sent, only_in_letters=(Input, Tile, Attestation))
