"""Who had a vote at each height of a ledger of format 4 or 5."""

from collections.abc import Collection, Iterable
from typing import NamedTuple

from swarmgrad.node.formats.format4 import roll
from swarmgrad.node.formats.format4.grid import Layout, Roster, capture_odds, committee_count, fewest_voters
from swarmgrad.node.formats.format4.records import Block
from swarmgrad.node.formats.format4.state import State, Term

NOTICE_BLOCKS, ROSTER_BLOCKS, ROLL_CALL_BLOCKS, HANDOVER_BLOCKS = 2, 14, 12, 48


class _Seating(NamedTuple):
    voters: list[int]
    hostile: int
    whole: bool = True


def lapse(state: State, owner: int) -> None:
    last = state.lapses.get(owner)
    times = last.times + 1 if last and state.height < last.until + 1024 else 1
    state.lapses[owner] = Term(state.height + 64 * 4 ** (min(times, 4) - 1), times)


def reseat(before: State, state: State, block: Block) -> None:
    if block.seconds:
        roll.expire(state)
    roll.enrol(state)
    oldest = state.height - _absence_blocks(state)
    absent = {peer for peer in _active(state) if state.seen[peer] < oldest and not before.handing_over}
    if state.next_layout:
        absent |= _call_roll(before, state, state.next_layout, block)
    for peer in absent:
        roll.mark_away(state, peer)
    if block.work and state.run.is_format5:
        _end_probations(state)

    if block.redraw:
        _redraw(state)
    if block.work and (before.checks_are_certain or not state.run.draws_trainers):
        added = _contributors(state, state.layout.seats, state.layout.probationers)
        state.layout = state.layout._replace(probationers=added)
    if state.next_layout is None:
        _prepare_layout(before, state, block)
    if block.handover and not (state.run.is_format5 and state.height <= state.handover_until):
        state.handover_until = state.height + HANDOVER_BLOCKS
    if state.handing_over and not _needs_handover(state):
        state.handover_until = state.height


