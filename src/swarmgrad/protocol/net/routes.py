"""Which members are linked, and who relays between two that are not. No rule of the ledger depends on it.

Every attacker may be dialable while few honest peers are. So a message takes several relays at once: as
many as make it unlikely that all are hostile.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable
from functools import cache, cached_property, lru_cache
from itertools import combinations, islice
from math import comb, inf, sqrt

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.quorums import quorum
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.run import PeerId

LOSS_ODDS, LEAST_LOSS_ODDS = 0.05, 0.001
"""The bounds on the chance that all of a message's first relays are hostile."""
AMPLE_SPARE = 0.2
"""A quorum can spare about this share of the honest votes while all members are awake."""
MIN_RELAYS, MAX_RELAYS = 2, 16
TEAMS = 64
"""In a star, pairs of peers share so many draws of relays, so that an unlucky draw cuts off few."""
TRIAL_PARTNERS = 4
"""The peers on each side, in the ring of those behind NAT, with which a member learns if it can punch."""
GROUPS = 32
SHARED_HONEST = 5
"""The honest relays that two groups have in common on average. Under 1% of the pairs then have none."""
STAR_MESHES = 3
"""A grid adds a hop to every trip, so the star lasts to so many times the size of the largest mesh."""
MOST_GROUPS = 24
"""If each relay had to serve more groups than this, a grid would save too little."""

IsUp = Callable[[PeerId], bool]


def loss_odds(voters: int, asleep: int, hostile: int) -> float:
    """Votes are lost by whole groups, so the odds must fall faster than the votes that a quorum can spare."""
    honest = max(voters - asleep - hostile, 1)
    spare = max(honest - quorum(voters), 0) / honest
    return max(LEAST_LOSS_ODDS, LOSS_ODDS * min(spare / AMPLE_SPARE, 1) ** 2)


@lru_cache(maxsize=1 << 12)
def relays_needed(hostile: int, dialable: int, odds: float = LOSS_ODDS) -> int:
    counts = range(MIN_RELAYS, MAX_RELAYS)
    return next((k for k in counts if comb(hostile, k) < odds * comb(dialable, k)), MAX_RELAYS)


def group_of(peer: PeerId) -> int:
    return peer % GROUPS


class Routes(ABC):
    """The voters that can be dialled are the relays. Any two members have some of them in common."""

    star: bool

    def __init__(
        self,
        seated: frozenset[PeerId],
        voters: frozenset[PeerId],
        dialable: frozenset[PeerId],
        hostile: int,
        odds: float,
        *,
        meshed: bool = False,
    ) -> None:
        """`odds` is the chance that I accept for all of a message's first relays to be hostile."""
        self._seated, self._dialable, self._hostile, self._meshed = seated, dialable, hostile, meshed
        self._relays, self._odds = sorted(dialable & voters), odds
        self.width = relays_needed(hostile, len(self._relays), odds)
        self._hidden = {peer: place for place, peer in enumerate(sorted(seated - dialable))}
        self._links: dict[PeerId, frozenset[PeerId]] = {}

    def links(self, peer: PeerId) -> frozenset[PeerId]:
        """The members that this one dials, or is dialled by."""
        if peer not in self._links:
            self._links[peer] = self._linked_to(peer) - {peer}
        return self._links[peer]

    def partners(self, peer: PeerId) -> set[PeerId]:
        """The members behind NAT with which another such member tries to punch links, whatever its duties."""
        if peer not in self._hidden:
            return set()
        ring, start = list(self._hidden), self._hidden[peer]
        near = (ring[(start + offset) % len(ring)] for offset in range(-TRIAL_PARTNERS, TRIAL_PARTNERS + 1))
        return set(ring if self._meshed else near) - {peer}

    @abstractmethod
    def _linked_to(self, peer: PeerId) -> frozenset[PeerId]: ...

    @abstractmethod
    def between(self, sender: PeerId, receiver: PeerId) -> list[PeerId]:
        """All the relays that are linked to both."""

    @abstractmethod
    def relays(self, sender: PeerId, receiver: PeerId, is_up: IsUp) -> list[PeerId]:
        """Those of them that a message takes first."""

    @abstractmethod
    def audience(self, relay: PeerId, origin: PeerId, is_up: IsUp, *, widely: bool = False) -> set[PeerId]:
        """To whom a member sends a broadcast, which may be its own. It goes `widely` after a failure."""

    def foremost(self, origin: PeerId) -> list[PeerId]:
        """Those whom a broadcast should reach first, in order, since they pass it on."""
        return []


