"""Ledger rules for faulty machines: their own reports, and a limit on how many of them juries ban."""

from swarmgrad.protocol.rules.parts.grid import most_hostile
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.state import LedgerEvent, State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Signed, require
from swarmgrad.protocol.types.run import PeerId, Rules
from swarmgrad.protocol.types.statements import Fitness

CONVICTION_STEPS = 1024
"""How long a conviction counts. A long run meets new attackers, whose bans must not add up."""
FRESH_BLOCKS = 16
RETRY_BLOCKS = 64
"""Time for a member that is fit again to meet its old batches, and to report anew if it refuses one."""


def report(view: View, state: State, signed: Signed, fitness: Fitness) -> list[LedgerEvent]:
    peer = signed.signer
    require(
        peer in view.grid.place and peer not in state.membership.banned, "a report from a peer without a seat"
    )
    oldest = max(state.trials.reported.get(peer, 0), state.height - FRESH_BLOCKS)
    require(oldest < fitness.height <= state.height, "a stale report")
    require(fitness.fit == (peer in state.trials.unfit), "a report that says nothing new")
    view.check_signed(signed)
    state.trials.reported[peer] = state.height
    (state.trials.unfit.discard if fitness.fit else state.trials.unfit.add)(peer)
    return []


def keeping_batches(state: State) -> set[PeerId]:
    """The members whose unused batches are not waived, however old they are."""
    reports = state.trials.reported.items()
    return state.trials.unfit.union(peer for peer, height in reports if state.height < height + RETRY_BLOCKS)


def note_conviction(state: State, peer: PeerId) -> None:
    """Only for those of the roll. Others can contribute too, but its bound does not count them."""
    if peer not in state.membership.probation and peer not in state.membership.waiting:
        state.trials.convicted[peer] = (
            state.training.step,
            len(state.membership.members),
            roll.size(state) + (peer in state.membership.banned),
        )


def _most_at_once(state: State, faulty: set[PeerId]) -> set[PeerId]:
    """The most that were members together. Whoever came after an attacker went may be its replacement."""
    everybody = len(state.membership.members)
    gone = {peer for peer in faulty if peer in state.membership.banned or roll.has_left(state, peer)}
    gone_at = {peer: state.trials.convicted[peer][1] if peer in gone else everybody for peer in faulty}
    groups = (
        {peer for peer in faulty if peer < size <= gone_at[peer]} for size in sorted({*gone_at.values()})
    )
    return max(groups, key=len, default=set())


def too_many_convicted(rules: Rules, state: State) -> bool:
    """More than can be hostile. Some were honest, so a wrong gradient no longer shows that its signer lies.

    Attackers can raise this count, and so it must never stop a step.
    """
    lately = {
        peer
        for peer, (step, *_) in state.trials.convicted.items()
        if state.training.step < step + CONVICTION_STEPS
    }
    faulty = _most_at_once(state, lately)
    before_bans = roll.size(state) + len(faulty & state.membership.banned)
    # They were a share of the roll as it was then, however many have left since.
    largest = max([before_bans, *(state.trials.convicted[peer][2] for peer in faulty)])
    # One bad machine says nothing of the task, however small the swarm is.
    return len(faulty) > max(1, state.membership.layout.hostile, most_hostile(largest, rules.hostile_percent))
