"""Attacks by a leader on what its plan, block or certificate holds."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import islice
from typing import ClassVar, Literal

from msgspec import structs

from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, decode_block
from swarmgrad.protocol.types.commits import Certificate, Certified, Phase, Proposal, Vote
from swarmgrad.protocol.types.records import Signed, Statement
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.signing import NO_SUBJECT
from swarmgrad.protocol.types.statements import (
    FINGERPRINT_BYTES,
    EntryBatch,
    Input,
    Plan,
    Tile,
    TileList,
    read_as,
)

TRIES = 200


class Stripper(Attack):
    """As leader, sends its commit without the proof of audit, many times over and in each receiver's name."""

    punishable: ClassVar[bool] = False
    copies: int = 20

    def sends(self, send: Send) -> Iterable[Send]:
        commit = send.message
        if not isinstance(commit, Certified) or commit.phase is not Phase.PRECOMMIT or commit.audit is None:
            return [send]
        stripped = [Send([p], structs.replace(commit, audit=None, origin=p)) for p in send.to]
        return stripped * self.copies


class Dynasty(Attack):
    """As leader, leaves honest votes out of the parent's certificate until an ally would lead next.

    Allies that led for good could drop every accusation, and evict the peers whose votes they omit.
    """

    punishable: ClassVar[bool] = False

    def start(self) -> None:
        self._votes: defaultdict[int, dict[PeerId, Vote]] = defaultdict(dict)

    def _collect(self, signed: Signed, *, share: bool) -> None:
        vote = statement_in(signed)
        if isinstance(vote, Vote) and vote.phase is Phase.PRECOMMIT:
            self._votes[vote.height][signed.signer] = vote
            self._votes.pop(vote.height - 3, None)
            if share:
                self.send(sorted(self.allies), signed)

    def hears(self, received: Received) -> bool:
        allied = received.sender in self.allies
        if isinstance(received.message, Signed):
            self._collect(received.message, share=not allied)
        return allied or not isinstance(statement_in(received.message), EntryBatch)

    def statement(self, statement: Statement) -> Statement:
        if isinstance(statement, Vote):
            self._collect(self.sign_as_twin(statement), share=True)
        elif isinstance(statement, Proposal) and not statement.justification:
            for draft in islice(self._versions(decode_block(statement.block)), TRIES):
                block = ledger.sealed(self.ctx.view, draft)
                if ledger.extend(self.ctx.view, block).leader(0) in self.allies:
                    return structs.replace(statement, block=block)
        return statement

    def _versions(self, block: Block) -> Iterator[Block]:
        view, chance, parent = self.ctx.view, self.ctx.random, block.parent_certificate
        if parent is None:
            return
        least, voters = view.state.quorum, view.grid.voters
        victims = sorted(voters - self.allies)[: (len(voters) - least) // 2]
        signatures = {
            peer: vote.signature
            for peer, vote in sorted(self._votes[block.height - 1].items())
            if (vote.round, vote.subject) == (parent.round, block.parent) and peer not in victims
        }
        while len(signatures) >= least:
            signers = chance.sample(list(signatures), chance.randint(least, len(signatures)))
            signature = view.verifier.bls_combine([signatures[peer] for peer in signers]) or b""
            certificate = Certificate(parent.round, bitmap.pack(signers), signature)
            yield structs.replace(block, parent_certificate=certificate)


class Sprawl(Attack):
    """As leader, plans thousands of tiles that do not exist, for its followers to ask each other for."""

    punishable: ClassVar[bool] = False

    def statement(self, statement: Statement) -> Statement:
        if not isinstance(statement, Plan):
            return statement
        phantoms = tuple((row, row.to_bytes(FINGERPRINT_BYTES)) for row in range(1 << 12))
        plan = structs.replace(statement, columns=(phantoms,) * len(statement.columns))
        self.send(self.victims, self.sign_as_twin(plan))  # The honest code would not pass it on.
        return plan


class Bequest(Attack):
    """As leader, plans a tile that does not exist in one column, for the next leader to inherit."""

    punishable: ClassVar[bool] = False

    def plan(self, columns: tuple[TileList, ...]) -> tuple[TileList, ...]:
        spoiled = (self.ctx.view.grid.place[self.ctx.me][1] + 1) % len(columns)
        (row, _), *rest = columns[spoiled]
        return (*columns[:spoiled], ((row, bytes(FINGERPRINT_BYTES)), *rest), *columns[spoiled + 1 :])


class Misfit(Attack):
    """As leader, tells each owner that every slice is an input that it holds, which has another size."""

    punishable: ClassVar[bool] = False

    def start(self) -> None:
        self._held_by: dict[PeerId, bytes] = {}

    def hears(self, received: Received) -> bool:
        if isinstance(tile := statement_in(received.message), Tile):
            self._held_by[received.sender] = read_as(tile.inputs[0], Input).digest
        return True

    def sends(self, send: Send) -> Iterable[Send]:
        proposal = statement_in(send.message)
        if not isinstance(proposal, Proposal) or proposal.justification:
            return [send]
        return [
            replace(send, to=[peer], message=self._naming(proposal, self._held_by[peer]))
            if peer in self._held_by
            else replace(send, to=[peer])
            for peer in send.to
        ]

    def _naming(self, proposal: Proposal, name: bytes) -> Signed:
        block = decode_block(proposal.block)
        if work := block.work:
            slices = (
                structs.replace(s, outcome=structs.replace(s.outcome, digest=name)) for s in work.slices
            )
            block = structs.replace(block, work=structs.replace(work, slices=tuple(slices)))
        return self.sign_as_twin(structs.replace(proposal, block=ledger.sealed(self.ctx.view, block)))


class Hustle(Attack):
    """As leader, plans before the tiles are due and then resigns, so that the honest seem to have failed."""

    punishable: ClassVar[bool] = False
    at: Literal["start", "inputs", "tiles"] = "start"
    """When it does so. As the first "tiles" come it plans those, and before that some that do not exist."""

    def start(self) -> None:
        self._struck = 0
        self._first: dict[int, tuple[int, bytes]] = {}

    def on_height(self) -> None:
        self._first.clear()
        if self.at == "start":
            self._strike()

    def sends(self, send: Send) -> Iterable[Send]:
        if self.at == "inputs" and isinstance(statement_in(send.message), Input):
            self._strike()
        return [send]

    def hears(self, received: Received) -> bool:
        signed, tile, view = received.message, statement_in(received.message), self.ctx.view
        if isinstance(signed, Signed) and isinstance(tile, Tile) and tile.height == view.opened:
            self._first.setdefault(tile.column, (tile.row, signed.digest[:FINGERPRINT_BYTES]))
            if self._first.keys() >= set(view.grid.columns_of(self.ctx.me)):
                self._strike()
        return True

    def _strike(self) -> None:
        ctx, view = self.ctx, self.ctx.view
        if view.leader(0) != ctx.me or self._struck == view.height:
            return
        self._struck, phantom = view.height, (0, bytes(FINGERPRINT_BYTES))
        columns = tuple((self._first.get(column, phantom),) for column in range(view.grid.columns))
        self.send(self.victims, self.sign_as_twin(Plan(view.height, 0, columns)))
        leaving = view.height, 0, Phase.TIMEOUT, NO_SUBJECT
        vote = Vote(*leaving, ctx.options.identity.bls_sign(view.domain.vote(*leaving)))
        self.send_later(ctx.round_trip_seconds, Send(self.victims, ctx.sign(vote)))
