"""How a run goes over to the rules of a later release."""

import pytest
from msgspec import UNSET, UnsetType, defstruct

from swarmgrad.protocol.rules import revisions
from swarmgrad.protocol.rules.state import Seats
from swarmgrad.protocol.types.canonical import canonical

from .bench import Bench

NEXT = revisions.KNOWN + 1


@pytest.mark.parametrize("known", [1, 15, 16])
def test_a_later_releases_unset_field_changes_no_seal(known):
    """A map of over 15 entries has a longer header."""
    fields = [(f"old{number}", int, 0) for number in range(known)]
    later = defstruct("Later", [*fields, ("new", int | UnsetType, UNSET)])
    assert canonical(later()) == canonical(defstruct("Earlier", fields)()) != canonical(later(new=0))


@pytest.mark.parametrize(
    ("lagging", "begins"), [({0}, False), ({1}, True), (set(), True)], ids=["organizer", "another", "nobody"]
)
def test_at_the_floor_the_hostile_alone_neither_bring_in_later_rules_nor_forbid_them(lagging, begins):
    """One of the four voters may have lied, and the others need every honest vote."""
    bench, voters = Bench(7), frozenset(range(4))
    bench.commit(*(bench.announcement(member, revision=NEXT) for member in voters - lagging))
    (draft := bench.view.draft()).state.seats = Seats(voters, 1)
    revisions.review(draft)
    assert (draft.state.coming_revision == NEXT) == begins
