"""What this peer tells the ledger about itself, and the entries that it carries for peers without seats."""

from collections.abc import Callable
from dataclasses import replace
from math import inf

from swarmgrad.errors import Invalid
from swarmgrad.protocol.consensus.pool import room_for_requests
from swarmgrad.protocol.core import NOBODY, Core
from swarmgrad.protocol.effects import Issued
from swarmgrad.protocol.rules import amending, ledger
from swarmgrad.protocol.rules.state import Admission
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.entries import (
    MAX_WITHDRAWALS,
    Amendment,
    Announcement,
    InvitationNews,
    Invitations,
    Presence,
    Profile,
    Sum,
)
from swarmgrad.protocol.types.messages import Request, Submit
from swarmgrad.protocol.types.run import PeerId

CARRIERS = 3
KNOCK_SECONDS = 1.0
"""A peer without a seat repeats its entries so often."""
MAX_CARRIED = 64


def news_of(issued: Issued, known: Admission) -> InvitationNews | None:
    """What the ledger lacks of the organizer's own record."""
    numbers, void = dict(issued.numbers), max(issued.void_below - 1, known.void_below - 1, known.expired)
    # Each withdrawn key lowers the count of the unused, so none is listed that is void by its number.
    unlisted = issued.withdrawn - known.withdrawn - known.used
    withdrawn = sorted(key for key in unlisted if numbers.get(key, issued.count) > void)[:MAX_WITHDRAWALS]
    revoked = sorted(issued.revoked - known.withdrawn)[:MAX_WITHDRAWALS]
    if not (withdrawn or revoked or issued.count > known.issued or issued.void_below > known.void_below):
        return None
    return InvitationNews(issued.count, tuple(withdrawn), issued.void_below, tuple(revoked))


