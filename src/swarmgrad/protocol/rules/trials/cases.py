"""Ledger rules for accusations, verdicts and punishments."""

from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules.parts.debts import RESEND_STEPS
from swarmgrad.protocol.rules.state.state import Case, LedgerEvent, State, Suspension
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import confirmations, gradients
from swarmgrad.protocol.rules.trials import evidence, fitness, juries
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Entry, Equivocation, Finding, Signed, Verdict, require
from swarmgrad.protocol.types.run import PeerId, Run
from swarmgrad.protocol.types.statements import Accusation, Charge, Input, Recipe, Tile, read, read_as

LIMITATION_BLOCKS = 32
"""For how many exchanges after a statement it may be accused. Peers keep as many steps of history."""
CHALLENGE_BLOCKS = 4
"""A tile's owner keeps its inputs this long, so a challenge must be in an earlier block."""
TERM_BLOCKS, CHALLENGE_TERM_BLOCKS = 8, 4
"""A term: how long one panel has for its verdict."""
TERMS = 4
"""A case gets so many panels. Blocks that only redraw the grid are not counted in a term."""
OVERDUE_BLOCKS = 4
"""A sound case takes one or two blocks, so a jury that has sat this long suggests a sham."""
ALERT_BLOCKS = 8
"""How long everybody audits after a proved lie."""
DISTRUST_BLOCKS = 64
"""How long accusations wait in line for their trials, after one that was acted on has failed."""
WATCH_BLOCKS = 8192
"""A cheat rarely comes alone, so peers audit more for this long after one is found."""
MAX_VETOES = 6
"""How often one step may be redone."""
VOTERS_PER_VETOING_CASE = 100
"""A veto costs a whole exchange, so it must keep out at least one in so many of the step's inputs."""
BANNING_OFFENCE = 3
"""An offence that an honest machine could commit costs a suspension, until it is the peer's third.

An honest peer stops computing gradients for good at its second, and so never comes to that.
"""
FREE_MISSES, MISS_STEPS = 3, 256
"""So many near misses in so many steps cost nothing. An accuser can search all of a peer's work for one."""

EQUIVOCATION = "two versions of one message"
_NAMES = {Charge.GRADIENT: "wrong gradient", Charge.TILE: "wrong tile", Charge.SLICE: "wrong slice"}


