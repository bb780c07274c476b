"""What a conviction costs, in every task and role: first a suspension and a mark, and then a ban.

Members compute their work once, so one wrong result may be a fault. A marked member computes all twice.
"""

from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.state import Case, LedgerEvent, Mark, State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import credit, gradients
from swarmgrad.protocol.rules.trials import fitness
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Accusation, Charge, Input, Recipe, Tile, read_as

SUSPENSION_STEPS = 4
"""It is short, since it puts off a liar's ban by as long."""

Deed = Input | Tile | Recipe | Accusation


def is_covered(state: State, peer: PeerId, deed: Deed) -> bool:
    """Whether this can cost its signer nothing more. All that it began before its mark is one offence."""
    if (mark := state.trials.marks.get(peer)) is None:
        return peer in state.membership.banned
    # A gradient is signed anew for each exchange, and so is a slice that is sent again.
    return deed.height <= mark.height or (isinstance(deed, Input) and deed.step <= mark.step)


def convict(
    view: View, state: State, peer: PeerId, deed: Deed, grounds: str, case: Case
) -> list[LedgerEvent]:
    if is_covered(state, peer, deed):
        return []
    by_task = case.charge is Charge.GRADIENT
    if by_task and gradients.disputed(read_as(case.accusation, Accusation))[0].peer != peer:
        credit.forfeit_checks(state, peer)
    fitness.note_conviction(state, peer)
    if peer in state.trials.marks and not (by_task and fitness.too_many_convicted(view.run.rules, state)):
        return ban(state, peer, grounds, case)
    state.trials.marks[peer] = Mark(state.height, view.state.training.step + 1, case if by_task else None)
    state.suspend(peer, "contributor", first=SUSPENSION_STEPS)
    return [LedgerEvent("suspended", peer, f"contributor: {grounds}", case)]


def ban(state: State, peer: PeerId, reason: str, case: Case | None) -> list[LedgerEvent]:
    if peer in state.membership.banned:
        return []
    state.trials.marks.pop(peer, None)
    roll.ban(state, peer)
    credit.forfeit_checks(state, peer)
    return [LedgerEvent("banned", peer, reason, case)]
