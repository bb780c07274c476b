"""Who judges a case, and when. Each juror costs the swarm a gradient, so as few sit as a verdict needs."""

from collections import Counter
from collections.abc import Mapping
from fractions import Fraction
from functools import cache

from msgspec.structs import replace

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules.parts.grid import hostile_odds, most_hostile, tolerated
from swarmgrad.protocol.rules.state.state import Case, State, Threshold
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.run import PeerId

JURY_SIZE, JURY_VOTES = 60, 36
"""The jurors on a panel, and the votes that a verdict needs."""
FIRST_JURORS, FIRST_VOTES = 32, 25
"""The first jurors of a panel sit before the rest. So many of them are as safe as the whole jury's votes."""
FALSE_VERDICT_ODDS = Fraction(1, 10**12)
"""The odds of a hostile verdict that a panel must meet while many members sleep."""
EXAMINERS, EXAMINER_VOTES = 3, 2
"""The peers that look at a waiting case, and the votes that move it up the queue."""
WIDENING_BLOCKS = 5
"""How long the first jurors have before the whole panel is called."""
VOTERS_PER_JUROR = 32
"""Cases that nothing supports call one juror a block for so many voters, which bounds a storm's cost."""
VOTERS_PER_TRIAL = 64
"""One jury sits at a time for so many voters, so that few have two cases in hand."""


@cache
def safe_votes(voters: int, faulty: int, drawn: int) -> int:
    """The fewest votes that the faulty will not have among the drawn, and at least over a third."""
    counts = range(max(2, drawn // 3 + 1), drawn + 1)
    return next((k for k in counts if hostile_odds(voters, drawn, k, faulty) < FALSE_VERDICT_ODDS), drawn + 1)


def _threshold(voters: int, faulty: int, panel: tuple[PeerId, ...]) -> Threshold:
    # A panel of all the voters needs no odds: over a third of them cannot be faulty.
    votes = max(2, voters // 3 + 1) if len(panel) == voters else JURY_VOTES
    first = FIRST_VOTES
    if _is_thinned(voters, faulty) or JURY_SIZE < len(panel) < voters:
        votes = safe_votes(voters, faulty, len(panel))
        first = max(first, safe_votes(voters, faulty, min(len(panel), FIRST_JURORS)))
    return Threshold(votes, first)


def _is_thinned(voters: int, faulty: int) -> bool:
    """So much of the roll is absent that the faulty may be more of the voters than of the roll."""
    return faulty > tolerated(most_hostile(voters))


def votes_needed(case: Case, panel: tuple[PeerId, ...]) -> int:
    return case.thresholds[case.panels.index(panel)].votes


def judges(case: Case) -> set[PeerId]:
    """Those whose ballots count."""
    return set().union(*case.panels) if case.panels else set(case.examiners)


def called(case: Case) -> tuple[PeerId, ...]:
    """Those who should set to work now."""
    return case.panels[-1][: case.sitting] if case.panels else case.examiners


def decides(case: Case, signers: set[PeerId]) -> bool:
    if not case.panels:
        return len(signers.intersection(case.examiners)) >= EXAMINER_VOTES
    panels = zip(case.panels, case.thresholds, strict=True)
    return any(_has_votes(signers, panel, needs) for panel, needs in panels)


def _has_votes(signers: set[PeerId], panel: tuple[PeerId, ...], needs: Threshold) -> bool:
    first = signers.intersection(panel[:FIRST_JURORS])
    return len(signers.intersection(panel)) >= needs.votes or len(first) >= needs.first_votes


def proven_jurors(case: Case, tags: Mapping[PeerId, bytes]) -> bytes:
    """A `Verdict.credited`. A tag is the true one if enough jurors for a verdict have given it."""
    for true, _ in Counter(filter(None, tags.values())).most_common(1):
        jurors = {juror for juror, tag in tags.items() if tag == true}
        if case.panels and decides(case, jurors):
            return bitmap.pack(jurors)
    return b""


def is_hung(state: State, case: Case) -> bool:
    """Those who were called first have had their time."""
    return len(case.panels) > 1 or (bool(case.panels) and case.waited >= WIDENING_BLOCKS)


def _is_new(state: State, case: Case) -> bool:
    return state.height < case.opened + WIDENING_BLOCKS


def _draw(state: State, case: Case, voters: list[PeerId], count: int, purpose: str) -> tuple[PeerId, ...]:
    # A leader knows its beacon early, so the seed holds nothing that its allies could try many values of.
    return tuple(draws.sample(voters, count, derive(purpose, state.beacon, case.accuser)))


def _examiners(state: State, case: Case, voters: list[PeerId]) -> tuple[PeerId, ...]:
    others = [peer for peer in voters if peer not in (case.accuser, *case.accused)]
    return _draw(state, case, others or voters, EXAMINERS, "examiners")


def with_new_panel(state: State, case: Case, voters: list[PeerId]) -> Case:
    faulty = tolerated(state.membership.layout.hostile)
    # Too few honest jurors may be awake for a small panel's votes, so a hung one doubles.
    doublings = len(case.panels) if _is_thinned(len(voters), faulty) else min(len(case.panels), 1)
    panel = _draw(state, case, voters, JURY_SIZE << doublings, "jury")
    needs = _threshold(len(voters), faulty, panel)
    # A small swarm's first jurors have the same share to spare as a large one's.
    first = needs.votes * FIRST_JURORS // FIRST_VOTES + 1
    first = min(first, FIRST_JURORS) if needs.first_votes == FIRST_VOTES else first
    sitting = len(panel) if case.panels else min(first, len(panel))
    panels, thresholds = (*case.panels, panel), (*case.thresholds, needs)
    return replace(case, panels=panels, thresholds=thresholds, sitting=sitting, age=0, examiners=())


def start_trials(state: State, voters: list[PeerId], *, idle: bool) -> None:
    """Cases wait in one queue: those that a line or examiners have upheld, and then by age."""
    trials = dict(state.trials.cases)
    sitting = [case for case in trials.values() if case.panels and not is_hung(state, case)]
    waiting = [key for key, case in trials.items() if not case.panels]
    allowance, seats = (max(1, len(voters) // each) for each in (VOTERS_PER_JUROR, VOTERS_PER_TRIAL))
    state.trials.juror_debt = max(0, state.trials.juror_debt - allowance)

    for key in sorted(waiting, key=lambda key: not trials[key].upheld):
        case = trials[key]
        affordable = case.upheld or idle or state.trials.juror_debt < allowance
        # A conviction closes the other cases against the same peer, so they wait for it.
        free = all(other.accused[0] != case.accused[0] for other in sitting)
        if free and affordable and len(sitting) < seats:
            case = state.trials.cases[key] = with_new_panel(state, case, voters)
            sitting.append(case)
            state.trials.juror_debt += case.sitting


def call_examiners(state: State, voters: list[PeerId]) -> None:
    """For each case that must wait, unless they have upheld the same charge against the same peer."""
    trials = dict(state.trials.cases)
    upheld = {case.matter for case in trials.values() if case.upheld}
    in_hand = {(c.matter, c.gross) for c in trials.values() if called(c) and _is_new(state, c)}
    for key, case in trials.items():
        # A like case holds this one back, but may be an ally's sham. So it must be new, and as grave.
        held = _is_new(state, case) and in_hand & {(case.matter, True), (case.matter, case.gross)}
        if case.matter in upheld:
            state.trials.cases[key] = replace(case, examiners=())
        elif not held and not called(case) and case.hearing is None:
            state.trials.cases[key] = replace(case, examiners=_examiners(state, case, voters))
            in_hand.add((case.matter, case.gross))
