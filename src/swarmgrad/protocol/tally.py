"""Turning BLS votes on one message into a certificate."""

from collections.abc import Callable, Iterable
from functools import reduce
from operator import or_
from typing import NamedTuple

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.net.routes import group_of
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.commits import Certificate
from swarmgrad.protocol.types.run import PeerId


class _Part(NamedTuple):
    """One vote or a sum of several. Its author answers for it."""

    author: PeerId
    bits: int
    """One for each of its voters. A liar may leave a sum for every group, and sets of them would be large."""
    signature: bytes


def _voters_in(parts: Iterable[_Part]) -> list[PeerId]:
    bits = reduce(or_, (part.bits for part in parts), 0)
    return bitmap.unpack(bits.to_bytes(bits.bit_length() // 8 + 1, "little"))


def _slot(author: PeerId, summed: frozenset[PeerId]) -> tuple[PeerId, int | None]:
    return author, next(map(group_of, summed), None)


class Tally:
    """Checks the sum of all the parts, and looks at single ones only when that fails."""

    def __init__(self, ctx: Core, message: bytes, round: int, enough: Callable[[set[PeerId]], bool]) -> None:
        self._ctx, self._message, self._round, self._enough = ctx, message, round, enough
        self._parts: dict[tuple[PeerId, int | None], _Part] = {}
        """Each author's own vote, and its largest sum for each group."""
        self.voters: set[PeerId] = set()
        """Those whom any part names."""
        self.certificate: Certificate | None = None

    def wants(self, author: PeerId, summed: frozenset[PeerId] = frozenset()) -> bool:
        """Whether the author's vote, or else its sum of these voters' votes, would be news."""
        known = self._parts.get(_slot(author, summed))
        news = known is None or len(summed) > known.bits.bit_count()
        return news and not self.certificate and not self._ctx.forgers.is_ignored(author, self._ctx.now)

    def add(
        self, author: PeerId, signature: bytes, summed: frozenset[PeerId] = frozenset()
    ) -> Certificate | None:
        """The certificate, if this part completes it. The caller has authenticated the author."""
        if not self.wants(author, summed):
            return None
        voters = summed or frozenset([author])
        ctx, part = self._ctx, _Part(author, sum(1 << voter for voter in voters), signature)
        # Parsing each signature as it comes keeps that work off the critical path of the last one.
        is_doubted = ctx.forgers.is_doubted(author, ctx.now)
        if not (self._combine([part]) if is_doubted else ctx.view.verifier.bls_combine([signature])):
            self._blame(author)
            return None
        self._parts[_slot(author, summed)] = part
        self.voters |= voters
        self.certificate = self._certify(self._enough)
        return self.certificate

    def total(self) -> Certificate | None:
        """The sum of the valid votes so far, however few."""
        return self._certify(bool)

    def _certify(self, enough: Callable[[set[PeerId]], bool]) -> Certificate | None:
        while enough(self.voters):
            parts, bits = list[_Part](), 0
            # A vote may count only once, so parts that overlap a larger one are left out.
            for part in sorted(self._parts.values(), key=lambda part: (-part.bits.bit_count(), part.author)):
                if not bits & part.bits:
                    parts.append(part)
                    bits |= part.bits
            if not enough(covered := set(_voters_in(parts))):
                break
            if combined := self._combine(parts):
                return Certificate(self._round, bitmap.pack(covered), combined)
            if not (forgers := {part.author for part in self._false_parts(parts)}):
                # The signatures cancel each other, so all are of liars. Any further one makes the sum valid.
                break
            for forger in sorted(forgers):
                self._blame(forger)
            self._parts = {key: part for key, part in self._parts.items() if part.author not in forgers}
            self.voters = set(_voters_in(self._parts.values()))
        return None

    def _combine(self, parts: list[_Part]) -> bytes | None:
        view, voters = self._ctx.view, _voters_in(parts)
        combined = view.verifier.bls_combine([part.signature for part in parts])
        return (
            combined if combined and view.certificates.verify_bls(voters, self._message, combined) else None
        )

    def _false_parts(self, parts: list[_Part]) -> list[_Part]:
        """Of a group whose sum is bad, parts that are bad by themselves."""
        if len(parts) == 1:
            return parts
        halves = parts[: len(parts) // 2], parts[len(parts) // 2 :]
        return [part for half in halves if not self._combine(half) for part in self._false_parts(half)]

    def _blame(self, author: PeerId) -> None:
        ctx = self._ctx
        if not ctx.forgers.is_doubted(author, ctx.now):
            ctx.note("false_signature", peer=author)
        ctx.forgers.add(author, ctx.now)
