"""Which links this peer keeps, and what it tells its volunteer when the ledger stands still."""

from collections.abc import Callable

from swarmgrad.protocol.adapters import routes_of
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.effects import Connect
from swarmgrad.protocol.net.addresses import Addresses
from swarmgrad.protocol.net.punching import Puncher
from swarmgrad.protocol.net.routing import stand_ins
from swarmgrad.protocol.rules import course, stalls
from swarmgrad.protocol.rules.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.sync.status_poll import StatusPoll
from swarmgrad.protocol.types.net_messages import Whereabouts
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.run import PeerId, name_peers

HOSTS = 12
"""The members that I dial at random while I have no seat, or while my ledger may be old."""
STALL_SECONDS = 2 * MIN_TICK_SECONDS


class Links:
    def __init__(
        self,
        ctx: Context,
        puncher: Puncher,
        neighbours: Callable[[], frozenset[PeerId]],
        holders: Callable[[], set[PeerId]],
    ) -> None:
        """`neighbours` gives the members to which training needs links, and `holders` those with my data."""
        self._ctx, self._puncher, self._neighbours, self._holders = ctx, puncher, neighbours, holders
        self.addresses = Addresses(ctx)
        self._request = Connect(frozenset(), [], searching=False)
        self._hosts: set[PeerId] = set()
        self._reason = ""
        self._step = -1, 0.0
        """The last step, and when I saw it."""

    @property
    def wanted(self) -> frozenset[PeerId]:
        return self._request.peers

    @property
    def is_stalled(self) -> bool:
        ctx = self._ctx
        return ctx.now > ctx.committed_at + STALL_SECONDS and not course.is_complete(ctx.view.state)

    def update(self) -> None:
        ctx, view, routes = self._ctx, self._ctx.view, routes_of(self._ctx.view)
        wanted, partners = {*stand_ins(ctx, routes), *self._holders()}, set[PeerId]()
        if ctx.seated:
            neighbours = self._neighbours()
            hidden = frozenset() if ctx.me in view.dialable else neighbours - view.dialable
            partners = (routes.partners(ctx.me) | hidden) - view.membership.away
            wanted |= routes.links(ctx.me) | neighbours | partners
        wanted |= self._puncher.want(partners, stalled=self.is_stalled)
        is_searching = not ctx.seated or self.is_stalled or view.dialable.isdisjoint({ctx.me, *ctx.links})
        if is_searching:
            wanted |= self._choose_hosts()
        wanted -= {ctx.me, *view.membership.banned}
        self.addresses.sweep()
        members = [self.addresses.member(peer) for peer in sorted(wanted)]
        if (request := Connect(frozenset(wanted), members, is_searching)) != self._request:
            ctx.down &= wanted
            self._request = request
            ctx.effects.append(request)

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
        sought = set(view.voters - ctx.links - {ctx.me}) if self.is_stalled and ctx.seated else set()
        missing = poll.look_for(sought)
        reason = ""
        if self._step[0] != view.step or view.paused:
            self._step = view.step, ctx.now
        if (reached := len(view.voters) - len(missing)) < view.quorum:
            reason = (
                f"{reached} of the {len(view.voters)} voters are reachable, and {view.quorum} are needed; "
                f"missing: {name_peers(missing)}"
            )
        elif self.is_stalled and complaint:
            reason = complaint
        elif self.is_stalled:
            missing |= silent
            reason = "too few voters vote for a block" + (
                f"; missing: {name_peers(missing)}" if missing else ""
            )
        elif view.state.training.last_step and ctx.now > self._step[1] + STALL_SECONDS:
            cause = stalls.cause(view)
            reason, missing = cause.reason, set(cause.missing)
        if reason != self._reason:
            self._reason = reason
            ctx.note(
                "paused" if reason else "unpaused",
                reason=reason,
                links=len(ctx.links),
                missing=sorted(missing),
            )
        if self.is_stalled or not ctx.seated:
            self.update()