def accuse(view: View, state: State, signed: Signed, accusation: Accusation) -> list[LedgerEvent]:
    """Open a case. One peer may face several, since otherwise its allies' sham cases would shield it."""
    accuser, challenge = signed.signer, accusation.charge is Charge.WITHHOLDING
    require(
        accuser in view.grid.voters and accuser not in state.membership.banned, "this peer may not accuse"
    )
    subject, target = evidence.subject_of(accusation), accusation.statement.signer
    _check_recent(state, subject, CHALLENGE_BLOCKS - 1 if challenge else LIMITATION_BLOCKS)
    if evidence.has_exhibits(view, accusation.charge):
        require(state.trials.recent_columns[subject.height] == subject.columns, "another grid")
    refutes = accusation.charge is Charge.GRADIENT and confirmations.contradicts(
        state.training.rounds, *gradients.disputed(accusation)
    )
    term = state.trials.suspensions.get("challenger" if challenge else "accuser", {}).get(accuser)
    # A refutation rests on nobody's word, and is a step's only way past a wrong input.
    if not refutes:
        # Going by the accusation's own height stops others from replaying it once the suspension is over.
        require(term is None or term.until <= min(accusation.height, state.height), "a suspended accuser")
        own = (
            c for c in state.trials.cases.values() if c.accuser == accuser and not (c.adjourned or c.refuted)
        )
        require(
            all((c.charge is Charge.WITHHOLDING) != challenge for c in own), "the accuser has an open case"
        )

    known = not isinstance(subject, Input) or subject.step > view.run.start
    require(
        known and _is_at(subject, state.training.recent_hashes),
        "a gradient at parameters that the run never had",
    )
    require(target != accuser and not is_moot(state, accusation), "nobody to accuse")
    earlier = [case for case in view.state.trials.cases.values() if case.accused[0] == target]
    tileless = target in state.suspended("owner") or any(0 < c.adjourned < subject.height for c in earlier)
    require(not (challenge and tileless), "this owner is suspended already")
    grave = accusation.gross and proves_intent(view.run, accusation.charge, Finding.GUILTY)
    require(grave or not _punished(state, target, subject.height), "this statement has been punished")
    step = state.training.step if isinstance(subject, Recipe) else subject.step
    require(accusation.gross or not _has_missed(state, target, step), "this near miss has been counted")
    view.check_signed(signed)
    accused = evidence.check_form(view, accusation)

    if refutes:
        return _refute(state, Case(signed, Charge.GRADIENT, False, accused, step, state.height))
    # A charge of poison acts before its trial, if it comes from a peer that has never lost a case.
    poison = accusation.gross and accusation.charge in (Charge.GRADIENT, Charge.TILE)
    refutable = view.lineup and view.lineup.is_certain
    credible = poison and term is None and not refutable
    benched = accusation.charge is Charge.GRADIENT and target in view.benched
    # A ban closes all cases against a peer at no cost to their accusers, so only the first of them vetoes.
    vetoes = credible and not (
        benched or target in state.membership.banned or any(case.vetoes for case in earlier)
    )
    # Not `view.trusting`: a verdict earlier in this very block may have ended the trust.
    acted_on = vetoes and view.state.height >= state.trials.distrust_until
    case = Case(
        signed, accusation.charge, accusation.gross, accused, step, state.height,
        credible=credible, vetoes=vetoes, acted_on=acted_on,
    )  # fmt: skip
    state.trials.cases[signed.digest] = case
    if challenge:
        state.suspend(accuser, "challenger", doubling=False)
        return []
    if acted_on:
        # A step that is redone needs no new gradients, so this one block of audits is nearly free.
        state.trials.alert_until = max(state.trials.alert_until, state.height + 1)
    return [LedgerEvent("accused", target, _NAMES[accusation.charge], case)]


def is_moot(state: State, accusation: Accusation) -> bool:
    """All whom it names are banned."""
    named = accusation.statement, accusation.attestation
    return all(signed.signer in state.membership.banned for signed in named if signed)


def _refute(state: State, case: Case) -> list[LedgerEvent]:
    """The statement contradicts a confirmed round, so its signer sits out. Only a jury can ban it."""
    # It may have been accused before the round was confirmed, and then keeps its jury.
    case = replace(state.trials.cases.get(case.accusation.digest, case), hearing=Finding.GUILTY, refuted=True)
    others = (other for other in state.trials.cases.values() if other.upheld)
    require(all(other.matter != case.matter for other in others), "this peer sits out already")
    state.trials.cases[case.accusation.digest] = case
    return [LedgerEvent("accused", case.accused[0], _NAMES[case.charge], case)]


def _dated(case: Case) -> int:
    """The height of the accused work."""
    return evidence.subject_of(accusation_of(case)).height


def oldest_to_show(state: State, owner: PeerId) -> int:
    """The first height whose tiles' inputs a challenge asks of an owner, or may yet ask."""
    challenges = (c for c in state.trials.cases.values() if c.matter == (owner, Charge.WITHHOLDING))
    recent = [0, *sorted(state.trials.recent_columns)][-CHALLENGE_BLOCKS:]
    return min([*recent, *map(_dated, challenges)])


def _check_recent(state: State, subject: Input | Tile | Recipe, limit: int) -> None:
    """The accused chose these numbers, and they decide what a trial costs each juror."""
    recent = state.trials.recent_columns
    age = sum(opened > subject.height for opened in recent)
    require(subject.height in recent and age <= limit, "a statement too old to accuse")
    # Or allies could accuse each other without end after the last step, and the run would never finish.
    require(
        not state.trials.idle_blocks or age > state.trials.idle_blocks,
        "a statement from a time without training",
    )
    if not isinstance(subject, Recipe):
        reach = min(age + RESEND_STEPS, limit) if isinstance(subject, Input) else age
        require(
            subject.step > 0 and 0 <= state.training.step + 1 - subject.step <= reach,
            "a step from another time",
        )


