"""Whom the verdicts of a ledger of format 4 or 5 banned, and whom its open cases kept from training."""

from swarmgrad.crypto.hashing import digest
from swarmgrad.node.formats.format4 import juries, records
from swarmgrad.node.formats.format4.grid import most_hostile
from swarmgrad.node.formats.format4.records import (
    GRADIENT,
    GUILTY,
    INNOCENT,
    NEAR,
    SLICE,
    TILE,
    UNCOMPUTABLE,
    WITHHOLDING,
    Accusation,
    Signed,
    Verdict,
)
from swarmgrad.node.formats.format4.state import Case, State, Term

TERMS, OVERDUE_BLOCKS, DISTRUST_BLOCKS, WATCH_BLOCKS, CONVICTION_STEPS = 4, 4, 64, 8192, 1024


def accuse(before: State, state: State, signed: Signed, accusation: Accusation) -> Case | None:
    """A challenge is not followed, since it cost nobody a vote or a gradient."""
    if (charge := accusation.charge) == WITHHOLDING:
        return None
    accused = tuple(each.signer for each in (accusation.statement, accusation.attestation) if each)
    work = records.read(accusation.statement)
    step = work.step if isinstance(work, records.Input | records.Checked | records.Tile) else state.step
    case = Case(
        signed.signer, accused, charge, accusation.gross, work.height, step, accusation.height, state.height
    )
    if charge == GRADIENT and _contradicts_checkers(state, accusation):
        case = case._replace(gross=False, hearing=GUILTY, refuted=True)
    elif (
        case.gross
        and charge != SLICE
        and case.accuser not in state.discredited
        and not (state.run.exact and before.checks_are_certain)
    ):
        moot = charge == GRADIENT and accused[0] in before.benched
        if state.run.is_format5:
            vetoed = {other.accused[0] for other in before.cases.values() if other.vetoes}
            moot |= accused[0] in state.banned | vetoed
        trusted = before.height >= state.distrust_until
        case = case._replace(credible=True, vetoes=not moot, acted_on=trusted and not moot)
    kind = b"tentative" + signed.parent if signed.parent else b"statement"
    state.cases[digest(kind + signed.signer.to_bytes(8) + signed.nonce + signed.body)] = case
    return case


def _contradicts_checkers(state: State, accusation: Accusation) -> bool:
    name, column, given = records.disputed(accusation)
    return name in state.rounds and records.digest_at(state.rounds[name], column) != given


def rule(before: State, state: State, verdict: Verdict) -> None:
    finding = verdict.finding
    if verdict.case not in state.cases:
        return
    if not verdict.final:
        state.cases[verdict.case] = state.cases[verdict.case]._replace(hearing=finding)
        return
    case = state.cases.pop(verdict.case)
    excused = finding == NEAR and _excuse(state, case)
    if finding != INNOCENT and not excused:
        state.juror_debt -= case.sitting
    if finding != GUILTY:
        _doubt(state, case)
    elif case.charge != SLICE:
        if before.height >= before.watch_until:
            state.distrust_until = min(state.distrust_until, before.height)
        state.watch_until = state.height + WATCH_BLOCKS
    culprits, dated = case.accused, case.dated
    if finding == INNOCENT:
        culprits, dated = (case.accuser,) * case.gross, case.charged
    spared = state.run.is_format5 and case.charge == GRADIENT and _are_too_many(state, set())
    for peer in () if excused else culprits:
        if _proves_intent(state, case.charge, finding) and not spared:
            state.banned.add(peer)
        else:
            _count_offence(state, peer, dated)
        if peer not in state.probation:
            state.convicted[peer] = state.step, len(state.members)
            review(state)
    if finding == INNOCENT or (finding != GUILTY and case.gross):
        state.discredited.add(case.accuser)


def _excuse(state: State, case: Case) -> bool:
    peer = case.accused[0]
    steps = frozenset(step for step in state.near_misses.get(peer, ()) if step > case.step - 256)
    state.near_misses[peer] = steps | {case.step}
    return case.step in steps or len(steps) < 3


