"""Finds the evidence behind each ban. The ledger's state says only who is banned."""

from collections.abc import Iterator
from enum import IntEnum
from typing import Any

from msgspec import Struct
from msgspec.structs import asdict

from swarmgrad.errors import Invalid
from swarmgrad.node.compute.history import PAGE
from swarmgrad.node.overview.report import Ban, Quote
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.trials import cases, evidence
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import (
    Block,
    Equivocation,
    Finding,
    Signed,
    Verdict,
    decode_block,
    decode_commit,
)
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Accusation, read, read_as

_TAGS = [str(entry.__struct_config__.tag).encode() for entry in (Verdict, Equivocation)]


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


def _block(record: bytes) -> Block:
    return decode_block(decode_commit(record).block)


def _accusation(store: Store, verdict: Verdict, height: int) -> Signed:
    for earlier in range(height, 0, -1):
        for entry in _block(store.records(earlier, 1)[0]).entries:
            if isinstance(entry, Signed) and entry.digest == verdict.case:
                return entry
    raise Invalid(f"the verdict at height {height} has no accusation: run `swarmgrad verify`")


def _sentences(store: Store, view: View, block: Block, verdict: Verdict) -> Iterator[tuple[Ban, bool]]:
    signed = _accusation(store, verdict, block.height)
    accusation = read_as(signed, Accusation)
    reason = cases.grounds_for_ban(accusation.charge, verdict.finding, gross=accusation.gross)
    if not reason:
        return
    if verdict.finding is not Finding.INNOCENT:
        statements = [item for item in (accusation.statement, accusation.attestation) if item]
        culprits = [item.signer for item in statements]
    else:
        statements, culprits = [signed, accusation.statement], [signed.signer]
    for peer in culprits:
        ban = Ban(
            peer=peer,
            height=block.height,
            step=block.step,
            reason=reason,
            statements=[quote(item) for item in statements],
            case=verdict.case.hex(),
            charge=accusation.charge.name.lower(),
            accuser=signed.signer,
            exhibits=[digest.hex() for digest, _ in evidence.exhibits(view, accusation)],
            signers=list(bitmap.unpack(verdict.certificate.signers)),
        )
        yield ban, cases.proves_intent(view.run, accusation.charge, verdict.finding)


def _bans_in(store: Store, view: View, block: Block) -> Iterator[tuple[Ban, bool]]:
    """Each offence, and whether one is enough for a ban."""
    for entry in block.entries:
        if isinstance(entry, Verdict) and entry.final:
            yield from _sentences(store, view, block, entry)
        elif isinstance(entry, Equivocation):
            ban = Ban(
                peer=entry.first.signer,
                height=block.height,
                step=block.step,
                reason=cases.EQUIVOCATION,
                statements=[quote(entry.first), quote(entry.second)],
            )
            yield ban, True


class BanFinder:
    """Reads each record once at most, and none while every ban is explained."""

    def __init__(self) -> None:
        self.found: dict[int, Ban] = {}
        self._read = 0

    def refresh(self, store: Store, view: View) -> None:
        state = view.state
        unexplained = state.membership.banned - self.found.keys()
        while self._read < state.height and unexplained:
            records = store.records(self._read + 1, min(PAGE, state.height - self._read))
            for record in records:
                # An entry's tag is stored as text, and looking for it costs far less than decoding.
                if any(tag in record for tag in _TAGS):
                    for ban, at_once in _bans_in(store, view, _block(record)):
                        # An offence that bans only when it is repeated gives way to any later one.
                        if ban.peer in unexplained:
                            self.found[ban.peer] = ban
                            final = at_once and ban.height >= state.membership.banned_at.get(
                                PeerId(ban.peer), 0
                            )
                            unexplained -= {ban.peer} if final else set()
            self._read += len(records) or state.height
        self._read = state.height
