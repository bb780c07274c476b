"""Ledger rules that halt training when more members look faulty than can be hostile.

Some of those members are then honest, and whatever has made them look faulty would go on to take the rest.
"""

from swarmgrad.protocol.rules import roll
from swarmgrad.protocol.rules.grid import most_hostile
from swarmgrad.protocol.rules.state import LedgerEvent, State
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import Signed, require
from swarmgrad.protocol.types.run import PeerId, Rules
from swarmgrad.protocol.types.statements import Fitness

CONVICTION_STEPS = 1024
"""How long a conviction counts. A long run meets new attackers, whose bans must not add up to a halt."""
FRESH_BLOCKS = 16


def report(view: View, state: State, signed: Signed, fitness: Fitness) -> list[LedgerEvent]:
    peer = signed.signer
    require(peer in view.grid.place and peer not in state.banned, "a report from a peer without a seat")
    oldest = max(state.reported.get(peer, 0), state.height - FRESH_BLOCKS)
    require(oldest < fitness.height <= state.height, "a stale report")
    require(is_news(state, peer, fit=fitness.fit), "a report that says nothing new")
    view.check_signed(signed)
    state.reported[peer] = state.height
    (state.unfit.discard if fitness.fit else state.unfit.add)(peer)
    if state.halted_at and 2 * len(_restarted(state) & view.grid.voters) > len(view.grid.voters):
        # A ban cannot be undone, so only the members can say that its cause has been dealt with.
        state.convicted = {}
    review(view.run.rules, state)
    return []


def is_news(state: State, peer: PeerId, *, fit: bool) -> bool:
    """A fit peer speaks only to withdraw a report, or to say that it has started again during a halt."""
    if not fit:
        return peer not in state.unfit
    return peer in state.unfit or (state.halted_at > 0 and peer not in _restarted(state))


def _restarted(state: State) -> set[PeerId]:
    return {peer for peer, height in state.reported.items() if height > state.halted_at} - state.unfit


def note_conviction(rules: Rules, state: State, peer: PeerId) -> None:
    if peer not in state.probation:
        state.convicted[peer] = state.step, len(state.members)
        review(rules, state)


def _unfit(state: State) -> set[PeerId]:
    """Only those of the roll, since anybody can get a seat on probation."""
    return state.unfit.difference(state.away, state.banned, state.probation)


def _convicted(state: State) -> set[PeerId]:
    return {peer for peer, (step, _) in state.convicted.items() if state.step < step + CONVICTION_STEPS}


def _most_at_once(state: State, faulty: set[PeerId]) -> set[PeerId]:
    """The most that were members together. Whoever came after an attacker's ban may be its replacement."""
    everybody = len(state.members)
    gone_at = {peer: state.convicted[peer][1] if peer in state.banned else everybody for peer in faulty}
    groups = (
        {peer for peer in faulty if peer < size <= gone_at[peer]} for size in sorted({*gone_at.values()})
    )
    return max(groups, key=len, default=set())


def review(rules: Rules, state: State) -> None:
    """Call on each report and conviction, and on each block of a halt. Leaving alone never starts one."""
    faulty = _most_at_once(state, _unfit(state) | _convicted(state))
    before_bans = roll.size(state) + len(faulty & state.banned)
    # One bad machine says nothing of the task, however small the swarm is.
    if len(faulty) <= max(1, state.layout.hostile, most_hostile(before_bans, rules.hostile_percent)):
        state.halted_at = 0
    elif not state.halted_at:
        state.halted_at = state.height
        # No jury can tell a liar from one more victim, so nothing signed until now is tried, even later.
        state.cases.clear()
        state.recent_columns = []


def cause_of_halt(state: State) -> str:
    """A sentence for a person, or nothing if training goes on."""
    if not state.halted_at:
        return ""
    unfit, convicted = _unfit(state), _convicted(state)
    if len(unfit) >= len(convicted):
        cause = "the task uses unseeded randomness or keeps state, or a kind of device is unreliable"
    else:
        cause = "machines differ in a library, a device or the data, or too many members are hostile"
    return (
        f"{len(unfit)} of the members cannot repeat their own results and {len(convicted)} stand convicted, "
        f"which is more than can be hostile. Most likely {cause}. Mend that, and restart the peers"
    )