def roster(state: State) -> Roster:
    voters, hostile, _ = _seating(state)
    willing, seats = _preferred_owners(state, voters), len(voters)
    dialable = tuple(peer for peer in willing if state.members[peer].address)
    capturable = capture_odds(seats, committee_count(seats, seats, hostile), hostile) > 0
    wait = min(ROSTER_BLOCKS, seats // 16) if capturable else 0
    return Roster(tuple(voters), willing, dialable, _voteless(state, voters), hostile, state.height + wait)


def _active(state: State) -> list[int]:
    idle = set() if state.run.is_format5 and state.step > state.run.start else state.waiting
    return sorted(set(range(len(state.members))) - state.banned - state.away - idle)


def _pace(state: State) -> int:
    return sorted([0, 0, *state.recent_ticks])[-2]


def _absence_blocks(state: State) -> int:
    most, seconds = state.run.rules.absence_blocks, _pace(state)
    return min(most, max(4 + len(state.layout.seats) // 128, 1800 // seconds)) if seconds else most


def _seating(state: State) -> _Seating:
    hostile = roll.hostile(state)
    voters = _fill_floor(state, hostile, set())
    if state.run.is_format5 and state.uncounted and not _has_quorum(state, voters, state.away):
        former, bound = state.away - state.away_since.keys(), min(hostile, state.layout.hostile)
        counted = _fill_floor(state, bound, (state.uncounted | former).difference(state.layout.seats))
        if len(counted) >= fewest_voters(bound) and _has_quorum(state, counted, state.away):
            return _Seating(counted, bound, whole=False)
    return _Seating(voters, hostile)


def _fill_floor(state: State, hostile: int, barred: set[int]) -> list[int]:
    seated, since = set(state.layout.seats), state.away_since
    barred = barred.union(state.probation, state.waiting)
    voters = [peer for peer in _active(state) if peer not in barred]
    absent = (state.away - barred) | (seated - set(voters))
    reserves = sorted(absent - state.banned, key=lambda p: (-since.get(p, -1), p not in seated, p))
    return sorted(voters + reserves[: max(0, fewest_voters(hostile) - len(voters))])


def _voteless(state: State, voters: list[int]) -> tuple[int, ...]:
    if state.run.is_format5:
        return _contributors(state, voters, ())
    return tuple(peer for peer in _active(state) if peer in state.probation)


def _has_quorum(state: State, seats: Collection[int], missing: set[int]) -> bool:
    voters = set(seats) - state.banned
    return 3 * len(voters - missing) > 2 * len(voters)


def _call_roll(before: State, state: State, layout: Layout, block: Block) -> set[int]:
    if len(state.unanswered) < len(before.unanswered):
        state.answered_at = state.height
    due = block.redraw or state.height >= state.next_layout_at
    gone = {peer for peer in state.away if peer not in before.voters or peer in state.unanswered}
    ready = _has_quorum(before, layout.seats, gone | state.unanswered | (before.unanswered - before.voters))
    overdue = not ready and state.height >= state.answered_at + ROLL_CALL_BLOCKS
    silent = state.unanswered - state.away - state.banned if overdue else set()
    if due and ready:
        state.layout, state.layout_since = layout, state.height
        state.uncounted -= state.counted_next
    if due and (ready or overdue or not _has_quorum(state, layout.seats, gone)):
        state.next_layout, state.unanswered = None, set()
    return silent


def _preferred_owners(state: State, voters: Iterable[int]) -> tuple[int, ...]:
    willing = [peer for peer in voters if state.members[peer].address or peer in state.offering]
    willing = [peer for peer in willing if peer not in state.away] or willing
    lapsed = {peer: term.times for peer, term in state.lapses.items() if term.until > state.height}
    fewest = min((lapsed.get(peer, 0) for peer in willing), default=0)
    return tuple(peer for peer in willing if lapsed.get(peer, 0) == fewest)


def _lacks_owners(state: State, layout: Layout) -> bool:
    preferred = set(_preferred_owners(state, set(layout.seats) - state.banned))
    committees = (layout.seats[first :: layout.committees] for first in range(layout.committees))
    return bool(preferred) and any(map(preferred.isdisjoint, committees))


def _redraw(state: State) -> None:
    seats, probationers, _, willing, hostile, dialable = state.layout
    again = Roster(tuple(sorted(seats)), seats[:willing], seats[:dialable], probationers, hostile, 0)
    layout = again.dealt(state.beacon, state.redraws)
    while _lacks_owners(state, layout):
        layout = layout._replace(committees=committee_count(len(seats), layout.committees - 1, hostile))
    state.layout, state.layout_since, state.redraws = layout, state.height, state.redraws + 1


def _contributors(state: State, seats: Collection[int], kept: tuple[int, ...]) -> tuple[int, ...]:
    added, placed, room = list(kept), {*seats, *kept}, max(1, len(seats) // 10)
    others = [peer for peer in _active(state) if peer not in placed]
    hostile = planned = roll.hostile(state)
    if state.run.is_format5:
        others.sort(key=lambda peer: (peer not in state.probation, peer in state.waiting))
        planned = roll.planned_hostile(state)
    untried = sum(peer in state.probation for peer in kept)
    for peer in others:
        most = hostile if state.waiting.isdisjoint((peer, *kept)) else planned
        doubted = untried + (peer in state.probation)
        if doubted + min(len(added) + 1 - doubted, most) <= room:
            added.append(peer)
            untried = doubted
    return tuple(added[: max(len(kept), 3 * len(seats))])


def _end_probations(state: State) -> None:
    room = max(1, len(state.layout.seats) // 10)
    for peer in state.layout.probationers:
        if peer in (trying := state.probation.keys() - state.away - state.banned):
            state.unproven_steps[peer] = state.unproven_steps.get(peer, 0) + 1
            if state.unproven_steps[peer] >= 64 + room and len(trying) >= room:
                del state.unproven_steps[peer]
                roll.mark_away(state, peer)


def _prepare_layout(before: State, state: State, block: Block) -> None:
    if state.roster is None and _layout_is_due(before, state, block):
        state.roster = roster(state)
        state.counted_next = set(state.uncounted) if _seating(state).whole else set()
    if state.roster and state.roster.deal_at <= state.height:
        state.next_layout = layout = state.roster.dealt(state.beacon)
        state.roster, state.answered_at, state.next_layout_at = (
            None,
            state.height,
            state.height + NOTICE_BLOCKS,
        )
        fresh = not block.seconds and block.state_hash
        heard = {peer for peer in layout.seats if state.seen[peer] == state.height and fresh}
        state.unanswered = set(layout.seats) - (heard - before.voters)


def _layout_is_due(before: State, state: State, block: Block) -> bool:
    layout, age = state.layout, state.height - state.layout_since
    if age + NOTICE_BLOCKS >= state.run.rules.layout_blocks:
        return True
    gathered = age >= len(layout.seats) // 32 or age * _pace(state) >= 600
    if not (gathered or block.redraw or block.handover or before.handing_over):
        return False
    voters = _seating(state).voters
    same = voters == sorted(layout.seats) and {*_voteless(state, voters)} == {*layout.probationers}
    return not same or _lacks_owners(state, layout)


def _needs_handover(state: State) -> bool:
    def dependence(seats: Collection[int]) -> tuple[bool, int]:
        return not _has_quorum(state, seats, state.away), len(state.away.intersection(seats) - state.banned)

    now, fresh = dependence(state.layout.seats), dependence(_seating(state).voters)
    coming = dependence(state.next_layout.seats) if state.next_layout else now
    return coming < now or fresh < max(now, coming)
