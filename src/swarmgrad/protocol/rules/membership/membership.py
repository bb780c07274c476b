"""Ledger rules for coming, going and seating. Only a ban changes the voters without a new layout."""

from collections.abc import Collection, Iterable, Sequence
from fractions import Fraction
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from swarmgrad.protocol.rules.membership.resting import lacks_owners, narrowed, preferred_owners
from swarmgrad.protocol.rules.parts.grid import (
    Hold,
    Layout,
    capture_odds,
    committee_count,
    draw_layout,
    fewest_voters,
    quorum,
)
from swarmgrad.protocol.rules.parts.lines import step_odds
from swarmgrad.protocol.rules.state import clock, roll
from swarmgrad.protocol.rules.state.state import LedgerEvent, Roster, State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, Signed, Work, require
from swarmgrad.protocol.types.run import Member, PeerId, Rules, Run, name_peers
from swarmgrad.protocol.types.statements import Presence

FIRST_DEALS = 16
"""A run plans for so many layouts while its members arrive, and twice as many as its steps call for."""
NOTICE_BLOCKS = 2
"""A layout is announced this far ahead, so that peers can dial their new neighbours."""
ROSTER_BLOCKS = 14
"""A leader knows its beacon early, and could try its allies' comings and goings until a column fell to them.
So wherever they are enough to take one, the deal comes up to this many leaders after the roster."""
ROLL_CALL_BLOCKS = 12
"""A coming layout is given up after so many blocks in which none of its voters has newly answered."""
GATHERING_SECONDS = 600
"""The longest that a large swarm gathers changes for its next layout."""
CONTRIBUTORS_PER_SEAT = 3
"""The most without a vote. Voters then fill half of the rows, so a step needs none of the others."""
PROBATION_BATCHES = 3
"""The confirmed batches that end probation."""
PROBATION_STEPS = 64
"""After so many steps without one, it makes way. A large swarm allows a little longer."""
DOUBT_STEPS = 4
"""A contributor without a vote is doubted once so many of its gradients in a row are missing."""
TURN_STEPS = 8
"""Where more wait for a seat than there are places, they take turns of so many steps."""
HOLD_STEPS = 256
"""How long a grid stays as narrow as departures have made it."""
NO_ROOM_ON_PROBATION = "too many peers are on probation: try later"


class _Seating(NamedTuple):
    voters: list[PeerId]
    hostile: int
    whole: bool
    """It is of the whole roll, and not only of those whom the present layout has counted."""


def _active(state: State) -> list[PeerId]:
    """Until the first step, those who wait have nothing to do, and need not show that they are there."""
    gone = (
        state.membership.banned
        | state.membership.away
        | (set() if state.first_step else state.membership.waiting)
    )
    return [PeerId(peer) for peer in range(len(state.membership.members)) if peer not in gone]


