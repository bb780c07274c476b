"""Which members are linked, and who relays between two that are not. No rule of the ledger depends on it.

Every attacker may be dialable while few honest peers are. So a message takes several relays at once: as
many as make it unlikely that all are hostile.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import cache, lru_cache
from itertools import islice
from math import comb, sqrt

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules.parts.grid import Grid, Layout
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import PeerId

LOSS_ODDS = 0.05
"""The chance that all of a message's first relays are hostile. A quorum can spare that many votes."""
MIN_RELAYS, MAX_RELAYS = 2, 16
TEAMS = 64
"""Pairs of peers share so many independent draws of relays, so that an unlucky draw cuts off few."""
STAR_PEERS = 1000
"""In a larger swarm, a star costs a relay too many links."""
TRIAL_PARTNERS = 4
"""The peers on each side, in the ring of those behind NAT, with which a member learns if it can punch."""


@cache
def relays_needed(hostile: int, dialable: int) -> int:
    counts = range(MIN_RELAYS, MAX_RELAYS)
    return next((k for k in counts if comb(hostile, k) < LOSS_ODDS * comb(dialable, k)), MAX_RELAYS)


class Routes:
    """In a *star*, every dialable member is linked to all. Otherwise links follow the rows and columns.

    There a cell has *gateways*: dialable voters of its column, starting with the one that sits there. They
    are linked to the cell's row and column. Only the seats count, so routes last as long as a layout.
    Where few can be dialled, each would serve most rows, so a *band* of committees pools its gateways.
    """

    def __init__(self, grid: Grid, dialable: frozenset[PeerId], hostile: int, mesh_peers: int) -> None:
        self._grid, self._dialable, self._hostile = grid, dialable, hostile
        # In the order of the seats, so that each layout draws its relays afresh.
        self._relays = [peer for peer in grid.place if peer in dialable and peer in grid.voters]
        self.width = relays_needed(hostile, len(self._relays))
        """How many relays a message takes, while all are running."""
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
        self._meshed = len(grid.place) <= mesh_peers
        self.star = few or self._meshed or any(map(dialable.isdisjoint, grid.column_voters))
        self._hidden = {peer: i for i, peer in enumerate(sorted(grid.place.keys() - dialable))}
        self._gateways = [] if self.star else [self._choose_gateways(c) for c in range(grid.columns)]
        self._rows_served: defaultdict[PeerId, set[int]] = defaultdict(set)
        for column in self._gateways:
            for row, gateways in enumerate(column):
                for gateway in gateways:
                    self._rows_served[gateway].add(row)
        self._orders: dict[int, list[PeerId]] = {}
        self._links: dict[PeerId, frozenset[PeerId]] = {}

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

    def links(self, peer: PeerId) -> frozenset[PeerId]:
        """Whom a member dials or is dialled by, whether it has a seat or waits for one."""
        if peer not in self._links:
            grid = self._grid
            if self.star:
                peers = set(grid.place)
            else:
                peers = self._hubs(peer)
                for row in self._rows_served.get(peer, ()):
                    peers.update(grid.row_members[row], self._band(self.place(peer)[1]))
            open_door = peer in self._dialable and peer in grid.place
            self._links[peer] = frozenset(peers if open_door else peers & self._dialable) - {peer}
        return self._links[peer]

    def partners(self, peer: PeerId) -> set[PeerId]:
        """The members behind NAT with which another such member tries to punch links, whatever its duties."""
        if peer not in self._hidden:
            return set()
        ring, start = list(self._hidden), self._hidden[peer]
        near = (ring[(start + offset) % len(ring)] for offset in range(-TRIAL_PARTNERS, TRIAL_PARTNERS + 1))
        return set(ring if self._meshed else near) - {peer}

    def _width(self, is_up: Callable[[PeerId], bool]) -> int:
        """The fewer relays are running, the larger the hostile share of them may be."""
        return relays_needed(self._hostile, sum(map(is_up, self._relays)))

    def _team(self, number: int, width: int, is_up: Callable[[PeerId], bool]) -> list[PeerId]:
        if (order := self._orders.get(number)) is None:
            order = self._orders[number] = draws.shuffled(self._relays, derive("relays", number))
        return list(islice(filter(is_up, order), width))

    def relays(self, sender: PeerId, receiver: PeerId, is_up: Callable[[PeerId], bool]) -> list[PeerId]:
        """The voters, linked to both, that a message goes through. `is_up` is as the sender sees it."""
        if self.star:
            return self._team((sender + receiver) % TEAMS, self._width(is_up), is_up)
        return list(filter(is_up, self.between(sender, receiver)))

    def between(self, sender: PeerId, receiver: PeerId) -> list[PeerId]:
        """All the voters that are linked to both."""
        if self.star:
            return self._relays
        (row, column), (far_row, far_column) = self.place(sender), self.place(receiver)
        return sorted(self._gateways[far_column][row] | self._gateways[column][far_row])

    def audience(self, relay: PeerId, origin: PeerId, is_up: Callable[[PeerId], bool]) -> set[PeerId]:
        """The peers to which `relay`, which may be the origin itself, passes a broadcast."""
        grid = self._grid
        if self.star:
            if relay == origin:
                return set(grid.place)
            if origin in self._dialable or relay not in self._relays:
                return set()
            running = {relay, *filter(is_up, self._relays)}.__contains__
            width, hidden = self._width(running), grid.place.keys() - self._dialable
            teams = {(origin + peer) % TEAMS for peer in hidden}
            mine = {team for team in teams if relay in self._team(team, width, running)}
            return {peer for peer in hidden if (origin + peer) % TEAMS in mine}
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
) -> Routes:
    return Routes(Grid(layout, banned, frozenset()), dialable, layout.hostile, mesh_peers)


def relays_are_idle(view: View) -> bool:
    """No member that can be dialled takes part in blocks, so one that is still linked may have none to serve.

    A full disk does that. Whoever is behind must then punch a link to a member that has them.
    """
    return view.dialable & view.grid.voters <= view.quiet


def routes_of(view: View, layout: Layout | None = None) -> Routes:
    """By default, those of the current layout."""
    state = view.state
    return _routes(
        layout or state.membership.layout,
        frozenset(state.membership.banned),
        view.dialable,
        view.run.rules.mesh_peers,
    )
