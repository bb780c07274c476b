"""Entries that I want in the ledger: my own presence or application, and what others hand me."""

from collections.abc import Callable
from functools import partial

from swarmgrad.errors import Invalid
from swarmgrad.protocol.context import NOBODY, Context
from swarmgrad.protocol.rules import ledger, membership
from swarmgrad.protocol.types.blocks import Entry, Signed, Verdict, encode
from swarmgrad.protocol.types.messages import Submit
from swarmgrad.protocol.types.statements import Accusation, Presence, read

MAX_WAITING = 6
MAX_CARRIED_BYTES = 32 << 10
"""A leader refuses a large docket whole, so a large entry would sink my own accusations and ballots."""
KNOCK_BLOCKS, KNOCK_SECONDS = 4, 0.4


class Petitions:
    def __init__(self, ctx: Context, on_change: Callable[[], None]) -> None:
        self._ctx, self._on_change = ctx, on_change
        self._waiting: list[Entry] = []
        self._refusal = ""
        self.leaving = False
        self._knocked = (0, 0.0)
        self._departed = False

    def _objection(self, entry: Entry) -> str:
        try:
            ledger.check_entry(self._ctx.view, entry)
        except Invalid as error:
            return str(error)
        return ""

    def submit(self, entry: Entry) -> None:
        """My room goes by a block's order of entries, so frequent announcers cannot keep anything out."""
        if isinstance(entry, Verdict) or entry in self._waiting or len(encode(entry)) > MAX_CARRIED_BYTES:
            return
        if isinstance(entry, Signed) and isinstance(read(entry), Accusation):
            return  # An accuser has a seat, and so a route of its own.
        ranked = sorted([*self._waiting, entry], key=partial(ledger.priority, self._ctx.view))[:MAX_WAITING]
        if entry in ranked and not self._objection(entry):
            # One that displaces another waits for my next docket, since a leader takes only so many.
            grew, self._waiting = len(ranked) > len(self._waiting), ranked
            if grew:
                self._on_change()

    def entries(self) -> list[Entry]:
        self._waiting = [entry for entry in self._waiting if not self._objection(entry)]
        return [*(entry for entry in self._own() if not self._objection(entry)), *self._waiting]

    def _own(self) -> list[Entry]:
        ctx, state = self._ctx, self._ctx.view.state
        if ctx.me == NOBODY:
            return [ctx.options.application] if ctx.options.application and not self.leaving else []
        unseen = state.height - state.seen[ctx.me] >= ctx.view.run.rules.absence_blocks // 2
        changed = (
            state.members[ctx.me].address != ctx.options.address or (ctx.me in state.away) != self.leaving
        )
        if (changed or (unseen and not self.leaving)) and ctx.me not in state.banned:
            return [ctx.sign(Presence(ctx.view.height, ctx.options.address, self.leaving))]
        return []

    def check_departure(self) -> None:
        """I am free to go once the others no longer count on my vote, or nobody can take my seat."""
        ctx, state = self._ctx, self._ctx.view.state
        if self.leaving and not self._departed:
            last = not (state.next_layout or state.roster) and not membership.seating_is_outdated(state)
            free = not ctx.seated and not membership.is_due_a_seat(state, ctx.me)
            if ctx.me == NOBODY or (ctx.me in state.away | state.banned and (last or free)):
                self._departed = True
                ctx.note("departed")

    def knock(self, *, ready: bool) -> None:
        """Without a seat I have no route to the leader, so I ask voters to carry my entry.

        A seat taken before I am `ready` to use it would count against the quorum.
        """
        ctx = self._ctx
        height, time = self._knocked
        if ctx.view.height < height + KNOCK_BLOCKS and ctx.now < time + KNOCK_SECONDS:
            return
        for entry in self._own():
            refusal = self._objection(entry)
            if refusal and refusal != self._refusal and ctx.me == NOBODY:
                ctx.note("refused", reason=refusal)
            self._refusal = refusal
            if ready and not refusal:
                self._knocked = ctx.view.height, ctx.now
                voters = sorted(ctx.links & ctx.view.grid.voters)
                ctx.send(ctx.random.sample(voters, min(3, len(voters))), Submit(entry))
