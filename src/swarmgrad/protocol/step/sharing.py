"""Sharing out the missing checks, so that the busiest stand-in has as few as can be.

To pass over a busy member takes two more further back in the line, but those would only be idle.
"""

from collections import Counter
from collections.abc import Sequence, Set
from itertools import chain, count
from math import inf
from typing import NamedTuple

from swarmgrad.protocol.rules.parts.lines import Standard
from swarmgrad.protocol.types.run import PeerId


class Need(NamedTuple):
    """What would settle one gradient."""

    author: PeerId
    line: Sequence[PeerId]
    standard: Standard
    signed: Set[PeerId]
    asked: Set[PeerId]
    """Those who owe a result already."""
    reliable: Set[PeerId]
    """Those from whom one would come."""
    last_resort: Set[PeerId]
    """Whom to ask if those are too few."""
    contested: bool
    """Each attacker that is asked undoes one check. Without spares, that takes one call after another."""

    def recruits(self, load: Counter[PeerId], most: float) -> set[PeerId] | None:
        """None if the reliable with under `most` checks to make are too few."""

        def will_sign(peer: PeerId) -> bool:
            return peer in self.signed or (
                peer in self.reliable and (peer in self.asked or load[peer] < most)
            )

        line, engaged = self.line, self.signed | self.asked
        if self.standard.is_certain:
            line = sorted(line, key=lambda peer: (peer not in engaged, load[peer]))
        front = set(self.standard.front(line, will_sign))
        return front.difference(self.signed, self.asked) if self.standard.is_met(line, front) else None


def share_out(needs: Sequence[Need], limit: float) -> dict[PeerId, set[PeerId]]:
    """By author, those who are to check it. Nobody is given work beyond `limit` checks."""
    for most in count(1):
        shares = {need.author: set(need.asked) for need in needs}
        load = Counter(chain(*shares.values()))
        for need in needs:
            recruits = need.recruits(load, inf)
            if recruits is None or most > limit:
                recruits = {
                    p for p in (need.last_resort if recruits is None else recruits) if load[p] < limit
                }
            elif (recruits := need.recruits(load, most)) is None:
                break
            shares[need.author] |= recruits
            load.update(recruits)
        else:
            break
    for need in needs:
        if need.contested and most <= limit:
            ample = need.standard._replace(lead=min(need.standard.lead * 4 // 3 + 1, need.standard.certain))
            spares = need._replace(standard=ample, asked=shares[need.author]).recruits(load, most) or set()
            shares[need.author] |= spares
            load.update(spares)
    return shares
