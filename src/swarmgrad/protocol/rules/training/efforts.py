"""The ledger's rule for how much of its batch each peer computes.

Each size of a batch has its own true gradient. A peer that chose among them at every step could send the one
that leans its way, and no audit would object. So a size is announced beforehand, and then lasts.
"""

from swarmgrad.protocol.rules.state.state import LedgerEvent, State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Signed, require
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId
from swarmgrad.protocol.types.statements import Effort

LEVELS = (1, 2, 4, FULL_EFFORT)
"""The sizes that a batch may have, in eighths."""
SETTLING_TRIES = 64
"""A batch may shrink at any time, since its peer is missing steps. It grows only this long after a change.

A member can hold back the batches that it dislikes, and send them small. So each growth adds as much again
to its next wait, and what it gains rises only with the root of time.
"""
FRESH_BLOCKS = 16
"""The age up to which a signed change of size may go in a block."""


def may_change(state: State, peer: PeerId, effort: int) -> bool:
    current, since = state.effort_of(peer)[0], state.training.resized_at.get(peer, 0)
    wait = SETTLING_TRIES * (1 + state.training.growths.get(peer, 0))
    return effort < current or (effort > current and state.tries >= since + wait)


def announce(view: View, state: State, signed: Signed, wish: Effort) -> list[LedgerEvent]:
    peer = signed.signer
    require(peer in view.grid.place, "an effort from a peer without a seat")
    oldest = max(state.effort_of(peer)[1], state.height - FRESH_BLOCKS)
    require(oldest < wish.height <= state.height, "a stale effort")
    require(wish.effort in LEVELS and may_change(state, peer, wish.effort), "an effort out of turn")
    view.check_signed(signed)
    if wish.effort > state.effort_of(peer)[0]:
        state.training.growths[peer] = state.training.growths.get(peer, 0) + 1
    state.training.efforts[peer] = wish.effort, state.height
    state.training.resized_at[peer] = state.tries
    return []
