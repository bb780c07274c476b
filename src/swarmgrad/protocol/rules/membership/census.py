"""Where a run's first census comes from, and what honest peers leave out of blocks while it has none.

Revision 1 counts the roll by hand, and some valid entries leave its count too low.
"""

from msgspec import UNSET

from swarmgrad.protocol.rules.membership import admission
from swarmgrad.protocol.rules.parts.grid import quorum
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.state import Places, State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Application, Entry, Signed, require
from swarmgrad.protocol.types.run import PeerId, Rules, Run
from swarmgrad.protocol.types.statements import Presence, read


def begin(run: Run, state: State) -> None:
    """At revision 2. An older state does not say which invitations were counted, so all may have been."""
    membership, size, founding = state.membership, roll.size(state), not state.height
    membership.voted = roll.last_votes(state)
    membership.expired_invitations = roll.expired_numbers(run, state)
    membership.places = Places(run.rules.planned_peers * founding, run.invitations)
    membership.enrolled_at, membership.counted_next, membership.awaited = {}, set(), set()
    if founding:
        membership.issued_invitations = 0
        membership.unused_invitations = sum(min(old.unused, run.invitations) for old in run.passes[:1])
        return roll.take_census(state, size)
    if roll.may_have_expired(run.rules, state) and not membership.expired_invitations:
        # Any that expired before the last were issued still admit.
        unspent = membership.issued_invitations - _fewest_spent(run, state)
        membership.unused_invitations = max(membership.unused_invitations, unspent)
    counted, membership.counted_invitations = size + membership.counted_invitations, 0
    gone, planned = _gone(state), roll.planned_size(state)
    most = min(counted + len(gone) + sum(membership.inherited_invitations.values()), planned)
    bearable = (each for each in range(most, counted, -1) if _is_bearable(run.rules, size, each, len(gone)))
    return roll.take_census(state, next(bearable, min(counted, planned)), gone)


def _fewest_spent(run: Run, state: State) -> int:
    """Of the organizer's numbered invitations. The state has only keys, of which many took no such number."""
    membership = state.membership
    signed_up = sum(allowance.used for allowance in membership.delegates.values())
    signed_up -= sum(used for passes in run.passes[:1] for used in dict(passes.signed_up).values())
    used = len(membership.invitations) - signed_up - sum(membership.inherited_invitations.values())
    return max(membership.void_below, used)


def _gone(state: State) -> set[PeerId]:
    """Those who have been on the roll, or may have been."""
    membership = state.membership
    gone = membership.banned.union(membership.away, membership.layout.seats) - roll.members(state)
    return gone - membership.probation.keys()


def _is_bearable(rules: Rules, size: int, counted: int, gone: int) -> bool:
    """The roll can have filled that floor, and can still be its quorum."""
    seats = roll.floor_of(rules, counted)
    return seats <= size + gone and quorum(seats) <= size


def adopt(rules: Rules, state: State) -> None:
    """A successor keeps the inherited census, unless it has left out too many members to begin with that."""
    if (census := state.membership.census) is not UNSET:
        off_roll = _gone(state) - state.membership.banned
        state.membership.awaited = off_roll.intersection(state.membership.awaited or ())
        size, gone = roll.size(state), bitmap.among(census.members, _gone(state))
        counted = max(size, census.size)
        kept = roll.expected(state) and _is_bearable(rules, size, counted, len(gone))
        roll.take_census(state, counted if kept else size, gone if kept else ())
        roll.enrol(rules, state)


def must_stay(rules: Rules, state: State, peer: PeerId) -> bool:
    """Unused invitations need its seat. Revision 1 would give up the seats of those that were issued late."""
    if not state.follows(2) and peer in roll.members(state):
        counted = roll.size(state) + state.membership.counted_invitations
        due = roll.floor_of(rules, min(counted, roll.planned_size(state) - 1))
        if due > roll.floor_of(rules, counted - 1):
            return True
    return roll.is_indispensable(rules, state, peer)


def check_prudent(view: View, state: State, entry: Entry) -> None:
    """That an honest peer may send or propose an entry. The others' blocks are valid without this."""
    if state.follows(2):
        return
    if isinstance(entry, Application) and entry.invitation:
        admission.check_unexpired(view, state, entry.invitation)
    elif isinstance(entry, Signed) and isinstance(presence := read(entry), Presence):
        peer, membership = entry.signer, state.membership
        if presence.leaving and presence.for_good:
            require(not must_stay(view.run.rules, state, peer), "a leaver that the run cannot do without")
        coming = membership.roster or membership.next_layout
        unseen = coming and peer in membership.counted_next and roll.has_left(state, peer)
        require(presence.leaving or not unseen, "a return that the coming layout would not count")
