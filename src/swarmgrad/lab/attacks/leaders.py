"""Abuse of the leader's turn."""

from collections.abc import Iterable
from dataclasses import replace
from typing import Annotated, ClassVar

from msgspec import Meta, structs

from swarmgrad.lab.attacks.base import Attack, Unprovable, signed_in, statement_in
from swarmgrad.lab.attacks.crews import Withholder
from swarmgrad.protocol.consensus.pacemaker import patience, promptness
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.rules.state import Work
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Certified, Phase, Proposal, Vote
from swarmgrad.protocol.types.entries import Announcement, Entry, Tally, TimeUp
from swarmgrad.protocol.types.net_messages import Routed
from swarmgrad.protocol.types.sync_messages import Commits, Locked, Status


def _leader_phase(attack: Attack, send: Send) -> int | None:
    """0 for my proposal, 1 for my certificate of prevotes, and 2 for my certificate of precommits."""
    if isinstance(message := send.message, Certified) and message.origin == attack.ctx.me:
        return 2 if message.phase is Phase.PRECOMMIT else 1
    return 0 if isinstance(attack.own_statement(message), Proposal) else None


class Stall(Unprovable):
    """As leader, falls silent at a phase that changes with the height, after telling `share` of the peers."""

    share: Annotated[float, Meta(ge=0, lt=1)] = 0.3

    def sends(self, send: Send) -> Iterable[Send]:
        phase, last = _leader_phase(self, send), self.ctx.view.height % 3
        if phase is None or phase < last:
            return [send]
        told = self.share * len(self.ctx.view.state.roll.members) if phase == last else 0
        return [replace(send, to=[peer for peer in send.to if peer < told or peer in self.allies])]


class Dawdle(Unprovable):
    """As leader, holds back its proposal for nearly as long as its followers will wait."""

    share: Annotated[float, Meta(gt=0, le=100)] = 0.7
    """Of their patience."""

    def sends(self, send: Send) -> Iterable[Send]:
        if _leader_phase(self, send) != 0:
            return [send]
        self.send_later(self.share * patience(self.ctx.pace, 0), send)
        return []


class Dally(Unprovable):
    """Votes promptly, to keep its turns. As leader it proposes as late as it may, and adds up no votes."""

    share: Annotated[float, Meta(gt=0, le=100)] = 0.6
    """Of the time that voters allow for an urgent block."""

    def sends(self, send: Send) -> Iterable[Send]:
        if (phase := _leader_phase(self, send)) == 0:
            self.send_later(self.share * promptness(self.ctx.pace, 0), send)
        return [send] if phase is None else []

    def hears(self, received: Received) -> bool:
        message = received.message
        return isinstance(message, Routed) or not isinstance(statement_in(message), Vote)


class Tease(Unprovable):
    """Shows each certificate to one peer only, and helps nobody to catch up."""

    def sends(self, send: Send) -> Iterable[Send]:
        if isinstance(send.message, Certified):
            return [replace(send, to=[self.ctx.random.choice(send.to)])]
        if isinstance(send.message, Status):
            return [replace(send, message=structs.replace(send.message, proofs=()))]
        return [] if isinstance(send.message, Commits | Locked) else [send]


class TwoBlocks(Unprovable):
    """As leader, proposes two valid blocks. A third of the peers get each, and the rest get both."""

    def sends(self, send: Send) -> Iterable[Send]:
        view, proposal = self.ctx.view, self.own_statement(send.message)
        if not isinstance(proposal, Proposal) or proposal.height != view.height:
            return [send]
        block = decode_block(proposal.block)
        seconds = 0 if block.seconds or block.entries else MIN_TICK_SECONDS
        rival = ledger.build(view, proposal.round, block.parent_certificate, seconds, ())
        second = self.ctx.sign(Proposal(view.height, proposal.round, rival, None))
        return [
            replace(send, to=[peer for peer in send.to if peer % 3 != 0]),
            replace(send, to=[peer for peer in send.to if peer % 3 != 1], message=second),
        ]


class Censor(Withholder):
    """As leader, proposes at once to spin the leaders' order, and leaves out what the honest have sent."""

    hurries: ClassVar[bool] = True

    def block(self, entries: list[Entry]) -> list[Entry]:
        return list(filter(self._suits, entries))

    def _suits(self, entry: Entry) -> bool:
        match entry:
            case Announcement(member=member):
                return member in self.allies
            case Tally():
                return self.allies.issuperset(entry.signed.signers)
        return isinstance(entry, TimeUp)


class Purge(Censor):
    """Censors, and tries to cost honest members their seats and their crews.

    As leader it ignores the votes of as many as the quorum can spare. When an ally is due to lead it holds
    up its job, so that allies get to close the try and choose who has missed it.
    """

    hurries: ClassVar[bool] = False

    def hears(self, received: Received) -> bool:
        view, signed = self.ctx.view, signed_in(received.message)
        if not (signed and isinstance(statement_in(signed), Vote)):
            return True
        return signed.signer not in sorted(view.voters - self.allies)[: len(view.voters) - view.quorum]

    def signs_update(self, work: Work) -> bool:
        return bool(self.attempt and self.attempt.closing) or self.ctx.view.leader(0) not in self.allies
