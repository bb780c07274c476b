"""How a try opens: the crews are cut from the ring, and each gets a job."""

from msgspec import UNSET
from msgspec.structs import replace

from swarmgrad.numeric.pieces import Shape
from swarmgrad.protocol.rules import calls, extras, filling, first_seed, queue, steps, width
from swarmgrad.protocol.rules.crews import spares, within_pace
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.ring import Crew, Ring
from swarmgrad.protocol.rules.state import State, Try, Work
from swarmgrad.protocol.types.jobs import UpdateJob
from swarmgrad.protocol.types.run import PeerId

MEMBERS_PER_MISS, MOST_SPARES = 40, 3
"""At revision 1, crews get a spare member for each fortieth of the ring that has a miss."""


def new_try(draft: Draft, free: dict[PeerId, int], least: int, wanted: Ring | None) -> Try | None:
    """The next try, which calls for any `wanted` ring. None if there is no crew or the batches must wait."""
    training, ring = draft.state.training, draft.state.rings.ring
    if ring is None:
        return None
    # Each setback doubles what a crew can lose, until the whole ring is one crew.
    slack = (
        _slack_at_revision_1(draft, ring) if draft.state.revision < 2 else spares(draft, ring, free, least)
    )
    slack += 2 ** min(training.setbacks, len(ring.members).bit_length()) - 1
    working, disputes = within_pace(ring, free), _disputes(draft.state)
    # Whoever has lost a dispute sits out this try, or liars would spoil each other's trials.
    suspects = frozenset[PeerId]().union(*(work.missed for work in disputes))
    doubted = extras.choose(draft.state, ring, working.keys() - suspects)
    if not (crews := ring.cut(working.keys() - suspects - doubted, least, slack)):
        crews, doubted = ring.cut(working, least, slack), frozenset()
    if not crews:
        return None
    # A call's seed is dearer for each member of its crew that does not sign.
    doubted = frozenset() if wanted else doubted
    crews = extras.seat(ring, width.limit(draft, ring, crews, least), doubted)
    trials = [
        Work(work.job, work.name, crew, is_trial=True)
        for work, crew in zip(disputes, crews[::-1], strict=False)
    ]
    busy = {trial.crew for trial in trials}
    deal = first_seed.trials if first_seed.is_worth_a_try(draft, crews, wanted) else _new_works
    works = deal(draft, [crew for crew in crews if crew not in busy])
    if not (works or trials):
        return None
    return Try(
        number=training.tries + 1,
        ring=_with_gaps(draft.state, ring),
        least=least,
        pace_ms=min(max(working.values()), ring.longest_ms),
        crews=tuple(crews),
        columns=min(len(crews), Shape.of(draft.run.calibration.floats, 1).pieces),
        width=training.width.crews if training.width else UNSET,
        extras=doubted or UNSET,
        works=works + trials,
        misses=UNSET if draft.state.revision < 2 else {},
    )


def _with_gaps(state: State, ring: Ring) -> Ring:
    """The keys of members who are off the roll may be in anybody's hands, so they must certify nothing."""
    gone = frozenset(ring.places.keys() & {*state.roll.former, *state.roll.banned})
    return replace(ring, gone=gone) if gone and state.revision >= 2 else ring


def _slack_at_revision_1(draft: Draft, ring: Ring) -> int:
    """If misses are common, one of many crews fails in every try. Larger ones cost less than that wait."""
    workload, size = draft.rules.workload, len(ring.members)
    crews = size // ring.need(0)
    if crews <= calls.FEW_CREWS or crews * workload.job_batches < 2 * workload.step_batches:
        return draft.rules.slack
    return max(
        draft.rules.slack, min(MOST_SPARES, MEMBERS_PER_MISS * len(draft.state.workers.scores) // size)
    )


def foresee(draft: Draft, tries: int) -> list[Work]:
    """The jobs of the next tries, if each makes a step and the crews stay. This spoils the draft."""
    training, works = draft.state.training, list[Work]()
    for _ in range(tries):
        training.step += 1
        works += _new_works(draft, list(training.current.crews) if training.current else [])
    return works


def _disputes(state: State) -> list[Work]:
    """The last try's jobs on whose root their crews could not agree. Another crew's root will settle each."""
    return [
        work
        for work in (state.training.previous.works if state.training.previous else ())
        if work.certified is None
        and not work.is_trial
        and work.job.edition == state.amendments.enacted
        and sum(claim.result.kind == "root" for claim in work.claims) > 1
    ]


def _new_works(draft: Draft, crews: list[Crew]) -> list[Work]:
    """The batches are dealt as evenly as possible. Crews take turns at the oldest, so none holds it up."""
    training, workload = draft.state.training, draft.rules.workload
    batches = queue.take(draft, min(workload.step_batches, len(crews) * filling.most_batches(draft)))
    lag, works = training.step * workload.step_batches - steps.progress(draft.run, training), []
    is_few = len(batches) < len(crews)
    turn = training.step % len(crews) if batches and (is_few or draft.state.revision >= 2) else 0
    hands = list(enumerate((crews[turn:] + crews[:turn])[: len(batches)]))
    # If every crew has a job, the jobs keep the crews' order.
    for first, crew in hands if is_few else hands[-turn:] + hands[:-turn]:
        job = UpdateJob(
            training.step, draft.state.amendments.enacted, tuple(batches[first :: len(crews)]), lag
        )
        works.append(Work(job, job.name(draft.domain.run_id), crew, is_trial=False))
    return works
