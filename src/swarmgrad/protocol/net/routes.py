"""Which members are linked, and who relays between two that are not. No rule of the ledger depends on it.

Every attacker may be dialable while few honest peers are. So a message takes several relays at once: as
many as make it unlikely that all are hostile.
"""

from collections.abc import Callable, Collection, Set
from functools import cache, lru_cache
from itertools import islice
from math import comb

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.run import PeerId

LOSS_ODDS = 0.05
"""The chance that all of a message's first relays are hostile. A quorum can spare that many votes."""
MIN_RELAYS, MAX_RELAYS = 2, 16
TEAMS = 64
"""Pairs of peers share so many independent draws of relays, so that an unlucky draw cuts off few."""
TRIAL_PARTNERS = 4
"""The peers on each side, in the ring of those behind NAT, with which a member learns if it can punch."""


@cache
def relays_needed(hostile: int, dialable: int) -> int:
    counts = range(MIN_RELAYS, MAX_RELAYS)
    return next((k for k in counts if comb(hostile, k) < LOSS_ODDS * comb(dialable, k)), MAX_RELAYS)


class Star:
    """Every member that can be dialled is linked to all, and the voters among them relay for the others."""

    def __init__(
        self,
        seated: Collection[PeerId],
        voters: Set[PeerId],
        dialable: frozenset[PeerId],
        hostile: int,
        *,
        meshed: bool,
    ) -> None:
        """The relays are drawn by the order of `seated`, so another order draws them afresh."""
        self._seated, self._dialable, self._hostile, self._meshed = seated, dialable, hostile, meshed
        self._relays = [peer for peer in seated if peer in dialable and peer in voters]
        self.star, self.width = True, relays_needed(hostile, len(self._relays))
        self._hidden = {peer: i for i, peer in enumerate(sorted(set(seated) - dialable))}
        self._orders: dict[int, list[PeerId]] = {}
        self._links: dict[PeerId, frozenset[PeerId]] = {}

    def _wanted(self, peer: PeerId) -> set[PeerId]:
        """Those to whom a member would have links if everybody could be dialled."""
        return set(self._seated)

    def links(self, peer: PeerId) -> frozenset[PeerId]:
        if peer not in self._links:
            peers, open_door = self._wanted(peer), peer in self._dialable and peer in self._seated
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
        return self._team((sender + receiver) % TEAMS, self._width(is_up), is_up)

    def between(self, sender: PeerId, receiver: PeerId) -> list[PeerId]:
        return self._relays

    def audience(self, relay: PeerId, origin: PeerId, is_up: Callable[[PeerId], bool]) -> set[PeerId]:
        if relay == origin:
            return set(self._seated)
        if origin in self._dialable or relay not in self._relays:
            return set()
        running = {relay, *filter(is_up, self._relays)}.__contains__
        width = self._width(running)
        teams = {(origin + peer) % TEAMS for peer in self._hidden}
        mine = {team for team in teams if relay in self._team(team, width, running)}
        return {peer for peer in self._hidden if (origin + peer) % TEAMS in mine}


def relays_are_idle(view: View) -> bool:
    """No member that can be dialled takes part in blocks, so one that is still linked may have none to serve.

    A full disk does that. Whoever is behind must then punch a link to a member that has them.
    """
    return view.dialable & view.voters <= view.quiet


@lru_cache(maxsize=4)
def _star(
    seated: frozenset[PeerId],
    voters: frozenset[PeerId],
    dialable: frozenset[PeerId],
    hostile: int,
    meshed: bool,
) -> Star:
    return Star(sorted(seated), voters, dialable, hostile, meshed=meshed)


def routes_of(view: View) -> Star:
    return _star(view.seated, view.voters, view.dialable, view.hostile, view.meshed)
