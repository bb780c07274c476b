"""What a conviction costs, in every task and role: first a suspension and a mark, and then a ban.

Members compute their work once, so one wrong result may be a fault. A marked member computes all twice.
A task can err alike in both passes. So a wrong root bans only while its signer is *on notice*, when honest
code signs none.
"""

from swarmgrad.protocol.rules.membership import shortage
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.state import Case, LedgerEvent, Mark, State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import credit, gradients
from swarmgrad.protocol.rules.trials import fitness
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Accusation, Input, Recipe, Tile, read_as

SUSPENSION_STEPS = 4
"""It is short, since it puts off a liar's ban by as long."""
FOR_GOOD = 1 << 62
NOTICE_STEPS = 32, 1024
"""After a member's first and second conviction. After its third, it is on notice for good."""

Deed = Input | Tile | Recipe | Accusation


def is_covered(state: State, peer: PeerId, deed: Deed) -> bool:
    """Whether this can cost its signer nothing more. All that it began before its mark is one offence."""
    if (mark := state.trials.marks.get(peer)) is None:
        return peer in state.membership.banned
    # A gradient is signed anew for each exchange, and so is a slice that is sent again.
    return deed.height <= mark.height or (isinstance(deed, Input) and deed.step <= mark.step)


def notice_of(state: State, peer: PeerId) -> int:
    """The last step for which it is on notice, or 0."""
    return (state.trials.notices or {}).get(peer, 0)


def _serve_notice(state: State, peer: PeerId) -> None:
    earlier = state.trials.suspensions["contributor"][peer].count - 1
    last = state.trials.marks[peer].step + NOTICE_STEPS[earlier] if earlier < len(NOTICE_STEPS) else FOR_GOOD
    state.trials.notices = (state.trials.notices or {}) | {peer: last}


def lift_notices(view: View, state: State) -> None:
    """They count steps. So if no step comes, those who sit them out go back to work."""
    if notices := state.trials.notices:
        stuck = shortage.is_short(view) or state.membership.redraws >= shortage.FAILED_ATTEMPTS
        lifted = state.membership.banned.union(state.trials.unfit if stuck else ())
        state.trials.notices = {peer: last for peer, last in notices.items() if peer not in lifted}


def _may_be_a_fault(view: View, state: State, peer: PeerId, deed: Deed) -> bool:
    if not isinstance(deed, Input):
        return False
    unwarned = state.follows(2) and deed.step > notice_of(state, peer)
    return unwarned or fitness.too_many_convicted(view.run.rules, state)


def convict(
    view: View, state: State, peer: PeerId, deed: Deed, grounds: str, case: Case
) -> list[LedgerEvent]:
    if is_covered(state, peer, deed):
        return []
    by_task = isinstance(deed, Input)
    if by_task and gradients.disputed(read_as(case.accusation, Accusation))[0].peer != peer:
        credit.forfeit_checks(state, peer)
    fitness.note_conviction(state, peer)
    if peer in state.trials.marks and not _may_be_a_fault(view, state, peer, deed):
        return ban(state, peer, grounds, case)
    state.trials.marks[peer] = Mark(state.height, view.state.training.step + 1, case if by_task else None)
    state.suspend(peer, "contributor", first=SUSPENSION_STEPS)
    if state.follows(2):
        _serve_notice(state, peer)
    return [LedgerEvent("suspended", peer, f"contributor: {grounds}", case)]


def ban(state: State, peer: PeerId, reason: str, case: Case | None) -> list[LedgerEvent]:
    if peer in state.membership.banned:
        return []
    state.trials.marks.pop(peer, None)
    roll.ban(state, peer)
    credit.forfeit_checks(state, peer)
    return [LedgerEvent("banned", peer, reason, case)]
