"""When the cases of a ledger of format 4 or 5 came to trial, and so when they expired."""

from fractions import Fraction
from functools import cache

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.node.formats.format4.grid import most_hostile, odds, tolerated
from swarmgrad.node.formats.format4.state import Case, State

JURY_SIZE, JURY_VOTES, FIRST_JURORS, FIRST_VOTES, WIDENING_BLOCKS = 60, 36, 32, 25, 5


@cache
def _safe_votes(voters: int, faulty: int, drawn: int) -> int:
    counts = range(max(2, drawn // 3 + 1), drawn + 1)
    return next((k for k in counts if odds(voters, drawn, k, faulty) < Fraction(1, 10**12)), drawn + 1)


def _is_urgent(state: State, case: Case) -> bool:
    return case.acted_on and case.hearing is None and state.height >= state.distrust_until


def is_hung(state: State, case: Case) -> bool:
    return case.panels > 1 or case.age >= (2 if _is_urgent(state, case) else WIDENING_BLOCKS)


def with_new_panel(state: State, case: Case, voters: list[int]) -> Case:
    faulty = tolerated(state.layout.hostile)
    thinned = faulty > tolerated(most_hostile(len(voters)))
    wanted = JURY_SIZE << (case.panels if thinned else min(case.panels, state.run.is_format5))
    panel = draws.sample(voters, wanted, derive("jury", state.beacon, case.accuser))
    size, first_votes = len(panel), FIRST_VOTES
    votes = max(2, size // 3 + 1) if size == len(voters) else JURY_VOTES
    if thinned or JURY_SIZE < size < len(voters):
        votes = _safe_votes(len(voters), faulty, size)
        first_votes = max(first_votes, _safe_votes(len(voters), faulty, min(size, FIRST_JURORS)))
    seniors = len(state.members) - len(state.off_roll.union(state.newcomers))
    seated = len(set(voters).difference(state.newcomers))
    if seated < len(voters) and seniors > 0 and seated <= 3 * most_hostile(seniors):
        votes = first_votes = size + 1
    first = votes * FIRST_JURORS // FIRST_VOTES + 1
    first = min(first, FIRST_JURORS) if first_votes == FIRST_VOTES else first
    sitting = size if case.panels or state.newcomers.keys() & panel else min(first, size)
    return case._replace(panels=case.panels + 1, panel_size=size, sitting=sitting, age=0)


def start_trials(state: State, voters: list[int], *, idle: bool) -> None:
    cases = state.cases
    sitting = [case for case in cases.values() if case.panels and not is_hung(state, case)]
    allowance, seats = max(1, len(voters) // 32), max(1, len(voters) // 64)
    state.juror_debt = max(0, state.juror_debt - allowance)

    def jumps(case: Case) -> bool:
        tried = (other for other in cases.values() if other.panels)
        return _is_urgent(state, case) and not any(_is_urgent(state, other) for other in tried)

    waiting = [name for name, case in cases.items() if not case.panels]
    for name in sorted(waiting, key=lambda name: (not jumps(cases[name]), not cases[name].upheld)):
        case = cases[name]
        new = state.height < case.opened + WIDENING_BLOCKS
        needs_hearing = case.benches and new and not state.is_suspended(case.accused[0])
        affordable = case.upheld or idle or (state.juror_debt < allowance and not needs_hearing)
        free = all(other.accused[0] != case.accused[0] for other in sitting)
        if free and (jumps(case) or (affordable and len(sitting) < seats)):
            case = cases[name] = with_new_panel(state, case, voters)
            sitting.append(case)
            state.juror_debt += case.sitting
