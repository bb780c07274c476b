"""Which links this peer keeps, and what it tells its volunteer when the ledger stands still."""

from collections.abc import Callable
from heapq import nsmallest

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.effects import Connect
from swarmgrad.protocol.lifecycle import Course, Standing
from swarmgrad.protocol.net.addresses import Addresses
from swarmgrad.protocol.net.punching import Puncher
from swarmgrad.protocol.net.routing import Router, stand_ins
from swarmgrad.protocol.rules import stalls
from swarmgrad.protocol.rules.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.sync.recovery import cause_in_lost_disks
from swarmgrad.protocol.sync.status_poll import StatusPoll
from swarmgrad.protocol.types.net_messages import Whereabouts
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.run import PeerId, name_peers

HOSTS = 12
"""The members that I dial at random while I have no seat, or while my ledger may be old."""
CALLERS = 3
"""The voters that keep dialling an absent organizer."""
STALL_SECONDS, PAUSE_SECONDS = 2 * MIN_TICK_SECONDS, 2


class Links:
    def __init__(
        self,
        ctx: Core,
        router: Router,
        puncher: Puncher,
        neighbours: Callable[[], frozenset[PeerId]],
        holders: Callable[[], set[PeerId]],
    ) -> None:
        """`neighbours` gives the members to which training needs links, and `holders` those with my data."""
        self._ctx, self._puncher, self._neighbours, self._holders = ctx, puncher, neighbours, holders
        self._router, self.addresses = router, Addresses(ctx)
        self._request = Connect(frozenset(), [], searching=False)
        self._hosts: set[PeerId] = set()
        self.lacks_quorum = False
        """Too few voters answer and may vote for any block."""
        self._reason, self._is_lost = "", False
        """Why the run is paused, and whether other links might end that."""
        self._step = -1, 0.0
        """The last step, and when I saw it."""

    @property
    def wanted(self) -> frozenset[PeerId]:
        return self._request.peers

    @property
    def is_stalled(self) -> bool:
        ctx = self._ctx
        return ctx.now > ctx.committed_at + STALL_SECONDS and not ctx.has_ended

    def update(self) -> None:
        ctx, view, routes = self._ctx, self._ctx.view, self._router.routes
        wanted, partners = {*stand_ins(ctx, routes), *self._holders()}, set[PeerId]()
        if ctx.seated:
            neighbours = self._neighbours()
            hidden = frozenset() if ctx.me in view.dialable else neighbours - view.dialable
            partners = (routes.partners(ctx.me) | hidden) - view.membership.away
            wanted |= routes.links(ctx.me) | neighbours | partners
        elif view.awaits_seat(ctx.me) and not routes.star:
            wanted |= routes.links(ctx.me)
        wanted |= self._puncher.want(partners, stalled=self.is_stalled)
        is_searching = not ctx.seated or self._is_lost or view.dialable.isdisjoint({ctx.me, *ctx.links})
        if is_searching:
            wanted |= self._choose_hosts()
        if ctx.me in nsmallest(CALLERS, view.voters):
            # An organizer that has lost its ledger has no invitation, and so knows nobody to call.
            absent = view.dialable & view.membership.away
            wanted |= {peer for peer in absent if view.state.roll.members[peer].key == view.run.inviter}
        wanted -= {ctx.me, *view.membership.banned}
        self.addresses.sweep()
        members = [self.addresses.member(peer) for peer in sorted(wanted)]
        request = Connect(frozenset(wanted), members, is_searching, self._returned(wanted))
        if request != self._request:
            ctx.down &= wanted
            self._request = request
            ctx.effects.append(request)

    def _returned(self, peers: set[PeerId]) -> frozenset[bytes]:
        """The keys of those who have lately announced themselves, and are not linked."""
        view, roll = self._ctx.view, self._ctx.view.state.roll
        unlinked, since = peers & view.dialable - self._ctx.links, view.state.ticks[-2:][0].height
        here = unlinked - view.membership.away
        return frozenset(roll.members[peer].key for peer in here if roll.announced[peer] > since)

    def on_whereabouts(self, sender: PeerId, signed: Signed, notice: Whereabouts) -> None:
        """It is passed on even if the ledger is not stalled, since the next block may need this link."""
        if self.addresses.hear(sender, signed, notice, stalled=True):
            self.update()

    def _choose_hosts(self) -> set[PeerId]:
        """Voters come first. Those whom my ledger lists as asleep may be the voters by now."""
        ctx, view = self._ctx, self._ctx.view
        self._hosts -= ctx.down
        others = sorted(view.dialable - self._hosts - view.membership.banned - {ctx.me})
        ctx.random.shuffle(others)
        others.sort(key=lambda peer: (peer in ctx.down, peer not in view.voters))
        self._hosts.update(others[: HOSTS - len(self._hosts)])
        return self._hosts

    def watch(self, complaint: str, poll: StatusPoll, silent: frozenset[PeerId]) -> None:
        """Call this on each heartbeat, with any other reason why I cannot go on, and who has not voted."""
        ctx, view = self._ctx, self._ctx.view
        if self.is_stalled:
            self._router.on_stall()
        # If I take no part yet, or have lost too many links, I need not wait for a tick to look for a cause.
        is_quiet = ctx.now > ctx.committed_at + PAUSE_SECONDS and not ctx.has_ended
        is_out = is_quiet and not (ctx.life.resumed and ctx.links)
        is_short = is_quiet and ctx.life.resumed and len(view.voters - ctx.down) < view.quorum
        seeks = ctx.seated and (self.is_stalled or is_short)
        sought = set(view.voters - ctx.links - {ctx.me}) if seeks else set()
        missing, reason = poll.look_for(sought), ""
        if self._step[0] != view.step or view.paused:
            self._step = view.step, ctx.now
        if self.is_stalled or is_out or is_short:
            missing |= ctx.down & view.voters & view.dialable if not sought else set()
            reason = self._cause(complaint, poll, missing)
        # A leaver gives up on this, so it must not follow from a short loss of links.
        self.lacks_quorum = (self.is_stalled or is_out) and len(self._able(poll) - missing) < view.quorum
        # After the last block no stall shows that the ledger's addresses are out of date.
        is_stranded = ctx.has_ended and ctx.life.course is Course.STAYING
        self._is_lost = bool(reason) or self.is_stalled or is_out or is_stranded
        if self.is_stalled and not reason:
            missing |= silent if ctx.seated else view.voters - ctx.links
            reason = "too few voters vote for a block" if ctx.seated else "the voters make no block"
            reason += f"; missing: {name_peers(missing)}" if missing else ""
        elif not reason and view.state.training.last_step and ctx.now > self._step[1] + STALL_SECONDS:
            cause = stalls.cause(view)
            reason, missing = cause.reason, set(cause.missing)
        if reason != self._reason:
            self._reason, absent = reason, sorted(missing) if reason else []
            ctx.note("paused" if reason else "unpaused", reason=reason, links=len(ctx.links), missing=absent)
        if self._is_lost or not ctx.seated:
            self.update()

    def _able(self, poll: StatusPoll) -> frozenset[PeerId]:
        """The voters whose disks are neither lost nor full, as far as I know."""
        ctx = self._ctx
        lost = poll.blank | {ctx.me} if ctx.life.standing is Standing.LOST else poll.blank
        return ctx.view.voters - lost - (poll.full if self.is_stalled else set())

    def _cause(self, complaint: str, poll: StatusPoll, missing: set[PeerId]) -> str:
        ctx, view = self._ctx, self._ctx.view
        if (reached := len(view.voters) - len(missing)) < view.quorum:
            reason = f"{reached} of my {len(view.voters)} voters are reachable, and {view.quorum} are needed"
            reason += f"; missing: {name_peers(missing)}"
            is_hidden = missing - view.dialable and view.dialable.isdisjoint({ctx.me, *ctx.links})
            if is_hidden and (relays := view.dialable - view.membership.banned):
                reason += f". Nobody who can be dialled is here to relay, such as {name_peers(relays)}"
            return reason
        if complaint or not self.is_stalled:
            return complaint
        if (blank := poll.blank - missing) and len(view.voters - missing - blank) < view.quorum:
            return cause_in_lost_disks(view, blank, missing)
        if unsaved := poll.full & view.voters - {ctx.me}:
            return (
                f"the last block has not been saved by {name_peers(unsaved)}. "
                "Its disk is most likely full, so ask its owner to make room"
            )
        return ""