class Star(Routes):
    """Every member that can be dialled is linked to all."""

    star = True

    def _linked_to(self, peer: PeerId) -> frozenset[PeerId]:
        open_door = peer in self._dialable and peer in self._seated
        return self._seated if open_door else self._seated & self._dialable

    def between(self, sender: PeerId, receiver: PeerId) -> list[PeerId]:
        return self._relays

    def relays(self, sender: PeerId, receiver: PeerId, is_up: IsUp) -> list[PeerId]:
        return self._team((sender + receiver) % TEAMS, self._width(is_up), is_up)

    def audience(self, relay: PeerId, origin: PeerId, is_up: IsUp, *, widely: bool = False) -> set[PeerId]:
        if relay == origin:
            return set(self._seated)
        if origin in self._dialable or relay not in self._relays:
            return set()
        running = {relay, *filter(is_up, self._relays)}.__contains__
        width = self._width(running)
        teams = {(origin + peer) % TEAMS for peer in self._hidden}
        mine = {team for team in teams if relay in self._team(team, width, running)}
        return {peer for peer in self._hidden if (origin + peer) % TEAMS in mine}

    def _width(self, is_up: IsUp) -> int:
        """The fewer relays are running, the larger the hostile share of them may be."""
        return relays_needed(self._hostile, sum(map(is_up, self._relays)), self._odds)

    @cached_property
    def _orders(self) -> Callable[[int], list[PeerId]]:
        return cache(lambda team: draws.shuffled(self._relays, derive("relays", team)))

    def _team(self, number: int, width: int, is_up: IsUp) -> list[PeerId]:
        return list(islice(filter(is_up, self._orders(number)), width))


class Grid(Routes):
    """The members are in groups, and each relay is linked to the members of a few groups.

    A relay's groups follow from its own number, so few links change when others come and go. The relays
    between a group and a leader's group add up that group's signatures, and bring it the leader's messages.
    """

    star = False

    def __init__(
        self,
        seated: frozenset[PeerId],
        voters: frozenset[PeerId],
        dialable: frozenset[PeerId],
        hostile: int,
        odds: float,
        served: float,
    ) -> None:
        """`served` is the mean number of groups for a relay."""
        super().__init__(seated, voters, dialable, hostile, odds)
        self._members = [set[PeerId]() for _ in range(GROUPS)]
        self._serving = [set[PeerId]() for _ in range(GROUPS)]
        self._groups: dict[PeerId, list[int]] = {}
        self._teams: dict[tuple[int, int], list[PeerId]] = {}
        for member in seated:
            self._members[group_of(member)].add(member)
        for relay in self._relays:
            order, extra = _lot_of(relay)
            self._groups[relay] = order[: int(served + extra)]
            for group in self._groups[relay]:
                self._serving[group].add(relay)
        for pair in combinations(range(GROUPS), 2):
            self._make_up(*pair)

    def _make_up(self, one: int, other: int) -> None:
        """By chance two groups may share too few relays. Some that serve one then take on the other."""
        if (lacking := self.width - len(self._serving[one] & self._serving[other])) > 0:
            for relay in _ranked(one, other, self._serving[one] - self._serving[other])[:lacking]:
                self._groups[relay].append(other)
                self._serving[other].add(relay)

    def _linked_to(self, peer: PeerId) -> frozenset[PeerId]:
        served = (self._members[group] for group in self._groups.get(peer, ()))
        return frozenset(self._serving[group_of(peer)]).union(*served)

    def between(self, sender: PeerId, receiver: PeerId) -> list[PeerId]:
        return self._shared(group_of(sender), group_of(receiver))

    def relays(self, sender: PeerId, receiver: PeerId, is_up: IsUp) -> list[PeerId]:
        shared = self.between(sender, receiver)
        return list(islice(filter(is_up, shared), self._width_among(len(shared))))

    def _width_among(self, shared: int) -> int:
        """Attackers who choose their numbers can crowd a group's relays, so a crowd counts as hostile."""
        hostile = min(max(shared - SHARED_HONEST, 0), self._hostile)
        return max(self.width, relays_needed(hostile, shared, self._odds) if hostile else 0)

    def _team(self, one: int, other: int) -> list[PeerId]:
        shared = self._shared(one, other)
        return shared[: self._width_among(len(shared))]

    def audience(self, relay: PeerId, origin: PeerId, is_up: IsUp, *, widely: bool = False) -> set[PeerId]:
        def team(group: int) -> list[PeerId]:
            return (self._shared if widely else self._team)(group_of(origin), group)

        served = (self._members[group] for group in self._groups.get(relay, ()) if relay in team(group))
        return set[PeerId]().union(*served, *map(team, range(GROUPS) if relay == origin else ()))

    def foremost(self, origin: PeerId) -> list[PeerId]:
        """Every group's first collector comes before any group's second."""
        teams = [self._shared(group_of(origin), group) for group in range(GROUPS)]
        return [team[place] for place in range(self.width) for team in teams if place < len(team)]

    def _shared(self, one: int, other: int) -> list[PeerId]:
        if (pair := (min(one, other), max(one, other))) not in self._teams:
            self._teams[pair] = _ranked(*pair, self._serving[one] & self._serving[other])
        return self._teams[pair]


