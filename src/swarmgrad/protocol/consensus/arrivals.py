"""Who has had a quick block in this tick for coming back or getting ready, while no crew could be cut.

No checkpoint comes meanwhile, so such blocks are not pruned. A member gets one of each kind in a tick.
"""

from collections.abc import Collection

from swarmgrad.protocol.rules.events import Change
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.entries import Announcement
from swarmgrad.protocol.types.run import PeerId


class Arrivals:
    def __init__(self) -> None:
        self.readied: set[PeerId] = set()
        self._returned: set[PeerId] = set()
        self._ready: Collection[PeerId] = ()
        self._clock = -1

    def see(self, view: View) -> None:
        state = view.state
        if view.crews or state.clock != self._clock:
            self._clock, self.readied, self._returned = state.clock, set(), set()
        if not view.crews:
            self.readied |= state.workers.ready.keys() - self._ready
            changes = (event for event in view.events if isinstance(event, Change))
            self._returned |= {change.member for change in changes if change.kind == "returned"}
        self._ready = state.workers.ready

    def must_wait(self, view: View, entry: Announcement) -> bool:
        """Any block that took a second return would bring further ones, to hand the seat over."""
        if entry.member not in self._returned or entry.profile.attendance != "here":
            return False
        return view.state.roll.profiles[entry.member].attendance != "here"
