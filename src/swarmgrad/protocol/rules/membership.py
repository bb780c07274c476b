"""Ledger rules for joining, leaving and seating. Only a ban changes the voters without a new layout."""

from swarmgrad.protocol.rules.grid import capture_odds, column_count, draw_layout
from swarmgrad.protocol.rules.state import News, Roster, State
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Application, Block, Entry, Signed, Work, require
from swarmgrad.protocol.types.run import Member, PeerId
from swarmgrad.protocol.types.statements import Presence, read

PRESENCE_BLOCKS = 16
"""How long a signed presence stays fresh."""
NOTICE_BLOCKS = 2
"""A layout is announced this far ahead, so that peers can dial their new neighbours."""
ROSTER_BLOCKS = 14
"""A leader knows its beacon early, and could try its allies' comings and goings until a column fell to them.
So wherever they are enough to take one, the deal comes up to this many leaders after the roster."""
PROBATION_AUDITS = 3
MAX_MEMBERS = 100_000
MISSES_BEFORE_REST = 2
SILENT_MISSES = 4
"""An owner that has cast no vote in as many missed steps is taken for dead, not slow."""
REST_BLOCKS = 24


def _active(state: State) -> list[PeerId]:
    gone = state.banned | state.away
    return [PeerId(peer) for peer in range(len(state.members)) if peer not in gone]


