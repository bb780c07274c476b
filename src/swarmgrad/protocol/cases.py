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
from swarmgrad.protocol.statements import Accusation, Charge, Input, Recipe, Tile, read_as
from swarmgrad.protocol.view import View

LIMITATION_BLOCKS = 32
"""How long after a statement it may be accused. Peers keep at least this many steps of history."""
CHALLENGE_BLOCKS = 4
"""A tile's owner keeps its inputs this long, so a challenge must be in an earlier block."""
JURY_SIZE, JURY_VOTES = 60, 36
EXAMINERS, EXAMINER_VOTES = 3, 2
TERM_BLOCKS, CHALLENGE_TERM_BLOCKS = 8, 4
TERMS = 4
OVERDUE_BLOCKS = 4
"""A sound case takes one or two blocks, so a jury that has sat this long suggests a sham."""
ALERT_BLOCKS = 8
WARY_BLOCKS = 64
WATCH_BLOCKS = 8192
"""A cheat rarely comes alone, so peers audit more for this long after one is found."""
MAX_VETOES = 6

EQUIVOCATION = "two versions of one message"
_NAMES = {Charge.GRADIENT: "wrong gradient", Charge.TILE: "wrong tile", Charge.SLICE: "wrong slice"}


def votes_needed(case: Case, panel: tuple[PeerId, ...]) -> int:
    if case.charge is Charge.WITHHOLDING:
        return min(EXAMINER_VOTES, len(panel))
    # A panel smaller than a full jury is the whole swarm, in which more than a third cannot all be hostile.
    return JURY_VOTES if len(panel) == JURY_SIZE else max(2, len(panel) // 3 + 1)


def decides(case: Case, signers: set[PeerId]) -> bool:
    return any(len(signers.intersection(panel)) >= votes_needed(case, panel) for panel in case.panels)


def accuse(view: View, state: State, signed: Signed, accusation: Accusation) -> list[News]:
    """Open a case. One peer may face several, since otherwise its allies' sham cases would shield it."""
    accuser, challenge = signed.signer, accusation.charge is Charge.WITHHOLDING
    require(accuser in view.grid.voters and accuser not in state.banned, "this peer may not accuse")
    # Going by the accusation's own height stops others from replaying it once the suspension is over.
    term = state.suspensions.get("challenger" if challenge else "accuser", {}).get(accuser)
    require(term is None or term.until <= min(accusation.height, state.height), "a suspended accuser")
    same_kind = (case for case in state.cases.values() if (case.charge is Charge.WITHHOLDING) == challenge)
    require(all(case.accuser != accuser for case in same_kind), "the accuser has an open case")

    subject, target = evidence.subject_of(accusation), accusation.statement.signer
    _check_recent(state, subject, CHALLENGE_BLOCKS - 1 if challenge else LIMITATION_BLOCKS)
    require(target != accuser and target not in state.banned, "nobody to accuse")
    require(not challenge or target not in state.suspended("owner"), "this owner is suspended already")
    require(accusation.gross or not _punished(state, target, subject), "this statement has been punished")
    view.check_signed(signed)
    accused = evidence.check_form(view, accusation)

    step = state.step if isinstance(subject, Recipe) else subject.step
    # A charge of poison acts before its trial, if it comes from a peer that has never lost a case.
    poison = accusation.gross and accusation.charge in (Charge.GRADIENT, Charge.TILE)
    credible = poison and term is None
    heeded = credible and view.trusting
    case = Case(
        signed, accusation.charge, accusation.gross, accused, step, state.height,
        credible=credible, heeded=heeded,
    )  # fmt: skip
    state.cases[signed.digest] = case
    if challenge:
        state.suspend(accuser, "challenger", doubling=False)
        return []
    if heeded:
        state.alert_until = state.height + ALERT_BLOCKS
    return [News("accused", target, _NAMES[accusation.charge], case)]


def _check_recent(state: State, subject: Input | Tile | Recipe, limit: int) -> None:
    """The accused chose these numbers, and they decide what a trial costs each juror."""
    age = state.height - subject.height
    require(0 <= age <= limit and age < len(state.recent_columns), "a statement too old to accuse")
    require(state.recent_columns[-1 - age] == subject.columns, "another grid")
    if not isinstance(subject, Recipe):
        require(subject.step > 0 and 0 <= state.step + 1 - subject.step <= age, "a step from another time")


def _punished(state: State, peer: PeerId, subject: Input | Tile | Recipe) -> bool:
    return subject.height <= state.judged.get(peer, 0)


def justifies_veto(view: View, news: Iterable[News]) -> bool:
    """Whether a block's new cases are grounds to drop the step at hand and redo it without the accused."""
    opened = [item.case for item in news if item.event == "accused" and item.case]
    # An audit often ends just after its step, and a steady liar is then in the step at hand as well.
    oldest = {Charge.GRADIENT: view.state.step, Charge.TILE: view.state.step + 1}
    fresh = any(case.heeded and case.step >= oldest[case.charge] for case in opened)
    return fresh and view.state.vetoes < MAX_VETOES


def _ban(state: State, peer: PeerId, reason: str, case: Case | None) -> list[News]:
    if peer in state.banned:
        return []
    state.banned.add(peer)
    return [News("banned", peer, reason, case)]


def equivocate(view: View, state: State, proof: Equivocation) -> list[News]:
    require(proof.first.signer not in state.banned, "banned already")
    require(len(view.grid.voters - state.banned) > 1, "the last voter cannot be banned")
    return _ban(state, evidence.check_equivocation(view, proof), EQUIVOCATION, None)


def grounds_for_ban(charge: Charge, finding: Finding, *, gross: bool) -> str:
    """Why a verdict bans the accused if guilty, and otherwise the accuser. Empty if it bans nobody."""
    if charge is Charge.WITHHOLDING:
        return ""
    if finding is Finding.GUILTY:
        return _NAMES[charge]
    return "false accusation" if finding is Finding.INNOCENT and gross else ""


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
    grounds = grounds_for_ban(case.charge, verdict.finding, gross=case.gross)
    if verdict.finding is Finding.GUILTY:
        if case.charge is not Charge.SLICE:
            state.alert_until, state.watch_until = state.height + ALERT_BLOCKS, state.height + WATCH_BLOCKS
        return [news for peer in case.accused for news in _ban(state, peer, grounds, case)]
    _doubt(state, case)
    if verdict.finding is Finding.SLOPPY:
        # Without a price for overstating, a pair of allies could veto every step with one imprecise input.
        return _suspend_contributor(state, case) + (
            _discredit(state, case, "it overstated") if case.gross else []
        )
    if grounds:
        return _ban(state, case.accuser, grounds, case)
    # A small gap may be the accuser's own rounding error, so claiming one never risks a ban.
    return _discredit(state, case, "jurors did not find the gap")


def _suspend_contributor(state: State, case: Case) -> list[News]:
    peer = case.accused[0]
    if _punished(state, peer, evidence.subject_of(accusation_of(case))):
        return []
    state.judged[peer] = state.height
    state.suspend(peer, "contributor")
    return [News("suspended", peer, "contributor: its gradient was imprecise", case)]


def _discredit(state: State, case: Case, reason: str) -> list[News]:
    state.suspend(case.accuser, "accuser")
    return [News("suspended", case.accuser, f"accuser: {reason}", case)]


def _doubt(state: State, case: Case) -> None:
    """A heeded case has come to nothing, so for a while accusations wait for their trials."""
    if case.heeded:
        if state.height >= state.wary_until:
            state.alert_until = 0
        state.wary_until = state.height + WARY_BLOCKS


def _expire(state: State, case: Case) -> list[News]:
    if case.charge is not Charge.WITHHOLDING:
        return _discredit(state, case, "its case expired")
    # One outage counts once, however many challenges were open.
    if case.accused[0] in state.suspended("owner"):
        return []
    state.suspend(case.accused[0], "owner")
    return [News("suspended", case.accused[0], "owner: it did not answer a challenge", case)]


def summon(view: View, state: State) -> list[News]:
    """Start the oldest waiting trials, redraw hung juries, and expire what four juries could not decide."""
    news: list[News] = []
    voters = sorted(view.grid.voters - state.banned) if state.cases else []
    starts = dict.fromkeys((False, True), max(2, len(voters) // 64))
    for key, case in list(state.cases.items()):
        challenge = case.charge is Charge.WITHHOLDING
        if case.accused[0] in state.banned:
            del state.cases[key]
        elif case.redraw_at > state.height:
            if len(case.panels) == 1 and case.redraw_at - state.height == TERM_BLOCKS - OVERDUE_BLOCKS:
                _doubt(state, case)
        elif len(case.panels) == TERMS:
            del state.cases[key]
            news += _expire(state, case)
        elif case.panels or starts[challenge]:
            starts[challenge] -= not case.panels
            state.cases[key] = _with_new_panel(state, case, voters)
    return news


def _with_new_panel(state: State, case: Case, voters: list[PeerId]) -> Case:
    # A leader knows its beacon early, so the seed holds nothing that its allies could try many values of.
    seed = derive("jury", state.beacon, case.accuser)
    if case.charge is Charge.WITHHOLDING:
        others = [peer for peer in voters if peer not in (case.accuser, *case.accused)] or voters
        panel, term = draws.sample(others, EXAMINERS, seed), CHALLENGE_TERM_BLOCKS
    else:
        panel, term = draws.sample(voters, JURY_SIZE, seed), TERM_BLOCKS
    return replace(case, panels=(*case.panels, tuple(panel)), redraw_at=state.height + term)


def accusation_of(case: Case) -> Accusation:
    return read_as(case.accusation, Accusation)
