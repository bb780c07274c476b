"""The routes of format 6, which follow the rows and columns of the grid once a star costs too many links."""

from collections import defaultdict
from collections.abc import Callable
from functools import lru_cache
from math import sqrt

from swarmgrad.protocol.net.routes import MAX_RELAYS, Star
from swarmgrad.protocol.rules.parts.grid import Grid, Layout
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import PeerId

STAR_PEERS = 1000
"""In a larger swarm, a star costs a relay too many links."""


class GridRoutes(Star):
    """These are the routes of a star while `star` holds. Otherwise links follow the rows and columns.

    There a cell has *gateways*: dialable voters of its column, starting with the one that sits there. They
    are linked to the cell's row and column. Only the seats count, so routes last as long as a layout.
    Where few can be dialled, each would serve most rows, so a *band* of committees pools its gateways.
    """

    def __init__(self, grid: Grid, dialable: frozenset[PeerId], hostile: int, mesh_peers: int) -> None:
        super().__init__(grid.place, grid.voters, dialable, hostile, meshed=len(grid.place) <= mesh_peers)
        self._grid = grid
        self._per_cell, count = (self.width + 1) // 2, len(grid.committees)
        """Two cells lie between any two peers, so each has half of the relays."""
        # A gateway has the fewest links if its rows have as many members as its band.
        best = max(sqrt(len(self._relays) / self._per_cell), 1)
        # Where nearly all relays may be hostile, a lone honest one needs its links to everybody.
        pooling = len(grid.place) > STAR_PEERS and self.width < MAX_RELAYS
        bands = count // max(round(count / best), 1) if pooling else count
        self._band_of = [column % count * bands // count for column in range(grid.columns)]
        self._bands = [list[PeerId]() for _ in range(bands)]
        for committee in range(count):
            self._bands[self._band_of[committee]] += grid.column_members[committee]
        self.pooled = bands < count
        # A column with few dialable voters may have no honest one, and a star then costs few more links.
        few = len(self._relays) <= 2 * (self.width - 1) * (bands if self.pooled else grid.columns)
        self.star = few or self._meshed or any(map(dialable.isdisjoint, grid.column_voters))
        self._gateways = [] if self.star else [self._choose_gateways(c) for c in range(grid.columns)]
        self._rows_served: defaultdict[PeerId, set[int]] = defaultdict(set)
        for column in self._gateways:
            for row, gateways in enumerate(column):
                for gateway in gateways:
                    self._rows_served[gateway].add(row)

    def _choose_gateways(self, column: int) -> list[set[PeerId]]:
        grid, size = self._grid, self._per_cell
        ring = [peer for peer in self._band(column) if peer in self._dialable and peer in grid.voters]
        seats = {grid.place[peer]: turn for turn, peer in reversed(list(enumerate(ring)))}
        starts = (row * size if self.pooled else seats.get((row, column), row) for row in range(grid.rows))
        return [{ring[(start + turn) % len(ring)] for turn in range(size)} for start in starts]

    def _band(self, column: int) -> list[PeerId]:
        return self._bands[self._band_of[column]]

    def place(self, peer: PeerId) -> tuple[int, int]:
        """A member without a seat is reached as if it sat at a place that follows from its number."""
        grid = self._grid
        return grid.place.get(peer) or divmod(peer % (grid.rows * grid.columns), grid.columns)

    def gateways(self, row: int, column: int) -> list[PeerId]:
        """Those of a cell. A star has none."""
        return sorted(self._gateways[column][row])

    def _hubs(self, peer: PeerId) -> set[PeerId]:
        (row, column), count = self.place(peer), len(self._grid.committees)
        own = range(column % count, self._grid.columns, count)
        return set().union(
            *(cell for c in own for cell in self._gateways[c]), *(cells[row] for cells in self._gateways)
        )

    def _wanted(self, peer: PeerId) -> set[PeerId]:
        if self.star:
            return super()._wanted(peer)
        peers = self._hubs(peer)
        for row in self._rows_served.get(peer, ()):
            peers.update(self._grid.row_members[row], self._band(self.place(peer)[1]))
        return peers

    def relays(self, sender: PeerId, receiver: PeerId, is_up: Callable[[PeerId], bool]) -> list[PeerId]:
        if self.star:
            return super().relays(sender, receiver, is_up)
        return list(filter(is_up, self.between(sender, receiver)))

    def between(self, sender: PeerId, receiver: PeerId) -> list[PeerId]:
        if self.star:
            return super().between(sender, receiver)
        (row, column), (far_row, far_column) = self.place(sender), self.place(receiver)
        return sorted(self._gateways[far_column][row] | self._gateways[column][far_row])

    def audience(self, relay: PeerId, origin: PeerId, is_up: Callable[[PeerId], bool]) -> set[PeerId]:
        if self.star:
            return super().audience(relay, origin, is_up)
        grid = self._grid
        # A committee's first column speaks for it, or each member would get a copy through every one.
        row, column, own_column = grid.place[origin][0], grid.columns_of(origin)[0], grid.columns_of(relay)[0]
        peers = self._hubs(origin) if relay == origin else set()
        if relay in self._gateways[own_column][row]:
            peers.update(self._band(own_column))
        if self._band_of[own_column] == self._band_of[column]:
            cells = zip(grid.row_members, self._gateways[column], strict=True)
            peers.update(*(members for members, gateways in cells if relay in gateways))
        return peers


@lru_cache(maxsize=4)
def _routes(
    layout: Layout, banned: frozenset[PeerId], dialable: frozenset[PeerId], mesh_peers: int
) -> GridRoutes:
    return GridRoutes(Grid(layout, banned, frozenset()), dialable, layout.hostile, mesh_peers)


def routes_of(view: View, layout: Layout | None = None) -> GridRoutes:
    """By default, those of the current layout."""
    state = view.state
    return _routes(
        layout or state.membership.layout,
        frozenset(state.membership.banned),
        view.dialable,
        view.run.rules.mesh_peers,
    )
