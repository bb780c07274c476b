"""Which of my shards others have shown that they hold. I delete no other, since it may be the last copy.

Only a source or a keeper that comes before me counts, so two peers never each rely on the other's copy.
"""

from collections.abc import Callable, Collection

from swarmgrad.crypto import merkle
from swarmgrad.protocol.core import Core, Scope
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.types.run import PeerId

SWEEPS = 6
"""Those who may hold a shard are asked so often, which leaves time to dial them."""
LOOK_SECONDS, LONGEST_SECONDS = 0.25, 120.0
"""The second bounds an inquiry, the pause after one that has failed, and the life of a keeper's answer."""


class Custody:
    def __init__(self, ctx: Core, fetcher: Fetcher, on_change: Callable[[], None]) -> None:
        """`on_change` is called when an inquiry has ended."""
        self._ctx, self._fetcher, self._on_change = ctx, fetcher, on_change
        self.shown: dict[bytes, Collection[PeerId]] = {}
        """For each such shard, who has sent it to me over a link that is still up."""
        self._relied_on: set[PeerId] = set()
        self.asked: list[PeerId] = []
        """Those who have yet to answer the inquiry under way."""
        self.busy = False
        self._pause = LOOK_SECONDS

    def present(self, peers: Collection[PeerId]) -> list[PeerId]:
        """One without a seat may be about to go, and so may one that keeps its seat after its notice."""
        view = self._ctx.view
        seated = (peer for peer in peers if peer in view.seated and peer in self._ctx.links)
        return [peer for peer in seated if peer not in view.membership.away]

    def review(self) -> None:
        """Call after each commit, and whenever a link has gone down. Its peer may return without its disk."""
        if gone := self._relied_on.difference(self.present(self._relied_on)):
            self._relied_on -= gone
            self.shown = {name: peers for name, peers in self.shown.items() if gone.isdisjoint(peers)}

    def note(self, name: bytes, givers: Collection[PeerId]) -> None:
        if givers and len(self.present(givers)) == len(givers):
            self.shown[name] = givers
            self._relied_on.update(givers)

    def inquire(self, name: bytes, sizes: range, keepers: list[PeerId], enough: int) -> None:
        """Fetch a shard that I hold from a source, or from `enough` of these keepers."""
        ctx, scope, givers = self._ctx, self._ctx.forever.child(), set[PeerId]()
        sources, part = self.present(ctx.view.run.rules.sources), merkle.part_named(name)
        self.asked, self.busy = [*sources, *(keepers if len(keepers) >= enough else ())], True
        witnesses = frozenset(self.asked)

        def lapse() -> None:
            self.shown.pop(name, None)

        def ask(_: object = None) -> None:
            givers.intersection_update(witnesses)  # Any member can send the shard unasked.
            self.asked = [peer for peer in self.asked if peer not in givers]
            if givers.isdisjoint(sources) and len(givers) < enough:
                self._fetcher.get(
                    name, sizes, scope, ask, self.asked, exclusive=True, givers=givers, ranked=True, part=part
                )
            else:
                self.note(name, givers)
                ctx.forever.after(LONGEST_SECONDS, lapse)
                self._pause = LOOK_SECONDS
                self._end(scope, 0)

        def give_up() -> None:
            self._pause = min(2 * self._pause, LONGEST_SECONDS)
            self._end(scope, self._pause)

        def look() -> None:
            give_up() if self._fetcher.sweeps(name) >= SWEEPS else scope.after(LOOK_SECONDS, look)

        scope.after(0, ask)
        scope.after(LOOK_SECONDS, look)
        scope.after(LONGEST_SECONDS, give_up)

    def _end(self, scope: Scope, pause: float) -> None:
        def go_on() -> None:
            self.busy = False
            self._on_change()

        scope.close()
        self.asked = []
        self._ctx.forever.after(pause, go_on)
