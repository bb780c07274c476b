"""Which links I keep, and what to tell the volunteer when too few of them work."""

from swarmgrad.protocol.context import NOBODY, Context
from swarmgrad.protocol.data.loader import Loader
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.effects import Connect, Disconnect
from swarmgrad.protocol.grid_routes import routes_of
from swarmgrad.protocol.net.addresses import Addresses
from swarmgrad.protocol.net.punching import Puncher
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.net.routing import stand_ins
from swarmgrad.protocol.rules.membership.membership import cause_of_wait
from swarmgrad.protocol.rules.membership.shortage import cause_of_shortage
from swarmgrad.protocol.rules.parts.grid import Grid, Layout, quorum
from swarmgrad.protocol.rules.state import clock
from swarmgrad.protocol.sync.recovery import cause_in_lost_disks
from swarmgrad.protocol.sync.status_poll import STUCK_SECONDS, StatusPoll
from swarmgrad.protocol.types.run import PeerId, name_peers

GUEST_LINKS = 12
"""The members that I dial while I have no seat."""
CALLERS = 3
"""The voters that keep dialling an absent organizer."""
RETURN_BLOCKS = 12
"""For so long after its presence, a member counts as having just come back."""
CENSUS_VOTERS = 100
"""Up to so many, I poll every voter once one has given notice. Those polls grow with their square."""
REJECTS_PER_BEAT = 200
"""The invalid messages between two heartbeats at which I drop a link."""
PAUSE_SECONDS = 2
"""Without progress, I report a known cause after this long."""


