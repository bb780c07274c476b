"""Ledger rules for owners that do not deliver. Resting changes neither a peer's column nor its vote.

A leader chooses a step's tiles, so the steps alone can rest only a third of a column's owners, and briefly.
A *lapse* has no such limit and needs no step, since a majority of the owner's column has signed it.
"""

from collections.abc import Iterable
from fractions import Fraction

from msgspec.structs import replace

from swarmgrad.protocol.rules.parts.grid import Grid, Layout, committee_count, majority
from swarmgrad.protocol.rules.state.state import State, Suspension
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Lapse, Work, require
from swarmgrad.protocol.types.run import PeerId

MISSES_BEFORE_REST = 2
"""The steps in a row without a tile that cost an owner its tiles."""
SILENT_MISSES = 4
"""An owner that has cast no vote in as many missed steps is taken for dead, not slow."""
REST_TRIES = 24
"""For how long."""
LAPSE_TRIES, LAPSE_GROWTH, MAX_LAPSES = 64, 4, 4
"""The rest for a first lapse, its factor for each further one, and the most that count."""
FORGIVEN_TRIES = 1024
"""So long after its rest, an owner starts afresh."""


def certifies(grid: Grid, owner: PeerId, signers: set[PeerId]) -> bool:
    column = grid.column_voters[grid.place[owner][1]]
    return len(signers.intersection(column)) == len(signers) >= majority(len(column))


def lapse(view: View, state: State, entry: Lapse) -> None:
    owner, signers = entry.owner, set(bitmap.unpack(entry.certificate.signers))
    require(owner in view.grid.voters and view.grid.tiles_owned(owner), "a lapse of a peer that owns nothing")
    last = view.state.training.lapses.get(owner)
    require(state.training.lapses.get(owner) is last, "a repeated lapse")
    require(certifies(view.grid, owner, signers), "a lapse without a majority of its column")
    view.certificates.check_bls(signers, view.domain.lapse(view.opened, owner), entry.certificate.signature)
    count = last.count + 1 if last and state.tries < last.until + FORGIVEN_TRIES else 1
    tries = LAPSE_TRIES * LAPSE_GROWTH ** (min(count, MAX_LAPSES) - 1)
    state.training.lapses[owner] = Suspension(state.tries + tries, count)


def preferred_owners(state: State, voters: Iterable[PeerId]) -> tuple[PeerId, ...]:
    """The voters of whom each column of a new layout should get its share."""
    willing = list(filter(state.is_willing, voters))
    willing, lapsed = (
        [peer for peer in willing if peer not in state.membership.away] or willing,
        state.lapsed(),
    )
    fewest = min((lapsed.get(peer, 0) for peer in willing), default=0)
    return tuple(peer for peer in willing if lapsed.get(peer, 0) == fewest)


def lacks_owners(state: State, layout: Layout) -> bool:
    """A column has none of the preferred owners, as each would after a deal from a new roster."""
    preferred = set(preferred_owners(state, set(layout.seats) - state.membership.banned))
    committees = (layout.seats[first :: layout.committees] for first in range(layout.committees))
    return bool(preferred) and any(map(preferred.isdisjoint, committees))


def narrowed(state: State, layout: Layout, odds: Fraction) -> Layout:
    """The same seats, in few enough columns for each to have an owner that may deliver.

    A leader chooses its block's lapses, and so could try many deals if they decided the order of the seats.
    """
    while lacks_owners(state, layout):
        fewer = committee_count(len(layout.seats), layout.committees - 1, layout.hostile, odds)
        layout = replace(layout, committees=fewer)
    return layout


def note_deliveries(view: View, state: State, work: Work) -> None:
    grid = view.grid
    state.training.resting = {
        peer: until for peer, until in state.training.resting.items() if until > state.tries
    }
    missed, state.training.missed = state.training.missed, {}
    for column, result in enumerate(work.slices):
        if bitmap.count(result.rows) == grid.rows:
            continue
        owners = [peer for peer in grid.column_voters[column] if peer in view.willing]
        delivered = {grid.owner(row, column) for row in bitmap.unpack(result.rows)}
        # A stand-in uploads more, which among few owners would make it late in turn.
        room = (len(owners) - 2) // 3 - sum(peer in state.training.resting for peer in owners)
        due = {owner for row, owner in enumerate(grid.owners(column)) if view.dues.senders(row, column)}
        for owner in sorted(due - delivered):
            state.training.missed[owner] = missed.get(owner, 0) + 1
            dead = (
                state.training.missed[owner] >= SILENT_MISSES
                and state.membership.seen[owner] <= state.height - SILENT_MISSES
            )
            if state.training.missed[owner] >= MISSES_BEFORE_REST and room + dead > 0:
                state.training.resting[owner] = state.tries + REST_TRIES
                room -= 1
