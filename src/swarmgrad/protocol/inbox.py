"""Hands each message to the part of the peer that it concerns, and marks down those who send bad ones."""

from collections.abc import Callable, Sequence

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.protocol.context import NOBODY, Context
from swarmgrad.protocol.effects import Probe
from swarmgrad.protocol.height import Height, StepMessage
from swarmgrad.protocol.net.early import Early
from swarmgrad.protocol.rules.view import Forged
from swarmgrad.protocol.services import Services
from swarmgrad.protocol.types import messages as wire
from swarmgrad.protocol.types.blocks import Commit, Phase, Signed, decode_block
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Certified, Presence, Proposal, Vote

AGREEING = Proposal, Vote, Certified, wire.Locked
"""Messages that a tentative height does not take, since my disk holds promises for one height only."""


class Inbox:
    def __init__(
        self,
        ctx: Context,
        services: Services,
        early: Early,
        *,
        height: Callable[[], Height | None],
        ahead: Callable[[], Height | None],
        commit: Callable[[Sequence[Commit]], bool],
        reconsider: Callable[[], None],
    ) -> None:
        """`commit` tries blocks that others have decided, and `reconsider` follows news of a neighbour."""
        self._ctx, self._services, self._early = ctx, services, early
        self._sync, self._neighbourhood = services.sync, services.neighbourhood
        self._ahead = ahead
        self.spare_copies = Early()
        """Of what a tentative height has been given, in case another takes its place."""
        self._height, self._commit, self._reconsider = height, commit, reconsider

    def receive(self, sender: PeerId, message: wire.Message, blob: Blob | None) -> None:
        # A signed statement may only have been relayed. Its costly checks come after that of its signature.
        signed = message.signed if isinstance(message, wire.Parcel) else message
        author, neighbourhood = signed.signer if isinstance(signed, Signed) else sender, self._neighbourhood
        if author in neighbourhood.ignored:
            return
        try:
            self._route(sender, message, blob)
        except Invalid as error:
            if isinstance(error, Forged) and author not in (NOBODY, self._ctx.me):
                neighbourhood.ignored.add(author)
            if author == self._ctx.me == sender:
                self._ctx.note("ignored", reason=str(error))
            elif author == sender:
                neighbourhood.rejected(sender, str(error))

    def _route(self, sender: PeerId, message: wire.Message, blob: Blob | None) -> None:
        ctx, height = self._ctx, self._height()
        ctx.heard[sender] = ctx.view.height
        match message:
            case Signed():
                self._on_signed(sender, message, blob)
            case _ if isinstance(message, StepMessage):
                if taker := self._taker(sender, message.height, message, message, blob):
                    taker.on_message(sender, message, blob)
            case wire.Routed():
                self._services.router.relay(sender, message)
            case wire.Parcel():
                self._on_parcel(sender, message, blob)
            case wire.Returned():
                self._services.courier.on_returned(sender, message)
            case wire.Meet():
                self._neighbourhood.puncher.on_meet(sender, message)
            case wire.Bounce() if height:
                height.on_bounce(sender, message.peer)
            case wire.Want() if not ctx.serves(sender) and message.digest != ctx.view.domain.run_id:
                ctx.send([sender], wire.Lack(message.digest))
            case wire.Want():
                self._services.server.want(sender, message.digest)
            case wire.Lack():
                self._services.fetcher.refused(sender, message.digest)
            case wire.Submit() if self._sync.may_reply(sender):
                self._services.petitions.submit(message.entry)
            case wire.Apply() if sender < 0 and self._sync.may_reply(sender):
                if self._services.doorman.on_application(sender, message.application):
                    self._neighbourhood.addresses.tell(sender)
            case wire.Refusal():
                self._services.doorman.on_refusal(sender, message)
            case wire.CallBack() if ctx.serves(sender) and self._sync.may_reply(sender):
                ctx.effects.append(Probe(sender, message.address))
            case wire.Status():
                self._on_status(sender, message)
            case wire.Commits() if message.start <= ctx.view.height:
                taking_part = height is not None
                if self._commit(message.commits[ctx.view.height - message.start :]):
                    self._sync.answered(sender)
                    self._services.doorman.on_welcome(sender)
                    if not taking_part and not self._sync.is_ahead(sender):
                        self._sync.say("follow", [sender])
                elif message.start + len(message.commits) > ctx.view.height:
                    self._neighbourhood.ignored.add(sender)

    def _on_parcel(self, relay: PeerId, parcel: wire.Parcel, blob: Blob | None) -> None:
        if message := self._services.courier.on_parcel(relay, parcel, blob):
            if blob:
                self._services.fetcher.arrived(parcel.signed.signer, blob)
            self.receive(parcel.signed.signer, message, blob)

    def _on_signed(self, sender: PeerId, signed: Signed, blob: Blob | None) -> None:
        ctx, height, statement = self._ctx, self._height(), wire.read_sent(signed)
        if isinstance(statement, wire.Poll):
            ctx.view.check_signed(signed)
            if ctx.me != NOBODY and self._sync.may_reply(sender, signed.signer):
                self._services.census.answer(sender, signed)
        elif isinstance(statement, wire.Standing):
            if statement.asker == ctx.nonce:
                ctx.view.check_signed(signed)
                self._learn(signed.signer, statement.status)
        elif isinstance(statement, Presence) and statement.leaving:
            self._services.departures.hear(signed, statement)
        elif isinstance(statement, Presence):
            neighbourhood = self._neighbourhood
            if neighbourhood.addresses.hear(
                sender, signed, statement, stalled=height is None or neighbourhood.stalled
            ):
                neighbourhood.update()
        elif taker := self._taker(sender, statement.height, signed, statement, blob):
            taker.on_statement(sender, signed, statement, blob)
        elif isinstance(statement, Proposal) and height and statement.height == height.stage.height + 1:
            height.on_successor(decode_block(statement.block))

    def _taker(
        self, sender: PeerId, number: int, message: wire.Message, content: object, blob: Blob | None
    ) -> Height | None:
        """The height that takes a message now. Otherwise I keep it if I will soon need it."""
        ctx, height, ahead = self._ctx, self._height(), self._ahead()
        if height and number == height.stage.height:
            return height
        agreeing, near = isinstance(content, AGREEING), sender in self._neighbourhood.wanted
        parent = message.parent if isinstance(message, Signed) else None
        taken = ahead and number == ahead.stage.height and not agreeing
        if taken and ahead and parent == ahead.stage.view.state.tip:
            return ahead
        if sender == ctx.me or number < ctx.view.height:
            return ahead if taken else None
        # A sender may be working ahead of its ledger, unless it votes or its signature says otherwise.
        proven = agreeing or (isinstance(message, Signed) and not parent)
        reached = number + (isinstance(content, Certified) and content.phase is Phase.COMMIT) - (not proven)
        # The commit follows my precommit closely, and a peer that is one ahead has merely had it first.
        if reached > ctx.view.height + (height is not None and height.agreement.precommitted):
            self._sync.notice(sender, reached, chosen=near)
        if number <= ctx.view.height + 1 and sender >= 0:
            store = self.spare_copies if taken else self._early
            store.keep(ctx.view, sender, number, message, blob, near=near)
        return ahead if taken else None

    def _on_status(self, sender: PeerId, status: wire.Status) -> None:
        mine, served = self._ctx.view.height, self._ctx.serves(sender)
        self._sync.hear(sender, status.height, chosen=sender in self._neighbourhood.wanted)
        if status.mode != "tell" and self._sync.may_reply(sender):
            if status.mode == "hello" or status.height > mine:
                self._sync.say("tell", [sender])
            if served and (status.mode == "follow" or (status.mode == "ask" and status.height < mine)):
                if status.height + 1 >= mine or self._services.server.allow_page(sender, status.height):
                    self._sync.send_commits(sender, status.height)
            elif served and status.height == mine and (height := self._height()):
                height.repair(sender, status)
        self._learn(sender, status)

    def _learn(self, peer: PeerId, status: wire.Status) -> None:
        """A status counts only after its locks, since a fence relies on my having adopted them."""
        if (height := self._height()) and status.height == self._ctx.view.height:
            for proof in status.proofs:
                height.agreement.on_certified(proof)
        self._services.recovery.hear(peer, status)
        self._reconsider()
