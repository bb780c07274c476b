"""Which links I keep, and what to tell the volunteer when too few of them work."""

from collections import Counter

from swarmgrad.protocol.context import Context
from swarmgrad.protocol.court import Court
from swarmgrad.protocol.effects import Connect, Disconnect
from swarmgrad.protocol.grid import Grid, quorum
from swarmgrad.protocol.run import PeerId

GUEST_LINKS = 12
REJECTS_PER_BEAT = 200


class Neighbourhood:
    def __init__(self, ctx: Context, court: Court) -> None:
        self._ctx, self._court = ctx, court
        self.seated: set[PeerId] = set()
        """My neighbours in the current grid."""
        self._request = Connect(frozenset(), [], searching=False)
        self._hosts: set[PeerId] = set()
        self._progress = (-1, 0.0)
        self._paused = ""
        self._rejects: Counter[PeerId] = Counter()

    def _neighbours(self, grid: Grid) -> set[PeerId]:
        ctx, members = self._ctx, self._ctx.view.state.members
        if ctx.me not in grid.place:
            return set()
        peers = (
            set(grid.place) if len(grid.place) <= ctx.view.run.rules.mesh_peers else grid.neighbours(ctx.me)
        )
        return {peer for peer in peers if members[peer].address or members[ctx.me].address} - {ctx.me}

    def update(self) -> None:
        ctx, view = self._ctx, self._ctx.view
        self.seated = self._neighbours(view.grid)
        wanted = self.seated | self._court.links()
        if view.state.next_layout:
            wanted |= self._neighbours(view.grid_for(view.state.next_layout))
        if not self._in_place():
            # My ledger may be old, so its neighbours may be gone. A few random members make up for that.
            self._hosts -= ctx.down
            others = [p for p in sorted(view.grid.voters - self._hosts) if view.state.members[p].address]
            self._hosts.update(ctx.random.sample(others, min(len(others), GUEST_LINKS - len(self._hosts))))
            wanted |= self._hosts
        wanted -= {ctx.me, *view.state.banned}
        members = [view.state.members[peer] for peer in sorted(wanted)]
        request = Connect(frozenset(wanted), members, not self._in_place())
        if request != self._request:
            ctx.down &= wanted
            self._request = request
            ctx.effects.append(request)

    def _in_place(self) -> bool:
        return self._ctx.seated and not self._paused

    def lost(self, peer: PeerId) -> None:
        ctx = self._ctx
        ctx.links.discard(peer)
        ctx.heard.pop(peer, None)
        if peer in self._request.peers:
            ctx.down.add(peer)
        if peer < 0:
            for duty in ("fetch", "sync"):
                ctx.strikes.pop((duty, peer), None)

    def rejected(self, peer: PeerId, reason: str) -> None:
        self._rejects[peer] += 1
        if self._rejects[peer] == REJECTS_PER_BEAT:
            self._ctx.effects.append(Disconnect(peer, reason))

    def watch(self) -> bool:
        """Call on each heartbeat. Says whether the ledger has stood still for unusually long."""
        ctx = self._ctx
        self._rejects.clear()
        if self._progress[0] != ctx.view.height:
            self._progress = ctx.view.height, ctx.now
        still = ctx.now - self._progress[1]
        voters = self.seated & ctx.view.grid.voters
        reached, needed = len(voters & ctx.links) + 1, quorum(len(voters) + 1)
        paused = ""
        if still > 2 and reached < needed:
            paused = f"{reached} of my {len(voters) + 1} voters are reachable, and {needed} are needed"
        if paused != self._paused:
            self._paused = paused
            ctx.note("paused" if paused else "unpaused", reason=paused)
        if not self._in_place():
            self.update()
        return still > 1 + 1.5 * ctx.step_seconds
