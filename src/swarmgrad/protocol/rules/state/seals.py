"""What a block says of the state after it, so that a reader needs no rules to learn or to check that."""

from msgspec.structs import replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.protocol.proofs import digest_of
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Seal
from swarmgrad.protocol.types.canonical import canonical


def seal_of(state: State) -> Seal:
    """A block cannot hold its own digest, so wherever the state has that, it is hashed as nil."""
    hashed = replace(state, tip=None, first_step=None if state.first_step == state.tip else state.first_step)
    voters = set(state.membership.layout.seats) - state.membership.banned
    changed = state.height in (state.membership.layout_since, *state.membership.banned_at.values())
    keys = digest_of(state.membership.members[: max(voters, default=0) + 1]) if changed else None
    return Seal(bitmap.pack(voters), bitmap.pack(state.membership.banned), digest(canonical(hashed)), keys)
