"""When and how the swarm gets a new ring.

A call fixes the new ring's members as a try opens. The signature on one of that try's certified updates then
gives the seed that shuffles them. Nobody can know it before, since one of its signers is honest. A call
spends its odds even if it fails, since attackers may have withheld the seeds.

Two kinds of ring need no seed, and serve at once. A plain ring spends no odds, because each of its
certificates has more signers than there are hostile members. Small swarms never have another kind. A hashed
ring is shuffled by the hash of its members, and its crews are large enough for all that attackers can try.
"""

from fractions import Fraction
from functools import partial
from math import isqrt

from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules import clock, leaders, odds, pace, roll
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.ring import Ring
from swarmgrad.protocol.rules.state import Call, State
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.entries import Tally
from swarmgrad.protocol.types.run import PeerId

WORTHWHILE_GAIN = Fraction(5, 4)
OLD_STEPS, OLD_SECONDS = 3, clock.HOUR_SECONDS
"""A ring that is this old in both ways is replaced for any gain."""
SETBACKS_TO_CALL = 2
"""After so many a new ring is called for even without a gain. After more, one without a seed takes over."""
CREW_MS, FEW_CREWS = 160, 24
"""Each crew costs every member about so long for its messages in a step. That matters only above a few."""
LEEWAY, FIRST_LEEWAY = Fraction(6, 5), 2
"""A member keeps its place until it states so many times the longest time with which the ring began.

A run's first rings allow more, since their times were taken before the machines were under load.
"""
LEADERS_DOUBLINGS = 4
"""Only two certificates are this cheap. The leaders' order cannot pay for a wider choice, as a ring does."""
GATHERED_SHARE = Fraction(4, 5)
"""The first ring waits until so many of the voters are free, since the first few would be one huge crew."""


def within_pace(ring: Ring, free: dict[PeerId, int]) -> dict[PeerId, int]:
    return {member: ms for member, ms in free.items() if ms <= ring.pace_ms and member in ring.places}


def review(draft: Draft, free: dict[PeerId, int], least: int) -> Ring | None:
    """Take a better ring if one needs no seed. Returns the ring that the next try should call for, if any."""
    state, rings = draft.state, draft.state.rings
    hostile = roll.hostile(draft.rules, state.roll.census)
    if rings.ring and hostile and not rings.ring.hostile:
        # A founder that trained alone must not go on alone, or give the seed for those who have joined.
        rings.ring = None
    # The larger the swarm, the longer it takes to get ready. A small one does not wait at all.
    may_wait = rings.ring is None and state.clock + clock.MIN_TICK_SECONDS <= hostile
    if len(free) <= hostile or (may_wait and len(free) < GATHERED_SHARE * len(state.seats.voters)):
        return None
    if state.revision >= 2 and lacks_data(state) and _rate(draft, rings.ring, free, least):
        return None
    wanted, rate = _best_ring(draft, free, least, hostile)
    if not rate or not _is_worthwhile(draft, wanted, rate, free, least):
        return None
    at_once = _without_seed(draft, wanted)
    if (
        not wanted.allowance
        or state.training.setbacks > SETBACKS_TO_CALL
        or _rate(draft, at_once, free, least) > _rate(draft, rings.ring, free, least)
    ):
        rings.ring = at_once
    return wanted if wanted.allowance else None


def lacks_data(state: State) -> bool:
    """Whether the last try failed for want of batches. No ring would help, and a call would get no seed."""
    last = state.training.previous
    kinds = {work.certified.kind for work in last.works if work.certified} if last else set()
    return "missing" in kinds and "root" not in kinds


def _without_seed(draft: Draft, ring: Ring) -> Ring:
    hashed = replace(ring, allowance=odds.HASHED_ODDS, doublings=odds.HASHED_DOUBLINGS)
    if hashed.need(0) > ring.hostile:
        return replace(ring, allowance=0, doublings=0)
    # The keys must count, or attackers could work out the order first, and then join at the right numbers.
    members = draft.state.roll.keys, bitmap.pack(ring.members), ring.hostile
    return _shuffled(hashed, derive("hashed ring", draft.domain.run_id, *members))


def _shuffled(ring: Ring, seed: bytes) -> Ring:
    return replace(ring, members=tuple(sorted(ring.members, key=partial(derive, "place", seed))))