def _proves_intent(state: State, charge: int, finding: int) -> bool:
    return charge != GRADIENT or (state.run.exact and finding != UNCOMPUTABLE)


def _count_offence(state: State, peer: int, dated: int) -> None:
    until, times = state.suspended.get(peer, Term())
    if dated > until and times >= 2:
        state.banned.add(peer)
    elif dated > until:
        state.suspended[peer] = Term(state.height + (16 << times), times + 1)


def _doubt(state: State, case: Case) -> None:
    if case.acted_on:
        state.distrust_until = state.height + DISTRUST_BLOCKS


def justifies_veto(before: State, opened: list[Case]) -> bool:
    if any(case.refuted and case.dated == before.height + 1 for case in opened):
        return True
    oldest = {GRADIENT: before.step, TILE: before.step + 1}
    fresh = {
        case.accused[0]
        for case in opened
        if (case.vetoes if before.run.is_format5 else case.acted_on)
        and max(case.step, before.step - before.height + case.dated) >= oldest[case.charge]
    }
    return len(fresh) >= max(1, len(before.voters) // 100) and before.vetoes < 6


def _is_settled(state: State, case: Case) -> bool:
    peer = case.accused[0]
    grave = (case.gross or case.refuted) and _proves_intent(state, case.charge, GUILTY)
    punished = peer in state.suspended and case.dated <= state.suspended[peer].until
    if not case.gross and case.step in state.near_misses.get(peer, ()):
        return True
    if peer in state.banned:
        return not state.run.is_format5 or state.banned.issuperset(case.accused)
    return punished and not grave


def summon(before: State, state: State, *, hasty: bool, idle: bool) -> None:
    voters = sorted(before.voters - state.banned) if state.cases else []
    for name, case in list(state.cases.items()):
        if _is_settled(state, case):
            del state.cases[name]
        elif case.panels and not hasty:
            aged = case._replace(age=case.age + 1)
            if case.panels == 1 and aged.age == OVERDUE_BLOCKS and not case.upheld:
                _doubt(state, case)
            if aged.age < 8:
                state.cases[name] = (
                    aged._replace(sitting=case.panel_size) if juries.is_hung(state, aged) else aged
                )
            elif case.panels < TERMS:
                state.cases[name] = juries.with_new_panel(state, case, voters)
            else:
                del state.cases[name]
                state.discredited.update(() if idle else [case.accuser])
    juries.start_trials(state, voters, idle=idle)


def report(before: State, state: State, peer: int, *, fit: bool) -> None:
    state.reported[peer] = state.height
    (state.unfit.discard if fit else state.unfit.add)(peer)
    restarted = {each for each, height in state.reported.items() if height > state.halted_at} - state.unfit
    if state.halted_at and 2 * len(restarted & before.voters) > len(before.voters):
        state.convicted = {}
    review(state)


def review(state: State) -> None:
    """A halt closed every case. Format 5 had none."""
    unfit = state.unfit.difference(state.away, state.banned, state.probation)
    if state.run.is_format5 or not _are_too_many(state, unfit):
        state.halted_at = 0
    elif not state.halted_at:
        state.halted_at = state.height
        state.cases.clear()


def _are_too_many(state: State, faulty: set[int]) -> bool:
    """Together with the lately convicted."""
    faulty |= {peer for peer, (step, _) in state.convicted.items() if state.step < step + CONVICTION_STEPS}
    gone_at = {
        peer: state.convicted[peer][1] if peer in state.banned else len(state.members) for peer in faulty
    }
    groups = (
        {peer for peer in faulty if peer < size <= gone_at[peer]} for size in sorted({*gone_at.values()})
    )
    together = max(groups, key=len, default=set())
    allowed = most_hostile(state.roll_size + len(together & state.banned), state.run.rules.hostile_percent)
    return len(together) > max(1, state.layout.hostile, allowed)