def _ranked(one: int, other: int, relays: set[PeerId]) -> list[PeerId]:
    """Each pair of groups has its own order, so that the relays share the work."""
    return sorted(relays, key=lambda relay: derive("team", one, other, relay))


@cache
def _lot_of(relay: PeerId) -> tuple[list[int], float]:
    """The order in which a relay takes on groups, and a fraction that decides when it takes the next."""
    seed = derive("groups", relay)
    return draws.shuffled(range(GROUPS), seed), draws.fraction(seed)


def groups_to_serve(honest_relays: int) -> float:
    """A relay with k groups joins k (k - 1) of the ordered pairs of groups."""
    pairs = SHARED_HONEST * GROUPS * (GROUPS - 1) / honest_relays if honest_relays > 0 else inf
    return 1 / 2 + sqrt(1 / 4 + pairs)


def relays_are_idle(view: View) -> bool:
    """No member that can be dialled takes part in blocks, so one that is still linked may have none to serve.

    A full disk does that. Whoever is behind must then punch a link to a member that has them.
    """
    return view.dialable & view.voters <= view.quiet


@lru_cache(maxsize=4)
def routes_for(
    seated: frozenset[PeerId],
    voters: frozenset[PeerId],
    dialable: frozenset[PeerId],
    hostile: int,
    *,
    meshed: bool,
    star: bool = False,
    asleep: frozenset[PeerId] = frozenset(),
) -> Routes:
    """The voters that are `asleep` only fill seats. A star passes over them by itself, but a grid cannot."""
    odds, awake = loss_odds(len(voters), len(asleep), hostile), voters - asleep
    served = groups_to_serve(len(dialable & awake) - hostile)
    if star or meshed or served > MOST_GROUPS:
        return Star(seated, voters, dialable, hostile, odds, meshed=meshed)
    return Grid(seated, awake, dialable, hostile, odds, served)


def routes_of(view: View, *, star: bool = False) -> Routes:
    star = star or len(view.seated) <= STAR_MESHES * view.rules.mesh_peers
    asleep = view.voters & view.membership.away
    return routes_for(
        view.seated, view.voters, view.dialable, view.hostile, meshed=view.meshed, star=star, asleep=asleep
    )
