"""Members that attack agreement on blocks. Each runs the honest peer, and changes what that sends."""

import random
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace

from msgspec import structs

from swarmgrad.errors import Invalid
from swarmgrad.protocol import adapters
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.peer import Peer
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Certified, Proposal, Vote
from swarmgrad.protocol.types.messages import Submission
from swarmgrad.protocol.types.net_messages import Batch, Routed
from swarmgrad.protocol.types.records import Record, Signed, Statement, encode
from swarmgrad.protocol.types.sync_messages import Commits, Locked, Status


class Hostile(Peer):
    def handle(self, event: fx.Event, now: float) -> list[fx.Effect]:
        effects: list[fx.Effect] = []
        for effect in super().handle(event, now):
            effects += self.sends(effect) if isinstance(effect, fx.Send) else [effect]
        return effects

    def sends(self, send: fx.Send) -> Iterator[fx.Send]:
        """What to send in place of an honest message."""
        yield send

    def own_statement(self, message: Record) -> Statement | None:
        signed = message.signed if isinstance(message, Routed) else message
        is_own = isinstance(signed, Signed) and signed.signer == self.ctx.me
        return adapters.read_sent(signed) if isinstance(signed, Signed) and is_own else None

    def instead(self, send: fx.Send, statement: Statement) -> fx.Send:
        signed, message = self.ctx.sign(statement), send.message
        return replace(
            send, message=structs.replace(message, signed=signed) if isinstance(message, Routed) else signed
        )


class Lurker(Hostile):
    """It keeps its links and its seat, but neither proposes, votes nor relays."""

    def sends(self, send: fx.Send) -> Iterator[fx.Send]:
        is_of_agreement = isinstance(send.message, Signed | Routed | Batch | Certified)
        if not is_of_agreement or isinstance(self.own_statement(send.message), Submission):
            yield send


class Teaser(Hostile):
    """It shows each certificate to one peer only, and helps nobody to catch up."""

    def sends(self, send: fx.Send) -> Iterator[fx.Send]:
        if isinstance(send.message, Certified):
            yield replace(send, to=[self.ctx.random.choice(send.to)])
        elif isinstance(send.message, Status):
            yield replace(send, message=structs.replace(send.message, proofs=()))
        elif not isinstance(send.message, Commits | Locked):
            yield send


class Splitter(Hostile):
    """As leader it shows another valid block to some of the voters."""

    def sends(self, send: fx.Send) -> Iterator[fx.Send]:
        view, proposal = self.ctx.view, self.own_statement(send.message)
        if isinstance(proposal, Proposal) and proposal.height == view.height:
            block, cut = decode_block(proposal.block), self.ctx.random.randrange(len(send.to) + 1)
            seconds = 0 if block.seconds or block.entries else MIN_TICK_SECONDS
            other = ledger.build(view, proposal.round, block.parent_certificate, seconds, ())
            yield self.instead(
                replace(send, to=send.to[:cut]), Proposal(view.height, proposal.round, other, None)
            )
            send = replace(send, to=send.to[cut:])
        yield send


class Censor(Hostile):
    """As leader it leaves out every entry."""

    def reconsider(self) -> None:
        super().reconsider()
        if self._height:
            vars(self._height._leading.pool)["candidates"] = list


class Forger(Hostile):
    """Its votes, its shares and its certificates all have false signatures."""

    def sends(self, send: fx.Send) -> Iterator[fx.Send]:
        false, statement = (
            self.ctx.options.identity.bls_sign(b"something else"),
            self.own_statement(send.message),
        )
        if isinstance(statement, Vote):
            yield self.instead(send, structs.replace(statement, signature=false))
        elif isinstance(statement, Submission):
            shares = tuple((message, false) for message, _ in statement.shares)
            yield self.instead(send, structs.replace(statement, shares=shares))
        elif isinstance(certified := send.message, Certified):
            certificate = structs.replace(certified.certificate, signature=false)
            yield replace(send, message=structs.replace(certified, certificate=certificate))
        else:
            yield send


class Garbler(Hostile):
    """Before each message it sends a few with a changed byte, if those still decode."""

    def sends(self, send: fx.Send) -> Iterator[fx.Send]:
        ctx, message = self.ctx, send.message
        for _ in range(3):
            with suppress(Invalid):
                if isinstance(message, Signed) and message.signer == ctx.me:
                    garbled = structs.replace(message, body=_garbled(message.body, ctx.random))
                    yield self.instead(send, adapters.read_sent(garbled))
                else:
                    yield replace(
                        send, message=adapters.WIRE.decode_message(_garbled(encode(message), ctx.random))
                    )
        yield send


def _garbled(data: bytes, chance: random.Random) -> bytes:
    """Most fields lie near the start, and the rest of a message is mostly digests."""
    at = chance.randrange(min(len(data), chance.choice([24, 64, len(data)])))
    return data[:at] + bytes([chance.choice([0, 1, 2, 127, 255, data[at] ^ 1])]) + data[at + 1 :]


ATTACKS: tuple[type[Hostile], ...] = Lurker, Teaser, Splitter, Censor, Forger, Garbler
