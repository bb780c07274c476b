"""A swarm that needs its newcomers does not outrun them.

The roll call, absence and the pruning of history all count blocks, and a small swarm can make dozens while
one message travels. This is policy, and journal/outrun.md has the reasons.
"""

from swarmgrad.protocol.rules.parts.grid import quorum
from swarmgrad.protocol.rules.state.view import View

REST_SECONDS = 0.5


def rest_seconds(view: View) -> float:
    """How long after a commit the voters begin the next height.

    They rest while the coming layout, or else this one, has no quorum without members who are leaving or
    have yet to answer. Attackers who can bring that about could as well stop the swarm.
    """
    state, voters = view.state, view.grid.voters
    absent = state.membership.away | (state.membership.unanswered - voters)
    if not absent:
        return 0
    seats = set((state.membership.next_layout or state.membership.layout).seats) - state.membership.banned
    return REST_SECONDS if len(seats - absent) < quorum(len(seats)) else 0


def answers_are_overdue(view: View) -> bool:
    """Even hurried beats then rest, or a roll call would last three seconds."""
    membership = view.state.membership
    return membership.next_layout is not None and view.height > membership.next_layout_at
