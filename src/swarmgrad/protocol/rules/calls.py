"""When and how the swarm gets a new ring.

A call fixes the new ring's members, and names drawers among whom one is honest. Their signatures then give
the seed that shuffles it. A call spends its odds even if it fails, since the last drawer to sign knows the
seed first and can withhold it.

A plain ring is one that spends no odds, because each of its certificates has more signers than there are
hostile members. It needs no seed, so it serves at once. Small swarms never have another kind.
"""

from fractions import Fraction
from functools import partial

from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import clock, closing, leaders, odds, pace, roll, workers
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.ring import Crew, Ring
from swarmgrad.protocol.rules.state import Call, Rings
from swarmgrad.protocol.types.entries import Draw
from swarmgrad.protocol.types.run import PeerId

WORTHWHILE_GAIN = Fraction(5, 4)
OLD_STEPS, OLD_SECONDS = 3, clock.HOUR_SECONDS
"""A ring that is this old in both ways is replaced for any gain."""
SETBACKS_TO_CALL = 2
"""After so many setbacks a new ring is called for even without a gain."""
LARGE_CREW, CALLS_TO_AWAIT = 64, 4
"""All mates send each other their shares. So a swarm waits for so many calls rather than cut such crews."""


def fewest_free(rings: Rings, hostile: int) -> int:
    """For a new ring. If a large swarm's first one were nearly all hostile, its crews would be huge."""
    return 2 * hostile + 1 if rings.ring is None and hostile >= LARGE_CREW else hostile + 1


def awaits_shuffle(rings: Rings) -> bool:
    is_unwieldy = rings.ring and not rings.ring.allowance and rings.ring.hostile >= LARGE_CREW
    return bool(is_unwieldy and rings.call and rings.calls <= CALLS_TO_AWAIT)


def within_pace(ring: Ring, free: dict[PeerId, int]) -> dict[PeerId, int]:
    return {member: ms for member, ms in free.items() if ms <= ring.pace_ms and member in ring.places}


def review(draft: Draft, free: dict[PeerId, int], least: int) -> None:
    """Call for a new ring if one would do better than the present one."""
    rings, hostile = draft.state.rings, roll.hostile(draft.rules, draft.state.roll.census)
    if rings.ring and hostile and not rings.ring.hostile:
        # A founder that trained alone must not go on alone, or draw the seed for those who have joined.
        rings.ring = None
    if rings.call or len(free) < fewest_free(rings, hostile):
        return
    wanted, rate = _best_ring(draft, free, least, hostile)
    if not rate or not _is_worthwhile(draft, wanted, rate, free, least):
        return
    plain = replace(wanted, allowance=0)
    if not wanted.allowance:
        rings.ring = plain
        return
    drawers = _drawers(draft, free, least)
    if not drawers:
        rings.ring = plain
        drawers = _drawers(draft, free, least)
    if not drawers:
        rings.silent = set()
        drawers = _drawers(draft, free, least)
    rings.odds_left -= wanted.allowance
    rings.calls += 1
    rings.call = Call(height=draft.state.height, ring=wanted, drawers=drawers)


def _best_ring(draft: Draft, free: dict[PeerId, int], least: int, hostile: int) -> tuple[Ring, Fraction]:
    """The ring that a call would ask for now, before its shuffle, and its rate."""
    state, slack = draft.state, draft.rules.slack
    allowance = odds.allowance(state.rings.odds_left, state.rings.calls)

    def rate_of(size: int, pace_ms: int) -> Fraction:
        if size <= hostile or size < least:
            return Fraction(0)
        crew = max(least, odds.need_of(size, hostile, allowance)(slack)) + slack
        return pace.rate(max(1, size // crew), draft.rules.workload.step_batches, pace_ms)

    pace_ms = pace.choose(free.values(), hostile, state.training.setbacks, rate_of, least)
    pool = [member for member, ms in free.items() if ms <= pace_ms]
    pool.sort(key=partial(leaders.rank, state.rings.seed))
    rate = rate_of(len(pool), pace_ms)
    shuffle_pays = rate and odds.need_of(len(pool), hostile, allowance)(0) <= hostile
    ring = Ring(
        members=tuple(pool),
        hostile=hostile,
        allowance=allowance if shuffle_pays else 0,
        pace_ms=pace_ms,
        longest_ms=pace.longest(free.values(), hostile, state.training.setbacks),
        step=state.training.step,
        clock=state.clock,
    )
    return ring, rate


def _is_worthwhile(draft: Draft, wanted: Ring, rate: Fraction, free: dict[PeerId, int], least: int) -> bool:
    state, ring = draft.state, draft.state.rings.ring
    if (
        ring is None
        or not (ring.allowance or wanted.allowance)
        or state.training.setbacks >= SETBACKS_TO_CALL
    ):
        return True
    working = within_pace(ring, free)
    crews = ring.cut(working, least, draft.rules.slack)
    present = pace.rate(len(crews), draft.rules.workload.step_batches, max(working.values(), default=1))
    is_old = state.training.step >= ring.step + OLD_STEPS and state.clock >= ring.clock + OLD_SECONDS
    return rate >= present * WORTHWHILE_GAIN or (is_old and rate > present)


def _drawers(draft: Draft, free: dict[PeerId, int], least: int) -> Crew:
    """The present ring's first crew, passing over those who have let a call fail. It may be empty."""
    rings = draft.state.rings
    if rings.ring is None:
        return ()
    return next(rings.ring.tight_crews(within_pace(rings.ring, free).keys() - rings.silent, least), ())


def enter_draw(draft: Draft, draw: Draw) -> None:
    call = draft.state.rings.call
    if call is None or draw.drawer not in call.drawers or draw.drawer in call.draws:
        raise Invalid("a draw that nobody needs")
    draft.check_bls([draw.drawer], draft.domain.draw(call.height), draw.signature)
    call.draws[draw.drawer] = draw.signature


def conclude(draft: Draft) -> bool:
    """End the open call if it has its seed or has closed. Returns whether it has failed."""
    state, rings, call = draft.state, draft.state.rings, draft.state.rings.call
    if call is None:
        return False
    silent = [drawer for drawer in call.drawers if drawer not in call.draws]
    if not silent:
        seed = derive("seed", b"".join(call.draws[drawer] for drawer in call.drawers))
        shuffled = sorted(call.ring.members, key=lambda member: derive("place", seed, member))
        rings.ring, rings.seed = replace(call.ring, members=tuple(shuffled)), seed
        rings.call, rings.silent = None, set()
    elif closing.closes(draft, call):
        workers.add_to_scores(state, silent, 1)
        workers.stand_down(state, silent)
        rings.call = None
        rings.silent.update(silent)
        return True
    return False
