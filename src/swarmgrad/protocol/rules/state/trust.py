"""Whom a state of format 6 trusts, and the decoding of a snapshot. `protocol.proofs` proves one."""

from collections.abc import Sequence

import msgspec
from msgspec import Struct
from msgspec.structs import asdict, replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.protocol.proofs import TRUST_DAYS, Proofs, digest_of, lists, signers_needed
from swarmgrad.protocol.rules.parts.grid import tolerated
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.seals import seal_of
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, decode_block, encode, parse, require
from swarmgrad.protocol.types.messages import Base, Roll, Trust
from swarmgrad.protocol.types.run import Member, Rules


class _Members(Struct):
    members: list[Member]


class _Keys(Struct):
    """All that is decoded of a state until it is proved, since small bytes can stand for huge sets."""

    membership: _Members


_KEYS, _STATE = msgspec.msgpack.Decoder(_Keys), msgspec.msgpack.Decoder(State)


def names_keys(block: Block, members: Sequence[Member]) -> bool:
    last = max(bitmap.unpack(block.seats), default=0)
    return block.seal is not None and block.seal.keys == digest_of(members[: last + 1])


_PROOFS = Proofs(decode_block, names_keys)
are_linked, witnesses = _PROOFS.are_linked, _PROOFS.witnesses


def _roll_of(rules: Rules, state: State) -> Roll:
    members, layout, banned = state.membership.members, state.membership.layout, state.membership.banned
    voters = set(layout.seats) - banned
    known, hostile = roll.members(state), max(roll.hostile(rules, state), layout.hostile)
    if hostile > layout.hostile:
        # Until the new floor is awake, only those whom the layout has counted can sign, and they may be few.
        known, hostile = known - state.membership.uncounted, layout.hostile
    signers, faulty = bitmap.pack(known | voters), tolerated(hostile)
    return Roll(state.height, len(members), digest_of(members), signers, faulty, bitmap.pack(voters))


def trust_in(rules: Rules, state: State, base: State | None = None) -> Trust:
    """With the last `base` before the state, that one can be proved too."""
    first, last = _roll_of(rules, base or state), _roll_of(rules, state)
    return Trust(**asdict(first), later=None if replace(last, height=first.height) == first else last)


def proved(view: View, trust: Trust, offer: Base, data: bytes) -> State:
    """The state in `data`, if it is that after the offer's first block, and the others prove that block."""
    base, tip = decode_block(offer.commits[0].block), digest(offer.commits[0].block)

    def members_at(_: object) -> list[Member]:
        hashed = digest(data.replace(encode(tip), encode(None)))
        require(base.seal and base.seal.state == hashed, "its block names another state")
        return parse(_KEYS, data).membership.members

    _PROOFS.check_base(view, trust, offer, members_at)
    state = parse(_STATE, data)
    require(
        (state.height, state.tip, seal_of(state)) == (base.height, tip, base.seal),
        "its block names another state",
    )
    return state


def could_follow(old: State, new: State) -> bool:
    """A ledger that parted before the old state lacks what members have done on it since."""
    before, after = old.membership, new.membership
    return (
        old.first_step in (b"", new.first_step)
        and digest_of(before.members) == digest_of(after.members[: len(before.members)])
        and before.banned <= after.banned
        and all(then <= now for then, now in zip(before.seen, after.seen, strict=False))
    )
