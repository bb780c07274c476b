"""How the shares of a crew add up to a certificate, across any number of tallies and blocks."""

from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import evidence
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.state import Claim, Try, Work
from swarmgrad.protocol.types.entries import Result, Tally
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import PeerId

LATE = Result("missing", b"\0")
"""The word of a member that is there, but slower than its job's helpers. It certifies nothing."""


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


def is_delivered(attempt: Try, work: Work) -> bool:
    """Whether the crew's own shares certify its job, with no need of a helper."""
    return attempt.ring.is_enough(signers_of(work, work.certified).intersection(work.crew), attempt.least)


def owing(attempt: Try, work: Work) -> frozenset[PeerId]:
    """Those who must be heard about a certified job: its extras, or its whole crew if it needed helpers."""
    crew = frozenset(work.crew)
    return crew.intersection(attempt.extras or ()) if is_delivered(attempt, work) else crew


def _work_that_gains(attempt: Try, tally: Tally, signers: frozenset[PeerId]) -> int | None:
    """A member may join any result that its crew has signed, but can bring in only its first one itself.

    Helpers count only in the tally that completes a certificate, so they cannot grow the state at will. They
    count only for a root, or liars could certify the passing trouble of one honest machine.
    """
    named = [at for at, work in enumerate(attempt.works) if work.name == tally.job]
    # After a failed try, a trial may repeat a job that another crew has been dealt again.
    at = max(named, key=lambda at: len(signers.intersection(attempt.works[at].crew)), default=None)
    if at is None:
        return None
    work = attempt.works[at]
    may_help = attempt.has_helpers and tally.result.kind == "root" and signers <= attempt.members
    if not (signers.issubset(work.crew) or may_help):
        return None
    known = signers_of(work, tally.result) or has_signed(work)
    is_news = not known.issuperset(signers.intersection(work.crew))
    return (
        at if is_news or (attempt.has_helpers and _certifies(attempt, work, tally.result, signers)) else None
    )


def _certifies(attempt: Try, work: Work, result: Result, signers: frozenset[PeerId]) -> bool:
    if work.certified or (attempt.has_helpers and result == LATE):
        return False
    return attempt.certifies(signers | signers_of(work, result))


def _add(draft: Draft, attempt: Try, at: int, result: Result, signers: frozenset[PeerId]) -> None:
    work = attempt.works[at]
    certifies = _certifies(attempt, work, result, signers)
    claim = Claim(
        result, (signers if certifies else signers.intersection(work.crew)) | signers_of(work, result)
    )
    claims = (*(other for other in work.claims if other.result != result), claim)
    attempt.works[at] = replace(work, claims=claims, certified=result if certifies else work.certified)
    if certifies and result.kind == "root":
        evidence.settle(draft, attempt, work.name, result.value)
