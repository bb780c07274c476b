"""Ledger rules for accusations, juries and punishments."""

from collections.abc import Iterable

from msgspec.structs import replace

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Invalid
from swarmgrad.protocol import bitmap, evidence
from swarmgrad.protocol.blocks import Equivocation, Finding, Signed, Verdict, require
from swarmgrad.protocol.run import PeerId
from swarmgrad.protocol.state import Case, News, State
from swarmgrad.protocol.statements import Accusation, Charge, Recipe, read_as
from swarmgrad.protocol.view import View

LIMITATION_BLOCKS = 32
"""How long after a statement it may be accused. Peers keep at least this many steps of history."""
CHALLENGE_BLOCKS = 3
"""How long after a tile it may be challenged. Its owner keeps the inputs that long."""
JURY_SIZE, JURY_VOTES = 60, 36
EXAMINERS, EXAMINER_VOTES = 3, 2
TERM_BLOCKS = 8
TERMS = 4
REPEAT_BLOCKS = 4
"""A second case against one peer waits this long. Forbidding it would let an ally's sham case shield a liar."""
ALERT_BLOCKS = 8
WARY_BLOCKS = 64
MAX_VETOES = 6
MAX_ACCUSATION_BYTES = 64 << 10

_NAMES = {Charge.GRADIENT: "wrong gradient", Charge.TILE: "wrong tile", Charge.SLICE: "wrong slice"}


