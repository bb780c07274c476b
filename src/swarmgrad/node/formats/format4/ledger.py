"""Checks the certificates of a ledger of format 4 or 5, and follows its state from block to block.

A block that a quorum has committed obeys the rules, so they are applied here and not checked again. They are
that release's rules, and must not follow today's.
"""

from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.crypto.keys import Verifier
from swarmgrad.node.formats.format3.records import AUDITED, COMMIT
from swarmgrad.node.formats.format4 import cases, hands, records, roll, seating
from swarmgrad.node.formats.format4.hands import DRAW_BYTES
from swarmgrad.node.formats.format4.lanes import LANES, NOTHING_OWED, RESEND_STEPS, Dues
from swarmgrad.node.formats.format4.records import Block, Origin, Round, Run, Signed, Work
from swarmgrad.node.formats.format4.state import Case, State
from swarmgrad.node.formats.records import Certificate, Commit, decode, marked, require

FULL_EFFORT = 8


def genesis(run: Run, run_id: bytes) -> State:
    origin, beacon = run.origin or Origin(), derive("genesis", run_id)
    members = list(run.founders)
    state = State(run, run_id, beacon, beacon[:DRAW_BYTES], run.start, members, [0] * len(members))
    state.away, state.away_since = {*origin.absent, *origin.former}, dict.fromkeys(origin.absent, 0)
    state.banned, state.dealt = set(origin.banned), origin.dealt
    state.returned, state.probation = hands.inherited(run, origin.unused), dict(origin.probation)
    state.founding_members = max(len(members), run.rules.planned_peers, run.rules.min_peers)
    state.issued_invitations = state.unused_invitations = max(0, run.rules.planned_peers - len(members))
    state.layout = seating.roster(state).dealt(beacon)
    hands.deal(state)
    return state


def accept(before: State, commit: Commit, run_id: bytes, verifier: Verifier) -> tuple[Block, State]:
    block: Block = decode(commit.block, Block)
    height, tip = before.height + 1, digest(commit.block)
    require((block.height, block.parent) == (height, before.tip), f"block {height} is misplaced")

    def is_valid(phase: int, certificate: Certificate | None) -> bool:
        signers = set(marked(certificate.signers)) if certificate else set()
        if not certificate or not signers <= before.voters or 3 * len(signers) <= 2 * len(before.voters):
            return False
        seats, count = before.layout.seats, before.layout.committees
        committees = (before.voters.intersection(seats[first::count]) for first in range(count))
        if phase == AUDITED and any(2 * len(each & signers) <= len(each) for each in committees):
            return False
        message = derive("vote", run_id, height, certificate.round, phase, tip)
        keys = [before.members[peer].bls_key for peer in sorted(signers)]
        return verifier.bls_verify(keys, message, certificate.signature)

    valid = is_valid(COMMIT, commit.certificate) and (not block.work or is_valid(AUDITED, commit.audit))
    require(valid, f"block {height} lacks a valid certificate")
    return block, _extend(before, block, tip)


def _extend(before: State, block: Block, tip: bytes) -> State:
    state, dues = before.draft(), hands.dues_of(before)
    state.height, state.tip, state.beacon = block.height, tip, digest(block.beacon)
    state.clock += block.seconds
    if block.seconds or block.work:
        state.recent_ticks = [*state.recent_ticks[-7:], block.seconds]
    for peer in marked(block.parent_certificate.signers) if block.parent_certificate else ():
        state.unanswered.discard(peer)
        state.seen[peer] = state.height
    opened = [case for entry in block.entries if (case := _enter(before, state, entry, dues))]
    veto = not block.work and cases.justifies_veto(before, opened)
    state.vetoes += veto
    if block.work:
        _take_step(before, state, block.work, dues)
    if block.redraw:
        state.returned += hands.kept(state)
        state.lanes, state.draw = NOTHING_OWED, state.beacon[:DRAW_BYTES]
    hasty = block.redraw or block.handover or (before.handing_over and not block.work)
    cases.summon(before, state, hasty=hasty, idle=not (block.work or hasty or veto))
    seating.reseat(before, state, block)
    if state.halted_at:
        cases.review(state)
    hands.deal(state)
    return state


def _enter(before: State, state: State, entry: records.Entry, dues: Dues) -> Case | None:
    """Returns the case that the entry opens."""
    match entry:
        case records.Verdict():
            cases.rule(before, state, entry)
        case records.Equivocation():
            state.banned.add(entry.first.signer)
        case records.Lapse():
            seating.lapse(state, entry.owner)
        case records.Confirmed(trainer=peer):
            effort, draw = before.efforts.get(peer, FULL_EFFORT), dues.batch(peer).draw
            state.rounds[Round(peer, dues.step, entry.state_hash, effort, draw, dues.lane.columns)] = (
                entry.digests
            )
        case records.Application():
            roll.admit(before, state, entry)
        case Signed():
            return _note(before, state, entry)
    return None


def _note(before: State, state: State, signed: Signed) -> Case | None:
    peer = signed.signer
    match statement := records.read(signed):
        case records.Accusation():
            return cases.accuse(before, state, signed, statement)
        case records.Presence():
            roll.announce(state, peer, statement)
        case records.Invitations():
            roll.declare(before, state, statement)
        case records.Fitness():
            cases.report(before, state, peer, fit=statement.fit)
        case records.Effort():
            state.efforts[peer] = statement.effort
        case records.Deferral():
            turn, lanes = statement.step + LANES - state.step - 1, state.lanes
            state.lanes = (*lanes[:turn], lanes[turn].deferring(peer), *lanes[turn + 1 :])
    return None


def _take_step(before: State, state: State, work: Work, dues: Dues) -> None:
    state.step, state.redraws, state.vetoes = state.step + 1, 0, 0
    state.lanes, state.draw = (*state.lanes[1:], dues.settle(work, state.waivers)), state.beacon[:DRAW_BYTES]
    hands.strike_off(before, state)
    state.rounds = {
        name: digests
        for name, digests in state.rounds.items()
        if state.step - name.step < RESEND_STEPS and (name.step < state.step or work.unused(name.peer))
    }
    audited = {decode(note.body, records.AuditNote).target for note in work.audits}
    for peer in state.probation.keys() & (before.trainers if state.run.draws_trainers else audited):
        if 2 * len(work.unused(peer)) <= len(work.slices):
            state.probation[peer] -= 1
            state.unproven_steps.pop(peer, None)
            if not state.probation[peer]:
                del state.probation[peer]
                state.uncounted.add(peer)
