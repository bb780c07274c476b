"""Whom a view trusts, and how a peer goes on from a later state. `proofs` proves such a state."""

from msgspec import Struct, msgpack

from swarmgrad.crypto.hashing import digest
from swarmgrad.protocol.quorums import tolerated
from swarmgrad.protocol.rules import invariants, ledger, roll
from swarmgrad.protocol.rules.proofs import check_base, digest_of
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.amendments import amended
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.records import parse, require
from swarmgrad.protocol.types.run import Member
from swarmgrad.protocol.types.sync_messages import Base, Trust


class _Members(Struct):
    members: list[Member]


class _Keys(Struct):
    """All that is decoded of a state until it is proved, since a few bytes can stand for huge sets."""

    roll: _Members


_KEYS, _STATE = msgpack.Decoder(_Keys), msgpack.Decoder(State)


def trust_in(view: View) -> Trust:
    """Newcomers outside the census may all be hostile, so their signatures prove nothing."""
    listed = view.state.roll
    signers = listed.census.members.difference(listed.banned) | view.voters
    faulty = tolerated(max(view.hostile, view.state.next_seats.hostile))
    keys = digest_of(listed.members)
    return Trust(
        view.last_height, len(listed.members), keys, bitmap.pack(signers), faulty, bitmap.pack(view.voters)
    )


def view_at(view: View, block: bytes, data: bytes) -> View:
    """The view of the same run after this block, if `data` is the state that the block has sealed."""
    seal = (decoded := decode_block(block)).seal
    require(seal.state == digest(data), "its block names another state")
    state = parse(_STATE, data)
    require((state.height, ledger.seal_of(state)) == (decoded.height, seal), "its block names another state")
    invariants.require_sound(state)
    run = amended(view.run, state.amendments.editions)
    return View(run, view.domain, view.verifier, state, digest(block))


def proved(view: View, known: Trust, offer: Base, data: bytes) -> View:
    """The view after the offer's first block, if its other blocks prove that one."""
    block = offer.commits[0].block

    def members_at(_: object) -> list[Member]:
        require(decode_block(block).seal.state == digest(data), "its block names another state")
        return parse(_KEYS, data).roll.members

    check_base(view, known, offer, members_at)
    return view_at(view, block, data)


def could_follow(old: View, new: View) -> bool:
    """A ledger that parted before the old view lacks what the members have done on mine since."""
    before, after = old.state.roll, new.state.roll
    return (
        before.keys == roll.chain_of(after.members[: len(before.members)])
        and before.banned.items() <= after.banned.items()
        and all(then <= now for then, now in zip(before.voted, after.voted, strict=False))
    )