def _is_at(subject: Input | Tile | Recipe, hashes: Mapping[int, bytes]) -> bool:
    """No jury can compute a gradient at other parameters, so its case could only expire."""
    return not isinstance(subject, Input) or hashes.get(subject.step - 1) in (None, subject.state_hash)


def fits_hash(entry: Entry, state: State, state_hash: bytes | None) -> bool:
    """Whether a block that publishes this hash, or none, may hold an entry that is otherwise valid."""
    made = read(entry) if isinstance(entry, Signed) else None
    known = {state.training.step: state_hash or state.training.recent_hashes.get(state.training.step, b"")}
    return not isinstance(made, Accusation) or _is_at(evidence.subject_of(made), known)


def _punished(state: State, peer: PeerId, height: int) -> bool:
    return height <= state.trials.judged.get(peer, 0)


def _has_missed(state: State, peer: PeerId, step: int) -> bool:
    return step in state.trials.near_misses.get(peer, ())


def _excuse(state: State, case: Case) -> bool:
    """Count a near miss, once for each gradient. False if they come more often than rounding explains."""
    peer = case.accused[0]
    steps = {step for step in state.trials.near_misses.get(peer, ()) if step > case.step - MISS_STEPS}
    state.trials.near_misses[peer] = tuple(sorted({*steps, case.step}))
    return case.step in steps or len(steps) < FREE_MISSES


