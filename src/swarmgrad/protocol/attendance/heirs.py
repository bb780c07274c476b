"""A layout's voters can go on without a leaver only once they have saved the block that seats them."""

from collections.abc import Set

from swarmgrad.protocol.context import Context
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.types.run import PeerId

MOST_WITNESSES = 7
"""Of the voters that I have chosen, so many are all but never all hostile."""


def unconfirmed_heirs(ctx: Context, leavers: Set[PeerId] = frozenset()) -> list[PeerId]:
    """Those that I still wait for. One honest voter is enough, since it gives the block to the others.

    They vote only on a saved ledger, so any later block speaks for them.
    """
    view, state = ctx.view, ctx.view.state
    if state.height > state.membership.layout_since or not state.height:
        return []
    heirs = {peer for peer in view.grid.voters - leavers - {ctx.me} if not roll.has_left(state, peer)}
    if not heirs:
        return []
    # Without a seat I can ask only over links. Between two that take no calls, a relay holds the block.
    hosts = view.dialable - state.membership.banned
    reachable = heirs & hosts or (heirs if ctx.me in hosts else hosts & ctx.links)
    needed = min(view.tolerated + 1, MOST_WITNESSES, max(1, len(reachable - ctx.down)))
    holders = {peer for peer in heirs | reachable if ctx.saved.get(peer, 0) >= state.height}
    return sorted((heirs | reachable) - holders) if len(holders) < needed else []