def _check_room_on_probation(state: State) -> None:
    waiting = state.probation.keys() - state.away - state.banned
    require(
        len(waiting) < max(1, len(state.layout.seats) // 10), "too many peers are on probation: try later"
    )


def admit(view: View, state: State, application: Application) -> list[News]:
    member, invitation, verifier = application.member, application.invitation, view.verifier
    known = any(member.key == other.key or member.bls_key == other.bls_key for other in state.members)
    require(not known, "this key is a member already")
    require(len(state.members) < MAX_MEMBERS, "the run is full")
    message = view.domain.application(member)
    if invitation:
        require(invitation.key not in state.invitations, "this invitation has been used")
        granted = verifier.verify(view.run.inviter, view.domain.grant(invitation.key), invitation.grant)
        require(
            granted and verifier.verify(invitation.key, message, invitation.use),
            "this invitation is not valid",
        )
    else:
        require(view.run.rules.admission == "open", "this run admits peers by invitation only")
        _check_room_on_probation(state)
    require(verifier.verify(member.key, message, application.signature), "a forged application")
    require(
        verifier.verify_possession(member.key, member.bls_key, member.bls_proof), "no proof of the BLS key"
    )

    peer = PeerId(len(state.members))
    state.members.append(member)
    state.seen.append(state.height)
    if invitation:
        state.invitations.add(invitation.key)
    else:
        state.probation[peer] = PROBATION_AUDITS
    return [News("joined", peer)]


def announce(view: View, state: State, signed: Signed, presence: Presence) -> list[News]:
    peer = signed.signer
    require(peer < len(state.members) and peer not in state.banned, "a presence from a non-member")
    oldest = max(state.announced.get(peer, 0) + 1, state.height - PRESENCE_BLOCKS)
    require(oldest <= presence.height <= state.height, "a stale presence")
    member, was_away = state.members[peer], peer in state.away
    # Judged before this block's parent certificate, which its proposer's choice of entries does not see.
    seen = view.state.seen[peer] if peer < len(view.state.seen) else state.height
    overdue = state.height - seen >= view.run.rules.absence_blocks // 4
    require(
        overdue or presence.leaving != was_away or presence.address != member.address, "a needless presence"
    )
    if was_away and peer in state.probation and not presence.leaving:
        _check_room_on_probation(state)
    view.check_signed(signed)

    state.announced[peer], state.seen[peer] = presence.height, state.height
    state.members[peer] = Member(member.key, member.bls_key, member.bls_proof, presence.address)
    if presence.leaving == was_away:
        return []
    state.away ^= {peer}
    return [News("left" if presence.leaving else "readmitted", peer)]


def count_audit(state: State, target: PeerId, work: Work) -> list[News]:
    """An ally will vouch for anything, so the newcomer must also have put work before the honest auditors."""
    if target not in state.probation or work.share_of(target) < 0.5:
        return []
    state.probation[target] -= 1
    if state.probation[target]:
        return []
    del state.probation[target]
    return [News("promoted", target)]


def note_signers(state: State, signers: bytes) -> None:
    for peer in bitmap.unpack(signers):
        state.seen[peer] = state.height


def note_deliveries(view: View, state: State, work: Work) -> None:
    """Rest owners whose tiles keep missing. Resting changes neither a peer's column nor its vote."""
    grid = view.grid
    state.resting = {peer: until for peer, until in state.resting.items() if until > state.height}
    missed, state.missed = state.missed, {}
    for column, result in enumerate(work.slices):
        if bitmap.count(result.rows) == len(grid.tiles[column]):
            continue
        voters = grid.column_voters[column]
        delivered = {grid.owner(row, column) for row in bitmap.unpack(result.rows)}
        # A stand-in uploads more, which in a short column would make it late in turn.
        room = (len(voters) - 2) // 3 - sum(peer in state.resting for peer in voters)
        for owner in sorted({grid.owner(row, column) for row in range(grid.rows)} - delivered):
            state.missed[owner] = missed.get(owner, 0) + 1
            dead = state.missed[owner] >= SILENT_MISSES and state.seen[owner] <= state.height - SILENT_MISSES
            if state.missed[owner] >= MISSES_BEFORE_REST and room + dead > 0:
                state.resting[owner] = state.height + REST_BLOCKS
                room -= 1


def reseat(view: View, state: State, block: Block) -> list[News]:
    """Evict the long absent, and move to a new layout when one is due.

    A leader cannot evict a peer by omitting it: any one honest leader in the window includes its presence.
    """
    absent = _evict(view, state)

    if block.redraw:
        # This cannot wait for later beacons, so a roster that would have to wait gives way to the seated.
        roster = _roster(state)
        state.roster = None if roster.deal_at == state.height else state.roster
        _deal(state, roster if roster.deal_at == state.height else _seated(view.state), state.redraws, 0)
        state.redraws += 1
    elif state.next_layout is None:
        if state.roster is None and _layout_is_due(view, state):
            state.roster = _roster(state)
        if state.roster and state.roster.deal_at <= state.height:
            _deal(state, state.roster, 0, NOTICE_BLOCKS)
            state.roster = None
    if state.next_layout and state.next_layout_at == state.height:
        state.layout, state.layout_since, state.next_layout = state.next_layout, state.height, None
    return [News("evicted", peer) for peer in absent]


def _evict(view: View, state: State) -> list[PeerId]:
    limit = state.height - view.run.rules.absence_blocks
    absent = [peer for peer in _active(state) if state.seen[peer] < limit] if min(state.seen) < limit else []
    state.away.update(absent)
    return absent


def changes_members(state: State, entry: Entry) -> bool:
    """Whether a peer joins, leaves or returns by it. Honest voters keep such entries out of a redraw."""
    if isinstance(entry, Signed) and isinstance(presence := read(entry), Presence):
        return presence.leaving != (entry.signer in state.away)
    return isinstance(entry, Application)


def coming_voters(view: View, *, redraw: bool) -> list[frozenset[PeerId]]:
    """Each other set of voters that the next block may seat. That of a redraw depends on whom it evicts."""
    if redraw in view.coming:
        return view.coming[redraw]
    state, layouts = view.state.draft(), []
    state.height += 1
    if state.next_layout and state.next_layout_at == state.height:
        layouts.append(list(state.next_layout.seats))
    if redraw:
        layouts.append(_seating(state)[0])
        _evict(view, state)
        layouts.append(_seating(state)[0])
    groups = (frozenset(seats) - state.banned for seats in layouts)
    return view.coming.setdefault(redraw, [voters for voters in groups if voters != view.grid.voters])


def is_due_a_seat(state: State, peer: PeerId) -> bool:
    """A roster or a layout that is already fixed will make it a voter, even if it has left since."""
    dealt = state.next_layout.seats if state.next_layout else ()
    return peer not in state.banned and peer in (*dealt, *(state.roster.voters if state.roster else ()))


def _layout_is_due(view: View, state: State) -> bool:
    age = state.height - state.layout_since
    if age + NOTICE_BLOCKS >= view.run.rules.layout_blocks:
        return True
    # New links cost more in a large swarm, so it gathers changes for longer.
    return age >= len(state.layout.seats) // 32 and seating_is_outdated(state)


def seating_is_outdated(state: State) -> bool:
    voters, probationers = _seating(state)
    layout = state.layout
    return set(voters) != set(layout.seats) or set(probationers) != set(layout.probationers)


def _seating(state: State) -> tuple[list[PeerId], list[PeerId]]:
    """Who sits in the next layout. At most a quarter of the voters lose their seats at once."""
    active = _active(state)
    seated = set(state.layout.seats) - state.banned
    voters = [peer for peer in active if peer not in state.probation]
    # Somebody must stay to hold the ledger and to take the others' calls, so the dialable go last.
    departing = sorted(seated & state.away, key=lambda peer: (bool(state.members[peer].address), peer))
    kept = departing[max(1, len(seated) // 4) :]
    if not kept and not any(state.members[peer].address for peer in voters):
        kept = [peer for peer in departing if not voters or state.members[peer].address]
    return sorted(voters + kept), [peer for peer in active if peer in state.probation]


def _roster(state: State) -> Roster:
    voters, probationers = _seating(state)
    dialable = tuple(peer for peer in voters if state.members[peer].address)
    capturable = capture_odds(len(voters), column_count(len(voters), len(voters))) > 0
    wait = min(ROSTER_BLOCKS, len(voters) // 16) if capturable else 0
    return Roster(tuple(voters), dialable, tuple(probationers), state.height + wait)


def _seated(state: State) -> Roster:
    layout = state.layout
    # Not today's addresses: a leader's allies could hide theirs to steer the deal.
    dialable = layout.seats[: layout.dialable]
    return Roster(tuple(sorted(layout.seats)), dialable, layout.probationers, state.height)


def _deal(state: State, roster: Roster, squeeze: int, notice: int) -> None:
    state.next_layout = draw_layout(
        roster.voters, set(roster.dialable), roster.probationers, state.beacon, squeeze
    )
    state.next_layout_at = state.height + notice
