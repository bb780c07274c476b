"""The rules, the step and the messages of format 7, as the shared parts of a peer see them."""

from collections.abc import Collection, Hashable, Iterator, Sequence, Set
from functools import lru_cache, partial
from typing import Any

from msgspec import msgpack

from swarmgrad.protocol.data import demand
from swarmgrad.protocol.interfaces import Ledger, Training, Wire
from swarmgrad.protocol.net.routes import Star
from swarmgrad.protocol.quorums import tolerated
from swarmgrad.protocol.rules import admission, clock, ledger, roll, snapshots
from swarmgrad.protocol.rules.events import Change, Conviction, LeftOut
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.training import messages as training
from swarmgrad.protocol.training import neighbours
from swarmgrad.protocol.types import net_messages as net
from swarmgrad.protocol.types import sync_messages as sync
from swarmgrad.protocol.types.blocks import Block, decode_block
from swarmgrad.protocol.types.commits import Certified, Commit, Proposal, Vote
from swarmgrad.protocol.types.joining import Application
from swarmgrad.protocol.types.messages import GivePetition, Submission, Submit, WantPetition
from swarmgrad.protocol.types.records import Signed, parse
from swarmgrad.protocol.types.run import Member, PeerId

STEP_GRADIENTS = 2
"""A member moves about so many vectors in a calm step."""


class _Ledger:
    tick_seconds = clock.MIN_TICK_SECONDS
    passing_objections: Collection[str] = (admission.DAY_IS_FULL,)

    def decode_block(self, data: bytes) -> Block:
        return decode_block(data)

    def genesis(self, view: View) -> View:
        return ledger.genesis(view.founded, view.domain.run_id, view.verifier)

    def check_commit(self, view: View, commit: Commit) -> None:
        ledger.check_commit(view, commit)

    def apply(self, view: View, commit: Commit) -> tuple[Block, View]:
        after = ledger.accept(view, commit, trust_voters=True)
        return decode_block(commit.block), after

    def seal_of(self, view: View) -> object:
        return ledger.seal_of(view.state)

    def names_keys(self, block: Block, members: Sequence[Member]) -> bool:
        return snapshots.names_keys(block, members)

    def news(
        self, before: View, after: View, *, jumped: bool = False
    ) -> Iterator[tuple[str, dict[str, Any]]]:
        place = {"height": after.last_height, "step": after.step}
        for event in after.events:
            match event:
                case Change():
                    yield event.kind, {"peer": event.member, **place}
                case Conviction():
                    yield "banned" if event.banned else "convicted", {"peer": event.member, **place}
                case LeftOut():
                    yield "left_out", {"batch": event.batch, **place}
        if (plan := after.plan) and plan != before.plan and not jumped:
            yield "planned", {"step": after.step + 1, "batches": len(plan.batches)}
        old, new = before.state.amendments, after.state.amendments
        if new.enacted != old.enacted:
            yield "amended", {"number": new.enacted, "step": None if jumped else after.step}
        if new.pending and new.proposed != old.proposed:
            yield "proposed", {"number": new.proposed, "step": new.pending.at}
        elif old.pending and not new.pending and new.enacted < old.pending.motion.number:
            yield "lapsed", {"number": old.pending.motion.number, "step": None if jumped else after.step}
        if after.revision != before.revision:
            yield "upgraded", {"revision": after.revision}
        elif after.state.coming_revision > before.state.coming_revision:
            yield "upgrading", {"revision": after.state.coming_revision}

    def least_block_seconds(self, view: View) -> int:
        return 0 if view.crews else clock.MIN_TICK_SECONDS

    def oldest_needed(self, view: View, step: int) -> int:
        """A trial repeats a job of the last try, whose parameters are one step old at most."""
        return min(step - 1, view.checkpoint[0])

    def hostile_members(self, view: View) -> int:
        return roll.hostile(view.rules, view.state.roll.census)

    def next_voters(self, view: View, *, surely_usual: bool = False) -> list[frozenset[PeerId]]:
        return [view.next_voters] if view.next_voters != view.voters else []

    def next_tolerated(self, view: View) -> int:
        return tolerated(view.state.next_seats.hostile)

    def may_force_seats(self, lock: Certified) -> bool:
        return False

    def last_votes(self, view: View) -> list[int]:
        return view.state.roll.voted

    def trust_in(self, view: View) -> sync.Trust:
        return snapshots.trust_in(view)

    def open_snapshot(self, view: View, known: sync.Trust, offer: sync.Base, data: bytes) -> View:
        return snapshots.proved(view, known, offer, data)

    def could_follow(self, old: View, new: View) -> bool:
        return snapshots.could_follow(old, new)

    def check_applicant(
        self, view: View, application: Application, withdrawn: Set[bytes], void_below: int
    ) -> None:
        draft = view.draft()
        draft.state.admission.withdrawn.update(withdrawn)
        draft.state.admission.void_below = max(draft.state.admission.void_below, void_below)
        admission.check_applicant(draft, application)

    def invitations_spent(self, view: View) -> Hashable:
        known = view.state.admission
        return len(known.used), len(known.withdrawn), known.void_below, known.expired


@lru_cache(maxsize=4)
def _star(
    seated: frozenset[PeerId],
    voters: frozenset[PeerId],
    dialable: frozenset[PeerId],
    hostile: int,
    meshed: bool,
) -> Star:
    return Star(sorted(seated), voters, dialable, hostile, meshed=meshed)


def routes_of(view: View) -> Star:
    return _star(view.seated, view.voters, view.dialable, view.hostile, view.meshed)


class _Training:
    def routes(self, view: View) -> Star:
        return routes_of(view)

    def neighbours(self, view: View, peer: PeerId) -> frozenset[PeerId]:
        return _neighbours(view, peer)

    def slice_sizes(self, view: View, columns: int) -> range:
        size = view.codec(columns).size("slice")
        return range(size, size + 1)

    def is_laggard(self, view: View, peer: PeerId) -> bool:
        return view.state.workers.scores.get(peer, 0) > 1

    def step_gradients(self, view: View) -> int:
        return STEP_GRADIENTS

    def is_due(self, view: View, peer: PeerId, name: bytes) -> bool:
        return demand.is_due(view, peer, name)


@lru_cache(maxsize=16)
def _neighbours(view: View, peer: PeerId) -> frozenset[PeerId]:
    current = view.state.training.current
    return neighbours.of(peer, current, view.seated, view.state.rings.seed) if current else frozenset()


Message = (
    Signed | Certified | Submit | training.Message
    | net.Routed | net.Batch | net.Parcel | net.Returned | net.Meet | net.Want | net.Give | net.Lack
    | net.Apply | net.Refusal | net.CallBack
    | sync.Status | sync.Locked | sync.WantCommits | sync.Commits | sync.Pruned | sync.WantBase | sync.Base
    | sync.Compare | sync.Rival
)  # fmt: skip
Sent = (
    Proposal
    | Vote
    | Submission
    | WantPetition
    | GivePetition
    | sync.Poll
    | sync.StatusReply
    | net.Whereabouts
)
"""The statements that travel in `Signed`."""
_MESSAGE: msgpack.Decoder[Message] = msgpack.Decoder(Message)
_SENT: msgpack.Decoder[Sent] = msgpack.Decoder(Sent)


def read_sent(signed: Signed) -> Sent:
    return parse(_SENT, signed.body)


LEDGER: Ledger[View] = _Ledger()
TRAINING: Training[View] = _Training()
WIRE = Wire(partial(parse, _MESSAGE), read_sent, only_in_letters=())
