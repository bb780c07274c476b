"""How the shares of a crew add up to a certificate, across any number of tallies and blocks."""

from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import evidence
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.state import Claim, Try, Work
from swarmgrad.protocol.types.entries import Result, Tally
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import PeerId


def enter(draft: Draft, tally: Tally) -> None:
    """A tally must add a signer to a job of the present try, or else convict somebody."""
    state, result, number = draft.state, tally.result, tally.try_number
    attempt = next((each for each in evidence.open_tries(state) if each.number == number), None)
    if attempt is None:
        raise Invalid("a tally of a try that is over")
    signers = draft.signers_of(tally.signed)
    at = _work_that_gains(attempt, tally, signers) if attempt is state.training.current else None
    right = evidence.certified_root(state, tally.job)
    is_wrong = right is not None and result.kind == "root" and result.value != right
    convicts = is_wrong and any(evidence.is_news(state, signer, number) for signer in signers)
    require(at is not None or convicts, "a tally without news")
    message = draft.domain.share(number, tally.job, result)
    is_exhibit = evidence.could_ban(state, attempt, tally)
    if is_wrong or is_exhibit:
        # It may be all that a pruned ledger keeps of a ban's evidence, so it must be valid by itself.
        draft.check_bls(signers, message, tally.signed.signature)
    else:
        draft.check_shares([(tally.signed, message)])

    if is_exhibit:
        attempt.exhibits = (*(attempt.exhibits or ()), tally)
    if right is not None and is_wrong:
        evidence.convict(draft, signers, attempt, tally.job, result.value, right)
    if at is not None:
        _add(draft, attempt, at, result, signers)


def signers_of(work: Work, result: Result | None) -> frozenset[PeerId]:
    return next((claim.signers for claim in work.claims if claim.result == result), frozenset())


def has_signed(work: Work) -> frozenset[PeerId]:
    return frozenset[PeerId]().union(*(claim.signers for claim in work.claims))


def _work_that_gains(attempt: Try, tally: Tally, signers: frozenset[PeerId]) -> int | None:
    """A member may join any result that its crew has signed, but can bring in only its first one itself."""
    for at, work in enumerate(attempt.works):
        if work.name == tally.job and signers.issubset(work.crew):
            known = signers_of(work, tally.result) or has_signed(work)
            return None if signers <= known else at
    return None


def _add(draft: Draft, attempt: Try, at: int, result: Result, signers: frozenset[PeerId]) -> None:
    work = attempt.works[at]
    claim = Claim(result, signers | signers_of(work, result))
    claims = (*(other for other in work.claims if other.result != result), claim)
    certifies = work.certified is None and attempt.ring.is_enough(claim.signers, attempt.least)
    attempt.works[at] = replace(work, claims=claims, certified=result if certifies else work.certified)
    if certifies and result.kind == "root":
        evidence.settle(draft, attempt, work.name, result.value)