class Neighbourhood:
    def __init__(self, ctx: Context, court: Court, loader: Loader, puncher: Puncher) -> None:
        self._ctx, self._court, self._loader, self.puncher = ctx, court, loader, puncher
        self.addresses = Addresses(ctx)
        self.stalled = False
        """The ledger has stood still for unusually long."""
        self.blocked = False
        """Too few voters answer for me to take part in any block."""
        self.unanswered: set[PeerId] = set()
        """The voters that have failed to answer my polls."""
        self.seated: set[PeerId] = set()
        """My neighbours in the current grid, apart from those that only punching can link."""
        self._request = Connect(frozenset(), [], searching=False)
        self._hosts: set[PeerId] = set()
        self._progress = (-1, 0.0)
        self._paused = ""
        self._cut_off = False
        """Too few of my own neighbours are linked."""
        self._rejects = Quota(REJECTS_PER_BEAT)
        self.ignored: set[PeerId] = set()
        """Peers that have made me check a forgery since the last heartbeat."""
        self.forged_kinds: set[tuple[PeerId, type]] = set()
        """The signers and kinds of the statements that held those forgeries."""

    @property
    def wanted(self) -> frozenset[PeerId]:
        return self._request.peers

    def _neighbours(self, layout: Layout, grid: Grid) -> tuple[set[PeerId], set[PeerId]]:
        """Those that one of us can dial, and those to which I try to punch a link."""
        me, view = self._ctx.me, self._ctx.view
        if me not in grid.place:
            return set(), set()
        routes = routes_of(view, layout)
        hidden = frozenset() if me in view.dialable else grid.neighbours(me) - view.dialable
        return {*routes.links(me), *grid.neighbours(me) - hidden}, routes.partners(me) | hidden

    def update(self) -> None:
        ctx, view = self._ctx, self._ctx.view
        self.seated, partners = self._neighbours(view.state.membership.layout, view.grid)
        wanted = self.seated | self._court.exhibits.links() | self._loader.links()
        if not view.meshed:
            wanted |= view.dues.partners(ctx.me) | view.later_dues.partners(ctx.me)
        if coming := view.state.membership.next_layout:
            dialled, punched = self._neighbours(coming, view.grid_for(coming))
            wanted, partners = wanted | dialled, partners | punched
        wanted |= partners | self.puncher.want(partners - view.state.membership.away, stalled=self.stalled)
        if view.awaits_seat(ctx.me):
            wanted |= routes_of(view).links(ctx.me)
        former = view.state.membership.away - view.state.membership.away_since.keys()
        wanted |= stand_ins(ctx, routes_of(view)) - former
        if not self._in_place():
            # My ledger may be old, so its neighbours may be gone. A few random members make up for that.
            self._hosts -= ctx.down
            others = [
                p for p in sorted(view.grid.voters - self._hosts) if view.state.membership.members[p].address
            ]
            self._hosts.update(ctx.random.sample(others, min(len(others), GUEST_LINKS - len(self._hosts))))
            wanted |= self._hosts
            if not view.grid.voters & ctx.links:
                # Those whom it lists as asleep may be the voters by now.
                asleep = sorted(view.dialable - view.grid.voters - former)
                wanted.update(asleep[: GUEST_LINKS - len(self._hosts)])
        if view.state.membership.away and ctx.me in sorted(view.grid.voters)[:CALLERS]:
            # Having no invitation, an organizer that has lost its ledger knows nobody to call.
            absent = view.dialable.intersection(view.state.membership.away_since)
            wanted |= {peer for peer in absent if view.state.membership.members[peer].key == view.run.inviter}
        if view.dialable <= view.state.membership.away | view.state.membership.banned | ctx.down:
            # One that has expired has nobody to call either.
            expired = view.dialable & former - view.state.membership.banned
            wanted.update(sorted(expired, key=view.state.membership.seen.__getitem__)[-GUEST_LINKS:])
        wanted -= {ctx.me, *view.state.membership.banned}
        self.addresses.sweep()
        members = [self.addresses.member(peer) for peer in sorted(wanted)]
        # The only member that can be dialled may be a contact that has expired.
        unreachable = view.dialable.isdisjoint({ctx.me, *ctx.links})
        request = Connect(
            frozenset(wanted), members, unreachable or not self._in_place(), self._returned(wanted)
        )
        if request != self._request:
            ctx.down &= wanted
            self._request = request
            ctx.effects.append(request)

    def _returned(self, peers: set[PeerId]) -> frozenset[bytes]:
        state, unlinked = self._ctx.view.state, peers & self._ctx.view.dialable - self._ctx.links
        roll, oldest = state.membership, max(state.height - RETURN_BLOCKS, 0)
        return frozenset(
            roll.members[peer].key for peer in unlinked - roll.away if roll.announced.get(peer, 0) > oldest
        )

    def _in_place(self) -> bool:
        return self._ctx.seated and not (self._paused or self._cut_off)

    def lost(self, peer: PeerId) -> None:
        ctx = self._ctx
        ctx.links.discard(peer)
        ctx.heard.pop(peer, None)
        ctx.linked.pop(peer, None)
        if peer in self.wanted:
            ctx.down.add(peer)

    def rejected(self, peer: PeerId, reason: str) -> None:
        if self._rejects.spend(peer) and self._rejects.is_spent(peer):
            self._ctx.effects.append(Disconnect(peer, reason))

    def _cause_at_relays(self, unsaved: set[PeerId]) -> str:
        """Members that cannot punch depend on the dialable for tiles and broadcasts."""
        ctx, view = self._ctx, self._ctx.view
        relays = view.willing & view.grid.voters
        if not relays or not relays <= unsaved or relays == view.grid.voters:
            return ""
        if ctx.me in relays:
            return "I cannot save blocks, and the members behind NAT need me. Make room on my disk"
        return (
            f"no voter that others can link to has saved the last block: {name_peers(relays)}. "
            "Its disk is most likely full, so ask its owner to make room"
        )

    def _cause_without_seat(self, still: float, status_poll: StatusPoll) -> str:
        """Without a seat I poll nobody, so I know only that the members around me have no later block."""
        ctx, view = self._ctx, self._ctx.view
        if (
            ctx.seated
            or ctx.me == NOBODY
            or not view.run.start < view.state.training.step < ctx.last_step
            or view.state.amendments.paused_at
        ):
            return ""
        told = [said for peer, said in status_poll.latest.items() if peer in ctx.links]
        if not told or any(said.height > view.height for said in told) or not status_poll.is_overdue(still):
            return ""
        reason = "the voters have made no block for unusually long"
        unlinked = view.grid.voters - ctx.links
        return f"{reason}; I have no link to {name_peers(unlinked)}" if unlinked else reason

    def watch(self, complaint: str, status_poll: StatusPoll, *, counting: bool) -> None:
        """Call on each heartbeat, with any other reason why I cannot go on.

        `counting` has the voters polled although nothing is stuck, and even those whose links are open.
        """
        ctx = self._ctx
        ctx.detector.forget_strangers(ctx.links)
        self._rejects.refill()
        self.ignored.clear()
        self.forged_kinds.clear()
        if self._progress[0] != ctx.view.height:
            self._progress = ctx.view.height, ctx.now
        still = ctx.now - self._progress[1]
        self.stalled = still > 1 + 1.5 * ctx.block_seconds
        voters, needed = ctx.view.grid.voters - {ctx.me}, ctx.view.quorum
        near = self.seated & voters
        cut_off = still > PAUSE_SECONDS and len(near & ctx.links) + 1 < quorum(len(near) + 1)
        # Behind NAT or on a large grid I have links to few of the voters, so I ask after the others.
        # Their answers may be lost to load or to hostile relays, which a certificate is not.
        quiet = min(still, ctx.now - ctx.certified_at)
        overdue = quiet > max(STUCK_SECONDS, 1 + 1.5 * max(ctx.block_seconds, clock.pace(ctx.view.state)))
        stuck = ctx.seated and (overdue or (cut_off and quiet > PAUSE_SECONDS))
        sought, counting = set(voters - near - ctx.links), counting and ctx.seated
        # The silent hold up a handover like the dead, and voters that count differently call for none.
        thorough = counting and still > PAUSE_SECONDS and len(voters) <= CENSUS_VOTERS
        sought |= voters & ctx.links if thorough else set()
        # No block may end a poll of them, or they would never be found out.
        sought |= voters & ctx.links & status_poll.awaited if counting else set()
        self.unanswered = status_poll.look_for(sought if stuck or counting else set(), thorough)
        missing = (near | self.unanswered) - ctx.links
        if not ctx.seated and (ctx.me != NOBODY or ctx.membership.applied_at):
            stuck, missing = still > PAUSE_SECONDS, ctx.down & voters
        paused = complaint if still > PAUSE_SECONDS else ""
        if stuck and (reached := len(ctx.view.grid.voters) - len(missing)) < needed:
            paused = (
                f"{reached} of my {len(ctx.view.grid.voters)} voters are reachable, and {needed} are needed"
            )
            paused += f"; missing: {name_peers(missing)}"
            hidden = missing - ctx.view.dialable and not {ctx.me, *ctx.links} & ctx.view.dialable
            if hidden and (relays := stand_ins(ctx, routes_of(ctx.view))):
                paused += f". Nobody who can be dialled is here to relay, such as {name_peers(relays)}"
        self.blocked = bool(paused)
        blank = status_poll.blank - missing if stuck and ctx.seated and not paused else set()
        if blank and len(ctx.view.grid.voters - missing - blank) < needed:
            paused = cause_in_lost_disks(ctx.view, blank, missing)
        if not paused and still > PAUSE_SECONDS:
            paused = self._cause_at_relays(status_poll.unsaved)
        paused = paused or cause_of_wait(ctx.view) or cause_of_shortage(ctx.view, ctx.down)
        paused = paused or self._cause_without_seat(still, status_poll)
        changed, self._cut_off = cut_off != self._cut_off, cut_off
        if paused != self._paused:
            self._paused, changed = paused, True
            absent = sorted(missing) if paused else []
            ctx.note("paused" if paused else "unpaused", reason=paused, links=len(ctx.links), missing=absent)
        if changed or self.stalled or not self._in_place():
            self.update()