def _best_ring(draft: Draft, free: dict[PeerId, int], least: int, hostile: int) -> tuple[Ring, Fraction]:
    """The ring that a call would ask for now, before its shuffle, and its rate."""
    state, slack = draft.state, draft.rules.slack
    allowance = odds.allowance(state.rings.odds_left, state.rings.calls)
    price = usual_price(len(free), hostile, allowance, slack)

    def rate_of(size: int, pace_ms: int, crew_size: int = 0) -> Fraction:
        if size <= hostile or size < least:
            return Fraction(0)
        crew = max(least, odds.need_of(size, hostile, allowance, price)(slack)) + slack
        return pace.rate(max(1, size // max(crew, crew_size)), draft.rules.workload.step_batches, pace_ms)

    pace_ms = pace.choose(free.values(), hostile, state.training.setbacks, rate_of, least)
    pool = [member for member, ms in free.items() if ms <= pace_ms]
    pool.sort(key=partial(leaders.rank, state.rings.seed))
    crew_size = _crew_size(draft, len(pool), pace_ms)
    rate = rate_of(len(pool), pace_ms, crew_size)
    shuffle_pays = rate and odds.need_of(len(pool), hostile, allowance, price)(0) <= hostile
    ring = Ring(
        members=tuple(pool),
        hostile=hostile,
        allowance=allowance if shuffle_pays else 0,
        pace_ms=int(pace_ms * (LEEWAY if state.training.step >= OLD_STEPS else FIRST_LEEWAY)),
        longest_ms=pace.longest(free.values(), hostile, state.training.setbacks),
        step=state.training.step,
        clock=state.clock,
        crew_size=crew_size,
    )
    return ring, rate


def _crew_size(draft: Draft, pool: int, pace_ms: int) -> int:
    """A large swarm cuts only so many crews that their messages take about as long as a job.

    Those crews have members to spare, so that a few silent ones hold nobody up. They can still fill a step.
    """
    workload = draft.rules.workload
    crews = max(FEW_CREWS, isqrt(workload.step_batches * pace_ms // CREW_MS))
    return min(
        draft.state.roll.census.size // crews, pool // -(-workload.step_batches // workload.job_batches)
    )


def usual_price(size: int, hostile: int, allowance: int, slack: int) -> int:
    """That of the first crew's certificate, which is sent as soon as it has enough signers."""
    return odds.doublings(0, odds.need_of(size, hostile, allowance)(slack) + slack, slack)


def _rate(draft: Draft, ring: Ring | None, free: dict[PeerId, int], least: int) -> Fraction:
    if ring is None:
        return Fraction(0)
    working = within_pace(ring, free)
    crews = ring.cut(working, least, draft.rules.slack)
    return pace.rate(len(crews), draft.rules.workload.step_batches, max(working.values(), default=1))


def _is_worthwhile(draft: Draft, wanted: Ring, rate: Fraction, free: dict[PeerId, int], least: int) -> bool:
    state, ring = draft.state, draft.state.rings.ring
    if (
        ring is None
        or not (ring.allowance or wanted.allowance)
        or state.training.setbacks >= SETBACKS_TO_CALL
    ):
        return True
    present = _rate(draft, ring, free, least)
    is_old = state.training.step >= ring.step + OLD_STEPS and state.clock >= ring.clock + OLD_SECONDS
    return rate >= present * WORTHWHILE_GAIN or (is_old and rate > present)


def call_for(state: State, ring: Ring) -> None:
    """Only in the block that opens a try, since no honest member has signed a share of that try before."""
    state.rings.odds_left -= ring.allowance
    state.rings.calls += 1
    state.rings.call = Call(ring=ring)


def after_tally(draft: Draft, tally: Tally) -> Call | None:
    """The open call keeps the cheapest seed among the try's tallies that are enough by themselves."""
    call, attempt, signers = draft.state.rings.call, draft.state.training.current, tally.signed.signers
    if not (call and attempt and attempt.number == tally.try_number and tally.result.kind == "root"):
        return call
    for number, work in enumerate(attempt.works):
        if work.name == tally.job and set(signers).issubset(work.crew):
            price = odds.doublings(number, len(work.crew), len(work.crew) - len(signers))
            is_cheaper = not call.seed or price < call.ring.doublings
            if is_cheaper and attempt.ring.is_enough(signers, attempt.least):
                # A check of several tallies together would let a leader shift their signatures at will.
                message = draft.domain.share(attempt.number, work.name, tally.result)
                draft.check_bls(signers, message, tally.signed.signature)
                return Call(replace(call.ring, doublings=price), derive("seed", tally.signed.signature))
    return call


def conclude(state: State) -> None:
    """A call ends with its try."""
    rings, call, state.rings.call = state.rings, state.rings.call, None
    if call and call.seed:
        rings.ring = _shuffled(call.ring, call.seed)
        if call.ring.doublings <= LEADERS_DOUBLINGS:
            rings.seed = call.seed
