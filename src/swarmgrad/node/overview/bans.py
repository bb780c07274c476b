"""Finds the evidence behind each ban. The ledger's state says only who is banned."""

from collections.abc import Iterator
from enum import IntEnum
from typing import Any

from msgspec import Struct
from msgspec.structs import asdict

from swarmgrad.node.compute.history import sound_blocks
from swarmgrad.node.compute.sentences import sentences
from swarmgrad.node.overview.report import Ban, Quote
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.trials import cases, evidence
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, Equivocation
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import read


def _plain(value: Any) -> Any:
    match value:
        case Signed():
            return value.digest.hex()
        case Struct():
            return {name: _plain(item) for name, item in asdict(value).items()}
        case tuple():
            return [_plain(item) for item in value]
        case bytes():
            # A proposal holds a whole block.
            return value.hex() if len(value) <= 96 else f"{len(value)} bytes"
        case IntEnum():
            return value.name.lower()
    return value


def quote(signed: Signed) -> Quote:
    statement = read(signed)
    kind = type(statement).__name__
    return Quote(kind, signed.signer, signed.digest.hex(), signed.signature.hex(), _plain(statement))


def _bans_in(store: Store, view: View, block: Block) -> Iterator[Ban]:
    """Each offence, whether or not it led to a ban."""
    for sentence in sentences(store, block):
        accusation, verdict = sentence.accusation, sentence.verdict
        for peer in sentence.culprits:
            ban = Ban(
                peer=peer,
                height=block.height,
                step=block.step,
                reason=sentence.reason,
                statements=[quote(item) for item in sentence.statements],
                case=verdict.case.hex(),
                charge=accusation.charge.name.lower(),
                accuser=sentence.signed.signer,
                exhibits=[digest.hex() for digest, _ in evidence.exhibits(view, accusation)],
                signers=list(bitmap.unpack(verdict.certificate.signers)),
            )
            yield ban
    for entry in block.entries:
        if isinstance(entry, Equivocation):
            ban = Ban(
                peer=entry.first.signer,
                height=block.height,
                step=block.step,
                reason=cases.EQUIVOCATION,
                statements=[quote(entry.first), quote(entry.second)],
            )
            yield ban


class BanFinder:
    """A peer that joined from a later state has no evidence of a ban."""

    def __init__(self) -> None:
        self.found: dict[int, Ban] = {}
        self._read: set[int] = set()

    def refresh(self, store: Store, view: View) -> None:
        banned_at = view.state.membership.banned_at
        for height in sorted(set(banned_at.values()) - self._read):
            for block in sound_blocks(store, height, height):
                for ban in _bans_in(store, view, block):
                    if banned_at.get(PeerId(ban.peer)) == height:
                        self.found.setdefault(ban.peer, ban)
                self._read.add(height)