def justifies_veto(view: View, news: Sequence[LedgerEvent], *, refutations: bool = True) -> bool:
    """Whether a block's new cases are grounds to drop the step at hand and redo it without the accused.

    A leader passes over `refutations` unless it knows that one of the step's inputs is wrong.
    """
    fresh_cases = [item.case for item in news if item.case and item.case.opened == view.height]
    if refutations and any(case.refuted and _dated(case) == view.opened for case in fresh_cases):
        return True
    opened = [item.case for item in news if item.event == "accused" and item.case]
    # An audit often ends just after its step, and a steady liar is then in the step at hand as well.
    oldest = {Charge.GRADIENT: view.state.training.step, Charge.TILE: view.state.training.step + 1}
    fresh = {
        case.accused[0] for case in opened if case.vetoes and _step_used(view, case) >= oldest[case.charge]
    }
    enough = max(1, len(view.grid.voters) // VOTERS_PER_VETOING_CASE)
    return len(fresh) >= enough and view.state.trials.vetoes < MAX_VETOES


def _step_used(view: View, case: Case) -> int:
    """The earliest step that the accused work may have been sent to. A slice can be older than that."""
    blocks = view.height - _dated(case)
    return max(case.step, view.state.training.step + 1 - blocks)


def _ban(state: State, peer: PeerId, reason: str, case: Case | None) -> list[LedgerEvent]:
    if peer in state.membership.banned:
        return []
    state.membership.banned.add(peer)
    state.membership.banned_at[peer] = state.height
    return [LedgerEvent("banned", peer, reason, case)]


def equivocate(view: View, state: State, proof: Equivocation) -> list[LedgerEvent]:
    require(proof.first.signer not in state.membership.banned, "banned already")
    require(len(view.grid.voters - state.membership.banned) > 1, "the last voter cannot be banned")
    return _ban(state, evidence.check_equivocation(view, proof), EQUIVOCATION, None)


def grounds_for_ban(charge: Charge, finding: Finding, *, gross: bool) -> str:
    """The accuser's offence if the finding is innocent, and otherwise the accused's. Empty for none."""
    if charge is Charge.WITHHOLDING:
        return ""
    if finding in (Finding.GUILTY, Finding.NEAR):
        return _NAMES[charge]
    if finding is Finding.UNCOMPUTABLE:
        return "a gradient for a batch that has none"
    return "false accusation" if gross else ""


def proves_intent(run: Run, charge: Charge, finding: Finding) -> bool:
    """Whether no sound machine could have done what a jury has found, so that one offence is a ban."""
    return charge is not Charge.GRADIENT or (run.calibration.exact and finding is not Finding.UNCOMPUTABLE)


def rule(view: View, state: State, verdict: Verdict) -> list[LedgerEvent]:
    case = state.trials.cases.get(verdict.case)
    if case is None:
        raise Invalid("a verdict without an open case")
    signers = set(bitmap.unpack(verdict.certificate.signers))
    require(verdict.final == bool(case.panels), "a verdict for another stage of the case")
    require(
        signers <= juries.judges(case) and juries.decides(case, signers), "a verdict without enough jurors"
    )
    view.certificates.check_bls(
        signers, view.domain.ballot(verdict.case, verdict.finding), verdict.certificate.signature
    )

    if not verdict.final:
        state.trials.cases[verdict.case] = replace(case, hearing=verdict.finding, examiners=())
        return []
    del state.trials.cases[verdict.case]
    if case.charge is Charge.WITHHOLDING:
        return []
    excused = verdict.finding is Finding.NEAR and _excuse(state, case)
    if verdict.finding is not Finding.INNOCENT and not excused:
        state.trials.juror_debt -= case.sitting
    grounds = "" if excused else grounds_for_ban(case.charge, verdict.finding, gross=case.gross)
    accusation, finding = accusation_of(case), verdict.finding
    dated = evidence.subject_of(accusation).height
    news: list[LedgerEvent] = []
    if finding is not Finding.GUILTY:
        _doubt(state, case)
    elif case.charge is not Charge.SLICE:
        # An old lie counts for less, or a line of trials would keep everybody auditing while it drains.
        state.trials.alert_until = max(
            state.trials.alert_until, min(state.height, dated + OVERDUE_BLOCKS) + ALERT_BLOCKS
        )
        if not view.audits.watching:
            # A sham may have been meant to cover these lies. Once in a watch, accusers are trusted again.
            state.trials.distrust_until = min(state.trials.distrust_until, view.state.height)
        state.trials.watch_until = state.height + WATCH_BLOCKS
    if grounds:
        culprits, dated = (
            ((case.accuser,), accusation.height) if finding is Finding.INNOCENT else (case.accused, dated)
        )
        spared = case.charge is Charge.GRADIENT and fitness.too_many_convicted(view.run.rules, state)
        for peer in culprits:
            if proves_intent(view.run, case.charge, finding) and not spared:
                news += _ban(state, peer, grounds, case)
            else:
                news += _count_offence(state, peer, dated, grounds, case)
            fitness.note_conviction(state, peer)
    # Without a price for overstating, a pair of allies could veto every step with one bad batch.
    lost = finding is Finding.INNOCENT or (finding is not Finding.GUILTY and case.gross)
    if lost and case.accuser not in state.membership.banned:
        news += _discredit(state, case, "jurors did not find what it charged")
    return news


def offences(state: State, peer: PeerId) -> int:
    term = state.trials.suspensions.get("contributor", {}).get(peer)
    return term.count if term else 0


def _count_offence(state: State, peer: PeerId, height: int, grounds: str, case: Case) -> list[LedgerEvent]:
    """`height` dates the offence. All that a peer signed before it could learn of one counts as that one."""
    if _punished(state, peer, height):
        return []
    if offences(state, peer) + 1 >= BANNING_OFFENCE:
        return _ban(state, peer, grounds, case)
    state.suspend(peer, "contributor")
    # No tile takes its inputs until then. Trying them would let two allies keep a jury at work for nothing.
    state.trials.judged[peer] = state.trials.suspensions["contributor"][peer].until
    return [LedgerEvent("suspended", peer, f"contributor: {grounds}", case)]


def _discredit(state: State, case: Case, reason: str) -> list[LedgerEvent]:
    state.suspend(case.accuser, "accuser")
    return [LedgerEvent("suspended", case.accuser, f"accuser: {reason}", case)]


def _doubt(state: State, case: Case) -> None:
    """Distrust accusers for a while, if the swarm has acted on this case and it has come to nothing."""
    if case.acted_on:
        state.trials.distrust_until = state.height + DISTRUST_BLOCKS


def _expire(view: View, state: State, case: Case) -> list[LedgerEvent]:
    if not evidence.has_exhibits(view, case.charge):
        # Its accuser owed the jurors nothing. But its word alone acts no more, or such vetoes would be free.
        terms = state.trials.suspensions.get("accuser", {})
        count = terms[case.accuser].count if case.accuser in terms else 0
        state.trials.suspensions["accuser"] = terms | {case.accuser: Suspension(state.height, count)}
        return []
    if case.charge is not Charge.WITHHOLDING:
        return _discredit(state, case, "its case expired")
    owner = case.accused[0]
    # One outage counts once, however many challenges were open.
    if owner in state.suspended("owner"):
        return []
    state.suspend(owner, "owner")
    return [LedgerEvent("suspended", owner, "owner: it did not answer a challenge", case)]


def _is_settled(run: Run, state: State, case: Case) -> bool:
    """Another case has brought all that this one asks for."""
    peer = case.accused[0]
    if not case.gross and _has_missed(state, peer, case.step):
        return True
    grave = (case.gross or case.refuted) and proves_intent(run, case.charge, Finding.GUILTY)
    if peer in state.membership.banned or grave or peer not in state.trials.judged:
        return state.membership.banned.issuperset(case.accused)
    return _punished(state, peer, _dated(case))


def _owner_is_absent(state: State, case: Case) -> bool:
    """The owner has cast no vote in the term that ends, which is one of a challenge's last two."""
    late = case.charge is Charge.WITHHOLDING and len(case.panels) >= TERMS - 1
    return late and state.membership.seen[case.accused[0]] <= state.height - CHALLENGE_TERM_BLOCKS


def summon(
    view: View, state: State, *, redraw: bool, idle: bool, handover: bool = False
) -> list[LedgerEvent]:
    """Widen and redraw hung juries, expire what four could not decide, and start the trials that are due.

    An `idle` block is made while the swarm does not train. It can be far quicker than a step, and so a case
    that expires in one punishes nobody. A challenge waits for an owner that is absent. Once a panel has
    waited in vain, the owner rests until it answers, which stops its lies or frees its uplink.

    A `redraw` counts in no term. It counts for all else, since the step may be waiting for a verdict.
    The blocks of a `handover` are as quick as can be, and count for nothing.
    """
    news: list[LedgerEvent] = []
    state.trials.idle_blocks = state.trials.idle_blocks + 1 if idle else 0
    voters = sorted(view.grid.voters - state.membership.banned) if state.trials.cases else []
    for key, case in list(state.trials.cases.items()):
        if _is_settled(view.run, state, case) or (idle and case.adjourned and not case.panels):
            del state.trials.cases[key]
        elif case.panels and not handover:
            aged = replace(case, redraws=case.redraws + 1) if redraw else replace(case, age=case.age + 1)
            if len(case.panels) == 1 and aged.waited == OVERDUE_BLOCKS and not case.upheld:
                _doubt(state, case)
            if aged.age < (CHALLENGE_TERM_BLOCKS if case.charge is Charge.WITHHOLDING else TERM_BLOCKS):
                widened = replace(aged, sitting=len(case.panels[-1]))
                state.trials.cases[key] = widened if juries.is_hung(state, aged) else aged
            elif _owner_is_absent(state, case) and not idle:
                state.trials.cases[key] = juries.adjourn(state, case)
            elif len(case.panels) < TERMS:
                state.trials.cases[key] = juries.with_new_panel(state, case, voters)
            else:
                del state.trials.cases[key]
                news += [] if idle else _expire(view, state, case)
    challenges = (case for case in state.trials.cases.values() if case.charge is Charge.WITHHOLDING)
    for owner in (case.accused[0] for case in challenges if case.adjourned or len(case.panels) > 1):
        state.training.resting[owner] = max(state.training.resting.get(owner, 0), state.height + 1)
    juries.start_challenges(state, voters)
    juries.start_trials(state, voters, idle=idle)
    juries.call_examiners(state, voters)
    return news


def behind_bans(news: Iterable[LedgerEvent]) -> list[Case]:
    """Each case once, although a wrong tile also bans its attester."""
    banning = {item.case.accusation: item.case for item in news if item.event == "banned" and item.case}
    return list(banning.values())


def accusation_of(case: Case) -> Accusation:
    return read_as(case.accusation, Accusation)
