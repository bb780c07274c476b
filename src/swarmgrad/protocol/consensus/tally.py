"""Turning BLS votes on one message into a certificate."""

from collections.abc import Callable

from swarmgrad.protocol.context import Context
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Certificate
from swarmgrad.protocol.types.run import PeerId


class Tally:
    """Checks the sum of the votes, and looks at single ones only when that fails."""

    def __init__(
        self, ctx: Context, message: bytes, round: int, enough: Callable[[set[PeerId]], bool]
    ) -> None:
        self._ctx, self._message, self._round, self._enough = ctx, message, round, enough
        self._signatures: dict[PeerId, bytes] = {}
        self.voters: set[PeerId] = set()
        self.certificate: Certificate | None = None

    def add(self, voter: PeerId, signature: bytes) -> Certificate | None:
        """The certificate, if this vote completes it. The caller has authenticated the voter."""
        if self.certificate or voter in self.voters or voter in self._ctx.forgers:
            return None
        # Parsing each signature as it comes keeps that work off the critical path of the last one.
        if self._ctx.view.verifier.bls_combine([signature]) is None:
            self._ctx.forgers.add(voter)
            return None
        self._signatures[voter] = signature
        self.voters.add(voter)
        while self._enough(self.voters):
            if combined := self._combine(sorted(self.voters)):
                self.certificate = Certificate(self._round, bitmap.pack(self.voters), combined)
                return self.certificate
            self._weed(sorted(self.voters))
        return None

    def _combine(self, voters: list[PeerId]) -> bytes | None:
        view = self._ctx.view
        combined = view.verifier.bls_combine([self._signatures[voter] for voter in voters])
        return (
            combined if combined and view.certificates.verify_bls(voters, self._message, combined) else None
        )

    def _weed(self, voters: list[PeerId]) -> None:
        """Drop at least one bad signature from a group whose sum is bad."""
        if len(voters) == 1:
            self.voters.remove(voters[0])
            self._ctx.forgers.add(voters[0])
            return
        halves = voters[: len(voters) // 2], voters[len(voters) // 2 :]
        for half in [half for half in halves if not self._combine(half)] or halves:
            self._weed(half)
