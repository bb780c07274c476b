"""Adding up the shares that members send me for one job."""

from collections import Counter

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.rules import standing
from swarmgrad.protocol.rules.state import Try
from swarmgrad.protocol.tally import Tally as Signatures
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.commits import Certificate
from swarmgrad.protocol.types.entries import Result, Shares, Tally
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.signing import Domain

RESULTS_PER_SIGNER = 2
"""An honest member may say that its data is missing, and then get a root after all."""
DISSENTS_PER_SIGNER = 4
"""The jobs of a plan for which one member may bring up a further result. Each costs a pairing."""


class ShareCollector:
    def __init__(
        self, ctx: Core, domain: Domain, attempt: Try, job: bytes, dissents: Quota | None = None
    ) -> None:
        """The collectors of one plan share their `dissents`."""
        self._dissents = Quota(DISSENTS_PER_SIGNER) if dissents is None else dissents
        self._ctx, self._domain, self._attempt, self.job = ctx, domain, attempt, job
        self._signatures: dict[Result, Signatures] = {}
        self._results_of: Counter[PeerId] = Counter()
        self._totals: dict[Result, Tally | None] = {}
        self._certified: set[Result] = set()

    def sign(self, result: Result) -> bytes:
        """Every share passes here, so that no other part's mistake can get this member banned."""
        ctx, attempt = self._ctx, self._attempt
        is_last_chance = 0 < standing.last_chance(ctx.view.state, ctx.me) <= attempt.number
        is_barred = ctx.me not in attempt.members or (
            is_last_chance and ctx.membership.waits_for_owner(ctx.view)
        )
        if is_barred and result.kind == "root":
            raise AssertionError("a root that could ban me was about to be signed")
        return ctx.options.identity.bls_sign(self._message(result))

    def add(self, signer: PeerId, result: Result, signature: bytes) -> Tally | None:
        """Returns the certificate, if this share completes one."""
        attempt = self._attempt
        if signer not in attempt.ring.places or self._results_of[signer] >= RESULTS_PER_SIGNER:
            return None
        known = self._signatures.get(result)
        signatures = known or Signatures(self._ctx, self._message(result), 0, lambda _: False)
        if not signatures.wants(signer):
            return None
        if self._signatures and not known and not self._dissents.spend(signer):
            return None
        self._results_of[signer] += 1
        self._signatures[result] = signatures
        self._totals.pop(result, None)
        signatures.add(signer, signature)
        if result in self._certified or not attempt.certifies(self.signers(result)):
            return None
        # Adding the shares up drops any false ones.
        if not ((total := self.total(result)) and attempt.certifies(total.signed.signers)):
            return None
        self._certified.add(result)
        return total

    def signers(self, result: Result) -> set[PeerId]:
        return self._signatures[result].voters if result in self._signatures else set()

    def total(self, result: Result) -> Tally | None:
        """The sum of the valid shares for a result, however few they are."""
        if result in self._signatures and result not in self._totals:
            self._totals[result] = self._tally(result, self._signatures[result].total())
        return self._totals.get(result)

    def other_roots(self, root: bytes) -> list[Tally]:
        """The sums for all roots but this one."""
        results = [result for result in self._signatures if result.kind == "root" and result.value != root]
        return [tally for tally in map(self.total, results) if tally]

    def _message(self, result: Result) -> bytes:
        return self._domain.share(self._attempt.number, self.job, result)

    def _tally(self, result: Result, summed: Certificate | None) -> Tally | None:
        if summed is None:
            return None
        shares = Shares(tuple(bitmap.unpack(summed.signers)), summed.signature)
        return Tally(self._attempt.number, self.job, result, shares)
