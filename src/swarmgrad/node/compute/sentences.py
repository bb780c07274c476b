"""The blocks behind a ban, which outlast the blocks around them."""

from collections.abc import Iterator
from itertools import chain
from typing import NamedTuple

from swarmgrad.node.compute.history import sound_blocks
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.rules.trials import cases
from swarmgrad.protocol.types.blocks import Block, Finding, Refuted, Verdict
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Accusation, read_as


class Sentence(NamedTuple):
    verdict: Verdict
    signed: Signed
    opened: int
    """The height of the block with that accusation."""

    @property
    def accusation(self) -> Accusation:
        return read_as(self.signed, Accusation)

    @property
    def reason(self) -> str:
        """Empty if it can ban nobody."""
        accusation = self.accusation
        return cases.grounds_for_ban(accusation.charge, self.verdict.finding, gross=accusation.gross)

    @property
    def statements(self) -> list[Signed]:
        """Those that were at stake, the culprits' first."""
        accusation = self.accusation
        if self.verdict.finding is Finding.INNOCENT:
            return [self.signed, accusation.statement]
        return [item for item in (accusation.statement, accusation.attestation) if item]

    @property
    def culprits(self) -> list[PeerId]:
        signers = [item.signer for item in self.statements]
        return signers[:1] if self.verdict.finding is Finding.INNOCENT else signers


def sentences(store: Store, block: Block) -> Iterator[Sentence]:
    """A block's verdicts that can ban, as far as their accusations are stored."""
    for entry in block.entries:
        if isinstance(entry, Verdict) and entry.final:
            found = _sentence(store, entry, block.height)
            if found and found.reason:
                yield found


def _sentence(store: Store, verdict: Verdict, last: int) -> Sentence | None:
    kept = (height for height in reversed(store.kept()) if height <= last)
    for height in chain(range(last, store.first() - 1, -1), kept):
        for entry in (entry for block in sound_blocks(store, height, height) for entry in block.entries):
            for made in entry.accusations if isinstance(entry, Refuted) else [entry]:
                if isinstance(made, Signed) and made.digest == verdict.case:
                    return Sentence(verdict, made, height)
    return None