def _tenth(seats: Sequence[PeerId]) -> int:
    return max(1, len(seats) // 10)


def _has_room_on_probation(state: State) -> bool:
    """The doubted take room even once they have gone, or fresh keys could waste checks without end."""
    membership = state.membership
    gone = (membership.away | membership.banned) - membership.doubted.keys()
    return len(membership.probation.keys() - gone) < CONTRIBUTORS_PER_SEAT * len(membership.layout.seats)


def check_room_on_probation(state: State) -> None:
    require(_has_room_on_probation(state), NO_ROOM_ON_PROBATION)


def announce(view: View, state: State, signed: Signed, presence: Presence) -> list[LedgerEvent]:
    """It need hold no news, since a lost disk has only its nonce to tell. Each height allows a member one."""
    peer, rules = signed.signer, view.run.rules
    require(
        peer < len(state.membership.members) and peer not in state.membership.banned,
        "a presence from a non-member",
    )
    oldest = max(state.membership.announced.get(peer, 0) + 1, state.height - rules.absence_blocks)
    if not presence.leaving:  # Or one that a liar has kept back would seat a member who has long been silent.
        oldest = max(oldest, clock.ticks_ago(view.state, clock.ABSENCE_TICKS))
    require(oldest <= presence.height <= state.height, "a stale presence")
    member, moves = state.membership.members[peer], changes_standing(state, peer, presence)
    if moves and not presence.leaving and peer in state.membership.probation:
        check_room_on_probation(state)
        require(peer not in state.suspended("probationer"), "it is the turn of other applicants")
    if presence.leaving and presence.for_good:
        require(not roll.is_indispensable(rules, state, peer), "a leaver that the run cannot do without")
    view.check_signed(signed)

    # A leaver that is behind may have signed later presences in a past life, which must not bring it back.
    state.membership.announced[peer] = state.height if presence.for_good else presence.height
    state.membership.seen[peer] = state.height
    _note_votes(state, view.grid.voters & {peer}, presence.height - 1)
    state.membership.members[peer] = Member(member.key, member.bls_key, member.bls_proof, presence.address)
    (state.membership.offering.add if presence.offering else state.membership.offering.discard)(peer)
    for labels, label in (state.membership.names, presence.name), (state.membership.teams, presence.team):
        if label or peer in labels:
            labels[peer] = label
    state.membership.unanswered.discard(peer)
    if not moves:
        return []
    if presence.leaving:
        roll.mark_away(state, peer, for_good=presence.for_good)
        return [LedgerEvent("left", peer, "for good" if presence.for_good else "")]
    roll.mark_back(state, peer)
    return [LedgerEvent("readmitted", peer)]


def changes_terms(state: State, peer: PeerId, presence: Presence) -> bool:
    recorded = (
        state.membership.members[peer].address,
        peer in state.membership.offering,
        state.membership.names.get(peer, ""),
        state.membership.teams.get(peer, ""),
    )
    return (presence.address, presence.offering, presence.name, presence.team) != recorded


def changes_standing(state: State, peer: PeerId, presence: Presence) -> bool:
    if presence.leaving and presence.for_good and peer in state.membership.away_since:
        return True
    return presence.leaving != (peer in state.membership.away)


def _promotions(rules: Rules, state: State) -> int:
    """How many more strangers may get a vote in the next layout.

    Even if all are hostile, the hostile stay under a third of its seats. Only a swarm that is tiny or at
    its floor takes more, since it could not grow otherwise.
    """
    membership, layout = state.membership, state.membership.layout
    if not _seating(rules, state).whole:
        return len(membership.probation)  # Nobody is seated until there are enough for the new floor.
    safe = (len(layout.seats) - 3 * layout.hostile - 1) // 2
    coming = membership.uncounted - membership.away - membership.banned
    return max(safe, _tenth(layout.seats)) - len(coming)


def count_confirmed(view: View, state: State, authors: Iterable[PeerId], work: Work) -> list[LedgerEvent]:
    """A gradient's batches count towards probation if the step used most of it. The earliest pass first."""
    rules, membership = view.run.rules, state.membership
    probation, batches = membership.probation, view.batches * view.run.task.local_steps
    for peer in probation.keys() & authors:
        if work.share_of(peer) >= 0.5:
            probation[peer] = max(0, probation[peer] - batches)
    lapsed = membership.away.union(membership.banned, membership.doubted, view.benched)
    ready = sorted(peer for peer, left in probation.items() if not left and peer not in lapsed)
    passed = ready and ready[: max(0, _promotions(rules, state))]
    for peer in passed:
        roll.promote(state, peer)
    return [LedgerEvent("promoted", peer) for peer in passed]


def _review_contributors(view: View, state: State, work: Work) -> list[LedgerEvent]:
    """Voters repeat a gradient whether or not it comes, and a lie costs an exchange.

    So contributors without a vote that lie or give nothing are doubted, and share a few places. Those on
    probation must not keep others out, and so wait ever longer.
    """
    membership, step, news = state.membership, state.training.step, []
    term, refuted = PROBATION_STEPS + _tenth(membership.layout.seats) - 1, state.suspended("author")
    membership.doubted = {peer: until for peer, until in membership.doubted.items() if until > step}
    for peer in membership.layout.probationers:
        if peer not in refuted and work.share_of(peer) >= 0.5:
            membership.unproven_steps.pop(peer, None)
            if peer not in state.trials.marks:
                membership.doubted.pop(peer, None)
        elif peer in view.authors or peer in view.benched or peer in membership.doubted:
            membership.unproven_steps[peer] = steps = membership.unproven_steps.get(peer, 0) + 1
            if steps >= DOUBT_STEPS or peer in refuted:
                membership.doubted[peer] = step + PROBATION_STEPS
            present = peer in membership.probation and peer not in membership.away | membership.banned
            if steps > term and present and _others_want_its_place(state):
                del membership.unproven_steps[peer], membership.doubted[peer]
                roll.mark_away(state, peer)
                state.suspend(peer, "probationer")
                news.append(LedgerEvent("suspended", peer, "probationer"))
    return news


def _others_want_its_place(state: State) -> bool:
    crowded = len(state.membership.doubted) > _tenth(state.membership.layout.seats)
    return crowded or not _has_room_on_probation(state)


def note_signers(state: State, signers: bytes) -> None:
    peers = bitmap.unpack(signers)
    state.membership.unanswered.difference_update(peers)
    for peer in peers:
        state.membership.seen[peer] = state.height


def _note_votes(state: State, voters: Iterable[PeerId], height: int) -> None:
    """These have signed something at that height or later, however long it took to get into a block."""
    if (voted := state.membership.voted) is not UNSET:
        for peer in voters:
            voted[peer] = max(voted[peer], height)


def first_layout(run: Run, state: State) -> Layout:
    return _draw(run, state, _roster(run.rules, state), 0)


def reseat(view: View, state: State, block: Block) -> list[LedgerEvent]:
    """Evict the long absent, and move to a new layout when one is due and its voters have answered.

    Leaders can evict a peer by omitting it from their blocks. That gains them nothing: it stays on the
    roll, and the roll sets the fewest seats.
    """
    rules = view.run.rules
    if block.parent_certificate:
        _note_votes(state, bitmap.unpack(block.parent_certificate.signers), view.state.height)
    if block.present:
        _note_votes(state, bitmap.among(block.present.signers, view.grid.voters), view.state.height)
    news = roll.expire(view.run, state) if block.seconds else []
    roll.enrol(rules, state)
    absent = _absentees(view, state, block)
    if state.membership.next_layout:
        absent = sorted({*absent, *_call_roll(view, state, state.membership.next_layout, block)})
    for peer in absent:
        roll.mark_away(state, peer)
    if block.work:
        news += _review_contributors(view, state, block.work)

    if block.redraw:
        drawn = _draw(view.run, state, _seated(state), state.membership.redraws)
        state.membership.layout = narrowed(state, drawn, deal_odds(view.run, state.membership.deals))
        state.membership.layout_since = state.height
        state.membership.redraws += 1
    if state.membership.layout_since == state.height:
        state.membership.layout_tries = state.tries
    if block.work:
        _add_contributors(state)
    if state.membership.next_layout is None:
        _prepare_layout(view, state, block)
    return [*news, *(LedgerEvent("evicted", peer) for peer in absent)]


def _add_contributors(state: State) -> None:
    """A member's gradients count at once. Only its vote must wait for a layout that nobody could steer."""
    layout = state.membership.layout
    if (added := _contributors(state, layout.seats, layout.probationers)) != layout.probationers:
        state.membership.layout = replace(layout, probationers=added)


def _out_of_turn(state: State, places: int, waiting: list[PeerId]) -> set[PeerId]:
    if len(waiting) <= places:
        return set()
    first = state.training.step // TURN_STEPS * places % len(waiting)
    return set([*waiting[first:], *waiting[:first]][places:])


def _contributors(state: State, seats: Sequence[PeerId], kept: Sequence[PeerId] = ()) -> tuple[PeerId, ...]:
    """Who has a place without a vote, beginning with those who are `kept`.

    Probation goes first, since nothing else ends it. The wait for a vote may have no end, so those who
    wait take turns.
    """
    membership, places = state.membership, CONTRIBUTORS_PER_SEAT * len(seats)
    if len(membership.members) == len(seats):
        return tuple(kept)

    others, doubted = sorted(set(_active(state)).difference(seats)), membership.doubted
    resting = _out_of_turn(state, places, [peer for peer in others if peer in membership.waiting])
    kept = [peer for peer in kept if peer not in resting]
    due = sorted(
        set(others).difference(kept, resting),
        key=lambda peer: (peer in membership.waiting, peer not in membership.probation, peer),
    )
    spare = max(0, _tenth(seats) - len(doubted.keys() & kept))
    added = (*kept, *(p for p in due if p not in doubted), *[p for p in due if p in doubted][:spare])
    return added[: max(len(kept), places)]


def _call_roll(view: View, state: State, layout: Layout, block: Block) -> set[PeerId]:
    """Begin the coming layout, give it up, or wait. Returns those whose silence has made it fail."""
    if len(state.membership.unanswered) < len(view.state.membership.unanswered):
        state.membership.answered_at = state.height
    voters, due = view.grid.voters, block.redraw or state.height >= state.membership.next_layout_at
    # A voter that is leaving stays until its seat goes, but nobody else that is away will come.
    gone = {
        peer for peer in state.membership.away if peer not in voters or peer in state.membership.unanswered
    }
    ready = _has_quorum(
        view.state, layout.seats, gone | state.membership.unanswered | _too_late(view, block.redraw)
    )
    overdue = not ready and state.height >= state.membership.answered_at + ROLL_CALL_BLOCKS
    silent = (
        state.membership.unanswered - state.membership.away - state.membership.banned if overdue else set()
    )
    if due and ready and not block.interlude:
        state.membership.layout, state.membership.layout_since = layout, state.height
        state.membership.uncounted -= state.membership.counted_next
    # It may wait an hour for an exchange to end, and neither its roster nor its answers last that long.
    horizon = clock.ticks_ago(state, clock.ABSENCE_TICKS)
    state.membership.unanswered.update(peer for peer in layout.seats if state.membership.seen[peer] < horizon)
    if ready and block.interlude:
        old = state.height >= state.membership.next_layout_at + ROLL_CALL_BLOCKS
        over = old and set(layout.seats) != set(_seating(view.run.rules, state).voters)
    else:
        over = due and (ready or overdue or not _has_quorum(state, layout.seats, gone))
    if over:
        state.membership.next_layout, state.membership.unanswered = None, set()
    return silent


def _too_late(view: View, redraw: bool) -> set[PeerId]:
    """Those whose answers do not count in the next block, so that `coming_voters` need not expect them.

    A redraw is in a hurry, and takes the answers of voters that the last block has shown to be alive.
    """
    state, prompt = view.state, view.grid.voters if redraw else ()
    return {
        peer
        for peer in state.membership.unanswered
        if peer not in prompt or state.membership.seen[peer] < state.height
    }


def _absentees(view: View, state: State, block: Block) -> list[PeerId]:
    """Beats may come far faster than steps, so they count only for voters, whom the quorum depends on."""
    limit = clock.ticks_ago(state, clock.ABSENCE_TICKS)
    if block.state_hash:
        limit = max(limit, state.height - view.run.rules.absence_blocks)
    strict = max(limit, clock.absent_before(state, hurried=not (block.state_hash or block.seconds)))
    if min(seen := state.membership.seen) >= strict:
        return []
    enrolled_at = {} if state.membership.enrolled_at is UNSET else state.membership.enrolled_at
    return [
        peer
        for peer in _active(state)
        if max(seen[peer], enrolled_at.get(peer, 0)) < (strict if peer in view.grid.voters else limit)
    ]


def _prepare_layout(view: View, state: State, block: Block) -> None:
    if state.membership.roster is None and _layout_is_due(view, state, block):
        state.membership.roster = _roster(view.run.rules, state)
        state.membership.counted_next = (
            set(state.membership.uncounted) if _seating(view.run.rules, state).whole else set()
        )
        if state.follows(2):
            state.membership.counted_next &= roll.members(state)
    if state.membership.roster and state.membership.roster.deal_at <= state.height:
        state.membership.next_layout = layout = _draw(view.run, state, state.membership.roster, 0)
        state.membership.roster, state.membership.answered_at = None, state.height
        state.membership.next_layout_at = state.height + NOTICE_BLOCKS
        # An entry in this very block is an answer, unless it may have waited until its author went.
        fresh = not block.seconds and block.state_hash
        heard = {peer for peer in layout.seats if state.membership.seen[peer] == state.height and fresh}
        state.membership.unanswered = set(layout.seats) - (heard - view.grid.voters)


def _has_quorum(state: State, seats: Collection[PeerId], unanswered: set[PeerId]) -> bool:
    voters = set(seats) - state.membership.banned
    return len(voters - unanswered) >= quorum(len(voters))


def owes_answer(view: View, peer: PeerId) -> bool:
    """The coming layout waits for a presence of this peer's. A voter's vote usually makes that needless."""
    state = view.state
    if not state.membership.next_layout or peer not in state.membership.unanswered:
        return False
    due = peer not in view.grid.voters or view.height >= state.membership.next_layout_at
    return due and not _has_quorum(state, state.membership.next_layout.seats, state.membership.unanswered)


def coming_voters(view: View, *, redraw: bool) -> list[frozenset[PeerId]]:
    """The other set of voters that the next block may seat, if there is one."""
    if redraw not in view.coming:
        state, layout = view.state, view.state.membership.next_layout
        view.coming[redraw] = []
        if layout and (redraw or view.height >= state.membership.next_layout_at):
            voters = frozenset(layout.seats) - state.membership.banned
            if voters != view.grid.voters and _has_quorum(state, voters, _too_late(view, redraw)):
                view.coming[redraw] = [voters]
    return view.coming[redraw]


def layout_is_ready(view: View) -> bool:
    """The coming layout waits only for a block that is no interlude."""
    state, layout = view.state, view.state.membership.next_layout
    due = view.height >= state.membership.next_layout_at
    return layout is not None and due and _has_quorum(state, layout.seats, state.membership.unanswered)


def is_due_a_seat(state: State, peer: PeerId) -> bool:
    """A roster or a layout that is already fixed will make it a voter, even if it has left since."""
    dealt = state.membership.next_layout.seats if state.membership.next_layout else ()
    return peer not in state.membership.banned and peer in (
        *dealt,
        *(state.membership.roster.voters if state.membership.roster else ()),
    )


def can_spare(state: State, peer: PeerId) -> bool:
    """No layout that is already dealt needs its vote, even if none of those who have left ever comes back."""
    layouts = (
        layout.seats
        for layout in (state.membership.layout, state.membership.next_layout)
        if layout and peer in layout.seats
    )
    return all(_has_quorum(state, seats, {p for p in seats if roll.has_left(state, p)}) for seats in layouts)


def _layout_is_due(view: View, state: State, block: Block) -> bool:
    rules, age = view.run.rules, state.height - state.membership.layout_since
    if state.tries - state.membership.layout_tries + NOTICE_BLOCKS >= rules.layout_blocks:
        return True
    # New links cost more in a large swarm, so it gathers changes for longer.
    gathered = age >= len(state.membership.layout.seats) // 32 or age * clock.pace(state) >= GATHERING_SECONDS
    urgent = block.redraw or not (block.state_hash or block.seconds)
    return (gathered or urgent) and (
        seating_is_outdated(rules, state) or lacks_owners(state, state.membership.layout)
    )


def seating_is_outdated(rules: Rules, state: State) -> bool:
    (voters, hostile, _), layout = _seating(rules, state), state.membership.layout
    if set(voters) != set(layout.seats) or (state.follows(2) and hostile > layout.hostile):
        return True
    return set(_contributors(state, voters)) != set(layout.probationers)


def needs_handover(rules: Rules, state: State) -> bool:
    """Whether a later layout would depend less on members that are away than an earlier one does."""

    def dependence(seats: Collection[PeerId]) -> tuple[bool, int]:
        return not _has_quorum(state, seats, state.membership.away), len(
            state.membership.away.intersection(seats) - state.membership.banned
        )

    now, fresh = dependence(state.membership.layout.seats), dependence(_seating(rules, state).voters)
    coming = dependence(state.membership.next_layout.seats) if state.membership.next_layout else now
    return coming < now or fresh < max(now, coming)


def could_gain_votes(rules: Rules, state: State, gone: set[PeerId]) -> bool:
    """Whether a new layout would have more votes to spare, even if those who are `gone` kept their seats."""

    def spare(seats: Collection[PeerId]) -> int:
        voters = set(seats) - state.membership.banned
        return len(voters - gone - state.membership.away) - quorum(len(voters))

    return spare(_seating(rules, state).voters) > max(spare(state.membership.layout.seats), -1)


def awaits_layout(view: View) -> bool:
    """Whether more blocks would change the seats by themselves."""
    rules, state = view.run.rules, view.state
    changing = state.membership.roster or state.membership.next_layout or seating_is_outdated(rules, state)
    return bool(changing) and _has_quorum(state, _seating(rules, state).voters, state.membership.away)


def could_go_on(rules: Rules, state: State, gone: set[PeerId]) -> bool:
    """Whether a new layout would have a quorum without these, and without those who are away."""
    return _has_quorum(state, _seating(rules, state).voters, state.membership.away | gone)


def lack_of_members(view: View) -> str:
    """Whom the first step still waits for, if anybody."""
    joined, needed = view.joined, min(view.members_to_begin, view.voters_to_begin)
    if joined >= view.voters_to_begin:
        return ""
    if joined < needed:
        return f"{joined} of the {needed} peers that the run needs have joined"
    if not view.state.membership.waiting:
        return "the run begins once more of the invited have joined"
    return f"{joined} peers have joined, and the run begins once no other has for a minute"


def cause_of_wait(view: View) -> str:
    """Why the first step cannot be taken although enough have joined, if that is so."""
    rules, state = view.run.rules, view.state
    if not len(view.grid.voters) < view.voters_to_begin <= roll.size(state):
        return ""
    seats, absent = (
        _seating(rules, state).voters,
        state.membership.away_since.keys() - state.membership.banned,
    )
    if absent and (len(seats) < view.voters_to_begin or not _has_quorum(state, seats, state.membership.away)):
        return f"too few members are awake for the first step; missing: {name_peers(absent)}"
    return ""


def _seating(rules: Rules, state: State) -> _Seating:
    """Who sits in the next layout.

    The roll may have grown while too few are awake for its new floor. Until they are, the seats still pass
    among those whom the present layout has counted. Its bound on the hostile holds for any choice of them.
    """
    hostile, seated = roll.hostile(rules, state), set(state.membership.layout.seats)
    voters = _fill_floor(state, hostile, set())
    raised = state.follows(2) and seated and hostile > state.membership.layout.hostile  # By an upgrade too.
    if (state.membership.uncounted or raised) and not _has_quorum(state, voters, state.membership.away):
        former, bound = (
            state.membership.away - state.membership.away_since.keys(),
            min(hostile, state.membership.layout.hostile),
        )
        counted = _fill_floor(state, bound, (state.membership.uncounted | former) - seated)
        if len(counted) >= fewest_voters(bound) and _has_quorum(state, counted, state.membership.away):
            return _Seating(counted, bound, whole=False)
    return _Seating(voters, hostile, whole=True)


def _fill_floor(state: State, hostile: int, barred: set[PeerId]) -> list[PeerId]:
    """Those present, and enough of the latest absentees for the floor."""
    seated = set(state.membership.layout.seats)
    voteless = barred.union(state.membership.probation, state.membership.waiting)
    voters = [peer for peer in _active(state) if peer not in voteless]
    absent = (state.membership.away - voteless) | (seated - set(voters))
    absent = {peer for peer in absent if not hostile or roll.is_covered(state, peer)}
    # Those who are off the roll come last. They are needed only while unused invitations swell it.
    reserves = roll.latest_first(absent - state.membership.banned, state.membership.away_since, seated)
    if len(voters) < quorum(floor := fewest_voters(hostile)):
        # Only leavers can begin such a layout. The dead may have lost their seats later, but will not answer.
        oldest = state.height - ROLL_CALL_BLOCKS
        reserves.sort(
            key=lambda peer: peer not in state.membership.away_since or state.membership.seen[peer] <= oldest
        )
    return sorted(voters + reserves[: max(0, floor - len(voters))])


def _roster(rules: Rules, state: State) -> Roster:
    voters, hostile, _ = _seating(rules, state)
    probationers = _contributors(state, voters)
    willing = preferred_owners(state, voters)
    dialable = tuple(peer for peer in willing if state.membership.members[peer].address)
    capturable = capture_odds(len(voters), committee_count(len(voters), len(voters), hostile), hostile) > 0
    wait = min(ROSTER_BLOCKS, len(voters) // 16) if capturable else 0
    return Roster(tuple(voters), willing, dialable, probationers, hostile, state.height + wait)


def _seated(state: State) -> Roster:
    layout = state.membership.layout
    # Not today's addresses: a leader's allies could hide theirs to steer the deal.
    willing, dialable = layout.seats[: layout.willing], layout.seats[: layout.dialable]
    return Roster(
        tuple(sorted(layout.seats)), willing, dialable, layout.probationers, layout.hostile, state.height
    )


def deal_odds(run: Run, deal: int) -> Fraction:
    """The chance of a captured committee that a run's nth layout may take, however many there will be."""
    return step_odds(FIRST_DEALS + 2 * (run.founded.steps - run.start) // run.rules.layout_blocks, deal)


def _draw(run: Run, state: State, roster: Roster, squeeze: int) -> Layout:
    willing, dialable = set(roster.willing), set(roster.dialable)
    state.membership.deals += 1
    odds, old, step = deal_odds(run, state.membership.deals), state.membership.layout, state.training.step
    voters, hostile = roster.voters, roster.hostile
    hold = (
        old.hold if old.hold and step < old.hold.until_step and len(voters) <= old.hold.most_seats else None
    )
    new = draw_layout(
        voters, willing, roster.probationers, state.beacon, squeeze, hostile, dialable, odds, hold
    )
    if len(voters) < len(old.seats) and new.columns != old.columns:
        return replace(new, hold=Hold(step + HOLD_STEPS, len(voters) + hostile, new.committees, new.columns))
    return new