class Attendance:
    def __init__(self, ctx: Core, batch_ms: Callable[[], int]) -> None:
        """`batch_ms` gives the time that I state for a batch, or 0 if I cannot train."""
        self._ctx, self._batch_ms = ctx, batch_ms
        self._carried: dict[tuple[PeerId, type], Request] = {}
        self._knock_at = -inf
        self._amended_at = ctx.view.state.amendments.changed_at
        self.feasible = b""
        """The name of the pending amendment, once I have seen that any new data of it can be had."""

    @property
    def profile(self) -> Profile:
        """What I would have the ledger say of me."""
        ctx, own, options = self._ctx, self._ctx.membership, self._ctx.options
        state, wishes = ctx.view.state, own.wishes
        seconds = wishes.seconds and amending.is_pause_abandoned(ctx.view.run, state)
        is_away = own.leaving or (own.is_behind and not own.is_needed)
        return Profile(
            attendance="gone" if own.for_good else "away" if is_away else "here",
            batch_ms=0 if own.leaving or own.is_behind or self._shuns_work else self._batch_ms(),
            address=own.address,
            name=options.name,
            team=options.team,
            revision=options.revision,
            version=options.version,
            consent=wishes.agrees if wishes.agrees == self.feasible else b"",
            resume=state.amendments.paused_at if seconds else wishes.lifts,
            punches=own.offering,
            nonce=ctx.nonce if own.needs_entry or own.for_good else state.roll.profiles[ctx.me].nonce,
        )

    @property
    def _shuns_work(self) -> bool:
        """Whether an amendment that my owner has not accepted is in effect, or will be in the next try."""
        view, record = self._ctx.view, self._ctx.view.state.amendments
        pending, decided = record.pending, record.enacted
        if pending and pending.passed and pending.at is not None and pending.at <= view.step + 1:
            decided = record.proposed
        return self._ctx.membership.shuns(decided)

    def learn(self) -> None:
        """Call this after each block."""
        ctx = self._ctx
        if ctx.view.state.amendments.changed_at > self._amended_at:
            # A motion names only differences, so it would mean another thing now. My host may renew it.
            self._amended_at = ctx.view.state.amendments.changed_at
            ctx.membership.wishes = replace(ctx.membership.wishes, motion=None)
        if ctx.me != NOBODY and ctx.view.state.roll.profiles[ctx.me].nonce == ctx.nonce:
            ctx.membership.in_ledger, ctx.membership.needs_entry = True, False

    def entries(self) -> list[Request]:
        """My own, and those that I carry and the next block could still take."""
        return [*self._own(), *self._still_carried()]

    def _still_carried(self) -> list[Request]:
        self._carried = {key: entry for key, entry in self._carried.items() if not self._objection(entry)}
        return list(self._carried.values())

    def _own(self) -> list[Request]:
        ctx, view = self._ctx, self._ctx.view
        if ctx.me == NOBODY:
            own = ctx.membership
            # If a leader may still hold my application, only joining first lets me leave for good at once.
            is_pending = own.for_good and own.may_be_admitted
            wants_to_join = view.last_height and (is_pending or not own.leaving)
            application = wants_to_join and own.application(own.address, view.last_height)
            return [application] if application else []
        return [entry for entry in (self._announcement(), self.invitations(), self._amendment()) if entry]

    def _announcement(self) -> Announcement | None:
        """A member that has expired or has missed a job must announce itself again, even without news."""
        ctx, view, state, profile = self._ctx, self._ctx.view, self._ctx.view.state, self.profile
        has_lapsed = (profile.attendance == "here" and ctx.me in state.roll.former) or (
            profile.batch_ms and ctx.me not in state.workers.ready
        )
        if profile == state.roll.profiles[ctx.me] and not has_lapsed:
            return None
        if profile.attendance == "here" and not ctx.membership.needs_entry and self._waits_for_a_turn:
            return None
        signature = ctx.options.identity.sign(view.domain.announcement(ctx.me, view.last_height, profile))
        return Announcement(ctx.me, view.last_height, profile, signature)

    @property
    def _waits_for_a_turn(self) -> bool:
        """While more members have news than a block has room for, each sends its own only in some blocks.

        Otherwise every leader would still be reading their announcements when its round had run out.
        """
        me, view, room = self._ctx.me, self._ctx.view, room_for_requests(self._ctx.view)
        unready = view.seated - view.state.workers.ready.keys()
        turns = -(-len(unready if me in unready else view.seated) // room)
        lately = sum(height >= view.height - turns for height in view.state.roll.announced)
        return (me in unready or lately > room) and (view.height + me) % turns > 0

    def invitations(self) -> Invitations | None:
        ctx = self._ctx
        if (news := news_of(ctx.membership.issued, ctx.view.state.admission)) is None:
            return None
        return Invitations(news, ctx.options.identity.sign(ctx.view.domain.invitation_news(news)))

    def _amendment(self) -> Amendment | None:
        """Only the organizer has a motion. It is sent for as long as the ledger could take it."""
        ctx, view = self._ctx, self._ctx.view
        if (motion := ctx.membership.wishes.motion) is None:
            return None
        signature = ctx.options.identity.sign(view.domain.amendment(view.last_height, motion))
        return None if self._objection(entry := Amendment(view.last_height, motion, signature)) else entry

    def owes_presence(self, last: Commit | None) -> bool:
        """Whether the next block would show nothing that I have signed since the last tick."""
        ctx, state = self._ctx, self._ctx.view.state
        if ctx.me == NOBODY or (last and bitmap.contains(last.certificate.signers, ctx.me)):
            return False
        return state.roll.heard[ctx.me] < state.clock and (ctx.seated or not ctx.membership.leaving)

    def _objection(self, entry: Request) -> str:
        try:
            ledger.enter(self._ctx.view.draft(), entry)
        except Invalid as error:
            return str(error)
        return ""

    def carry(self, sender: PeerId, entry: Request) -> bool:
        """Returns whether it is news for the leader."""
        key = sender, type(entry)
        is_taken = (
            key not in self._carried and len(self._carried) < MAX_CARRIED and not self._objection(entry)
        )
        if is_taken:
            self._carried[key] = entry
        return is_taken

    def _note_request(self) -> None:
        """The log tells a later start about it. Once a tick will do, since applications age by ticks."""
        ctx, own = self._ctx, self._ctx.membership
        if own.asked_at < max(1, ctx.view.state.ticks[-1].height):
            ctx.note("asking", height=ctx.view.last_height)
        own.asked_at = ctx.view.last_height

    def knock(self) -> None:
        """While I have no route to the leader, I ask a few neighbours to carry my entries.

        A member without a seat may be the only one that can be dialled, so it passes entries on to voters.
        """
        ctx, view = self._ctx, self._ctx.view
        if ctx.now < self._knock_at or ctx.options.watching:
            return None
        self._knock_at, entries = ctx.now + KNOCK_SECONDS, self._own()
        if ctx.me == NOBODY and entries and (refusal := self._objection(entries[0])):
            return ctx.refused(refusal)
        if ctx.me == NOBODY and entries and not ctx.membership.leaving:
            self._note_request()
        if self.owes_presence(None):
            signature = ctx.options.identity.bls_sign(view.domain.heard(view.state.clock))
            entries.append(Presence(view.state.clock, Sum(bitmap.pack([ctx.me]), signature)))
        seated = sorted(ctx.links & view.seated)
        relays = sorted(ctx.links & view.dialable - view.seated - view.membership.banned)
        for entry in entries:
            ctx.send([*self._some(seated), *self._some(relays, CARRIERS - len(seated))], Submit(entry))
        for entry in self._still_carried():
            ctx.send(self._some(seated), Submit(entry))
        return None

    def _some(self, peers: list[PeerId], count: int = CARRIERS) -> list[PeerId]:
        return self._ctx.random.sample(peers, max(0, min(count, len(peers))))
