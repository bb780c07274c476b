"""How a run goes over to the rules of a later release, while its members upgrade one by one.

To change a rule, raise `KNOWN`, and let the rule ask for `State.revision`.
"""

from swarmgrad.protocol.quorums import quorum
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.types.records import require

KNOWN = 1
"""The latest revision that this release can follow."""


def require_known(state: State) -> None:
    require(state.revision <= KNOWN, "the run has gone over to the rules of a later swarmgrad")


def voters_needed(state: State) -> int:
    """So many leave a quorum even if the hostile lie about their release, unless they could then veto."""
    voters, hostile = len(state.seats.voters), state.seats.hostile
    return max(quorum(voters), min(quorum(voters) + hostile, voters - hostile))


def review(draft: Draft) -> None:
    """Call this at each checkpoint. Rules that enough voters know at two in a row begin after the second."""
    state = draft.state
    known = sorted(state.roll.profiles[voter].revision for voter in state.seats.voters)
    common = known[-voters_needed(state)]
    state.revision = max(state.revision, min(state.coming_revision, common))
    state.coming_revision = common if common > state.revision else 0