def votes_needed(case: Case, panel: tuple[PeerId, ...]) -> int:
    if case.charge is Charge.WITHHOLDING:
        return min(EXAMINER_VOTES, len(panel))
    # A panel smaller than a full jury is the whole swarm, in which more than a third cannot all be hostile.
    return JURY_VOTES if len(panel) == JURY_SIZE else max(2, len(panel) // 3 + 1)


def decides(case: Case, signers: set[PeerId]) -> bool:
    return any(len(signers.intersection(panel)) >= votes_needed(case, panel) for panel in case.panels)


def accuse(view: View, state: State, signed: Signed, accusation: Accusation) -> list[News]:
    accuser, challenge = signed.signer, accusation.charge is Charge.WITHHOLDING
    barred = state.suspended("challenger" if challenge else "accuser") | state.banned
    require(accuser in view.grid.voters and accuser not in barred, "this peer may not accuse")
    require(len(signed.body) <= MAX_ACCUSATION_BYTES, "an oversized accusation")
    subject, target = evidence.subject_of(accusation), accusation.statement.signer
    age = state.height - subject.height
    require(
        0 <= age <= (CHALLENGE_BLOCKS if challenge else LIMITATION_BLOCKS), "a statement too old to accuse"
    )
    require(
        age < len(state.recent_columns) and state.recent_columns[-1 - age] == subject.columns, "another grid"
    )
    require(target != accuser and target not in state.banned, "nobody to accuse")
    require(subject.height > state.judged.get(target, 0), "this statement has been punished")
    for case in state.cases.values():
        if (case.charge is Charge.WITHHOLDING) == challenge:
            require(case.accuser != accuser, "the accuser has an open case")
            require(
                case.accused[0] != target or state.height - case.opened >= REPEAT_BLOCKS, "accused already"
            )
    view.check_signed(signed)
    accused = evidence.check_form(view, accusation)

    step = state.step if isinstance(subject, Recipe) else max(subject.step, state.step - LIMITATION_BLOCKS)
    case = Case(signed, accusation.charge, accusation.gross, accused, step, opened=state.height)
    state.cases[signed.digest] = case
    if challenge:
        state.suspend(accuser, "challenger", doubling=False)
        return []
    if accusation.gross and view.trusting and accusation.charge is not Charge.SLICE:
        state.alert_until = state.height + ALERT_BLOCKS
    return [News("accused", target, _NAMES[accusation.charge], case)]


def justifies_veto(view: View, news: Iterable[News]) -> bool:
    """Whether a block's new cases are grounds to drop the step at hand and redo it without the accused."""
    if not view.trusting or view.state.vetoes >= MAX_VETOES:
        return False
    opened = [item.case for item in news if item.event == "accused" and item.case]
    return any(
        case.gross and case.charge is not Charge.SLICE and case.step > view.state.step for case in opened
    )


def _ban(state: State, peer: PeerId, reason: str, case: Case | None) -> list[News]:
    if peer in state.banned:
        return []
    state.banned.add(peer)
    return [News("banned", peer, reason, case)]


def equivocate(view: View, state: State, proof: Equivocation) -> list[News]:
    require(proof.first.signer not in state.banned, "banned already")
    require(len(view.grid.voters - state.banned) > 1, "the last voter cannot be banned")
    return _ban(state, evidence.check_equivocation(view, proof), "two versions of one message", None)


def rule(view: View, state: State, verdict: Verdict) -> list[News]:
    case = state.cases.get(verdict.case)
    if case is None:
        raise Invalid("a verdict without an open case")
    signers = set(bitmap.unpack(verdict.certificate.signers))
    require(
        signers <= set().union(*case.panels) and decides(case, signers), "a verdict without enough jurors"
    )
    view.check_bls(signers, view.domain.ballot(verdict.case, verdict.finding), verdict.certificate.signature)

    del state.cases[verdict.case]
    if case.charge is Charge.WITHHOLDING:
        return []
    if verdict.finding is Finding.GUILTY:
        if case.charge is not Charge.SLICE:
            state.alert_until = state.height + ALERT_BLOCKS
        return [news for peer in case.accused for news in _ban(state, peer, _NAMES[case.charge], case)]
    if verdict.finding is Finding.SLOPPY:
        state.judged[case.accused[0]] = state.height
        state.suspend(case.accused[0], "contributor")
        return [News("suspended", case.accused[0], "contributor: its gradient was imprecise", case)]
    if case.gross:
        _grow_wary(state)
        return _ban(state, case.accuser, "false accusation", case)
    # A small gap may be the accuser's own rounding error, so claiming one never risks a ban.
    state.suspend(case.accuser, "accuser")
    return [News("suspended", case.accuser, "accuser: jurors did not find the gap", case)]


def _grow_wary(state: State) -> None:
    if state.height >= state.wary_until:
        state.alert_until = 0
    state.wary_until = state.height + WARY_BLOCKS


def _expire(state: State, case: Case) -> list[News]:
    if case.charge is Charge.WITHHOLDING:
        state.suspend(case.accused[0], "owner")
        return [News("suspended", case.accused[0], "owner: it did not answer a challenge", case)]
    if case.gross:
        _grow_wary(state)
    state.suspend(case.accuser, "accuser")
    return [News("suspended", case.accuser, "accuser: its case expired", case)]


def summon(view: View, state: State) -> list[News]:
    """Start the oldest waiting trials, redraw hung juries, and expire what four juries could not decide."""
    news: list[News] = []
    voters = sorted(view.grid.voters - state.banned) if state.cases else []
    starts = {False: max(2, len(voters) // 64), True: max(2, len(voters) // 64)}
    for key, case in list(state.cases.items()):
        challenge = case.charge is Charge.WITHHOLDING
        if case.accused[0] in state.banned:
            del state.cases[key]
        elif len(case.panels) == TERMS and case.redraw_at <= state.height:
            del state.cases[key]
            news += _expire(state, case)
        elif case.redraw_at <= state.height and (case.panels or starts[challenge]):
            starts[challenge] -= not case.panels
            pool = [peer for peer in voters if not challenge or peer != case.accused[0]]
            panel = draws.sample(
                pool, EXAMINERS if challenge else JURY_SIZE, derive("jury", state.beacon, key)
            )
            panels = (*case.panels, tuple(panel))
            state.cases[key] = replace(case, panels=panels, redraw_at=state.height + TERM_BLOCKS)
    return news


def accusation_of(case: Case) -> Accusation:
    return read_as(case.accusation, Accusation)
