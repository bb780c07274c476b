"""What the ledger's rules rely on in every state. The simulator's checker asserts it after each block."""

from collections.abc import Iterator

from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import credit

Claims = Iterator[tuple[str, bool]]


def broken(before: View, after: View) -> list[str]:
    claims = *_of_members(after.state), *_of_step(after), *_of_block(before.state, after.state)
    return [claim for claim, holds in claims if not holds]


def _of_members(state: State) -> Claims:
    membership = state.membership
    count, voteless = len(membership.members), membership.waiting | membership.probation.keys()
    yield "each key is one member", len({member.key for member in membership.members}) == count
    yield "each member has been seen", len(membership.seen) == count
    yield "only those who are away have a time of going", membership.away_since.keys() <= membership.away
    yield "nobody on probation waits for the invited", membership.waiting.isdisjoint(membership.probation)
    yield (
        "only members have a standing",
        max(voteless | membership.away | membership.banned, default=0) < count,
    )
    yield "no count of invitations is negative", membership.unused_invitations >= 0
    for layout in filter(None, (membership.layout, membership.next_layout)):
        placed = layout.seats + layout.probationers
        yield "each place has another member", len(set(placed)) == len(placed) and max(placed) < count
        yield "nobody on probation has a seat", membership.probation.keys().isdisjoint(layout.seats)


def _of_step(view: View) -> Claims:
    grid = view.grid
    yield "the banned have no place", view.state.membership.banned.isdisjoint(grid.place)
    seated = sorted(peer for committee in grid.committees for peer in committee)
    yield "each voter is in one committee", seated == sorted(grid.voters)
    yield "authors have places and are not benched", view.authors <= grid.place.keys() - view.benched
    yield "only voters check", view.lines.checkers <= grid.voters


def _of_block(old: State, new: State) -> Claims:
    members = old.membership.members
    yield "a block takes at most one step", new.training.step - old.training.step in (0, 1)
    yield "the clock never goes back", new.clock >= old.clock
    yield "a ban is for good", new.membership.banned >= old.membership.banned
    yield "a used invitation stays used", new.membership.invitations >= old.membership.invitations
    kept = new.membership.members[: len(members)]
    yield "a number keeps its key", [member.key for member in kept] == [member.key for member in members]
    had, has = (credit.batches(state.training.credit, len(new.membership.members)) for state in (old, new))
    stepped = new.training.step > old.training.step
    yield "only steps change credit for training, and they add", all(has >= had if stepped else has == had)
