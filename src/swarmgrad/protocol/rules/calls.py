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

from msgspec import UNSET
from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules import clock, crews, leaders, odds, pace, roll, workers
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.ring import Ring
from swarmgrad.protocol.rules.state import Call, State
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.entries import Tally
from swarmgrad.protocol.types.run import PeerId

GAIN, REST_SECONDS = Fraction(1, 8), 240
"""A call must promise this gain, and as much again for each recent call. One ceases to count in each rest."""
OLD_STEPS, OLD_SECONDS = 3, clock.HOUR_SECONDS
"""A ring that is this old in both ways is replaced for any gain."""
MANY_SETBACKS = 2
"""After so many, a call would hardly get a seed. After more, a ring must have a place for everybody."""
CREW_MS, FEW_CREWS = 160, 24
"""Each crew costs every member about so long for its messages in a step. That matters only above a few."""
TELLING_SEEDS = 3
"""If so many seeds in a row were dear, whoever made them so is probably still there."""
LEADERS_DOUBLINGS = 4
"""Only two certificates are this cheap. The leaders' order cannot pay for a wider choice, as a ring does."""
GATHERED_SHARE = Fraction(4, 5)
"""The first ring waits until so many of the voters are free, since the first few would be one huge crew."""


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
    if state.revision >= 2 and lacks_data(state) and crews.job_rate(draft, rings.ring, free, least):
        return None
    wanted, rate = _best_ring(draft, free, least, hostile)
    if not rate:
        return None
    if state.revision < 2:
        return _review_at_revision_1(draft, wanted, rate, free, least)
    wanted, setbacks = _with_guests(state, wanted), state.training.setbacks
    ring = rings.ring and crews.paced_like(draft, rings.ring, wanted, free, least)
    if ring and rings.reserve:
        reserve = crews.paced_like(draft, rings.reserve, wanted, free, least)
        if _gain(draft, reserve, ring, free, least) >= GAIN / 2:
            ring = replace(reserve, step=ring.step, clock=ring.clock)
    if (
        not (ring and ring.allowance)
        or (setbacks > MANY_SETBACKS and not ring.places.keys() >= crews.within_pace(wanted, free).keys())
        or _gain(draft, _priced_without_seed(wanted), ring, free, least) >= GAIN
    ):
        ring = _without_seed(draft, wanted)
    rings.ring = ring
    may_call = wanted.allowance and setbacks < MANY_SETBACKS
    return wanted if may_call and _is_worth_a_call(draft, wanted, ring, free, least) else None


def _with_guests(state: State, ring: Ring) -> Ring:
    """Only the census is known to hold no more hostile members than the ring allows for."""
    if not ring.allowance:
        return ring
    everybody = state.roll.census.members & roll.members(state)
    members = tuple(sorted(everybody, key=partial(leaders.rank, state.rings.seed)))
    return replace(ring, members=members, guests=everybody.difference(ring.members))


def _is_seeded(ring: Ring) -> bool:
    return ring.allowance > 0 and ring.doublings != odds.HASHED_DOUBLINGS


def _gain(draft: Draft, new: Ring, old: Ring, free: dict[PeerId, int], least: int) -> Fraction:
    """By what share the new ring is quicker. Newcomers with a place in only one ring add their share."""
    if _is_seeded(old):
        slack = crews.spares(draft, old, free, least)
        after, before = (crews.step_rate(draft, ring, free, least, slack) for ring in (new, old))
    else:
        after, before = (crews.job_rate(draft, ring, free, least) for ring in (new, old))
    if not before:
        return Fraction(len(free))
    working = {*crews.within_pace(new, free), *crews.within_pace(old, free)}
    placed = len(working & new.places.keys()) - len(working & old.places.keys())
    return after / before - 1 + Fraction(placed, len(working))


def _is_worth_a_call(draft: Draft, wanted: Ring, ring: Ring, free: dict[PeerId, int], least: int) -> bool:
    """Whatever gain attackers feign, they get a few calls at once, and then one for each rest."""
    state = draft.state
    price = usual_price(wanted.size, wanted.hostile, wanted.allowance, draft.rules.slack)
    if len(prices := state.rings.prices or ()) == TELLING_SEEDS and not _is_old(state, ring):
        price = max(price, min(prices))
    gain = _gain(draft, replace(wanted, doublings=price), ring, free, least)
    recent = max(0, -((state.clock - (state.rings.rested_at or 0)) // REST_SECONDS))
    return gain >= GAIN * (1 + recent) or (gain > 0 and not recent and _is_old(state, ring))


def _is_old(state: State, ring: Ring) -> bool:
    return state.training.step >= ring.step + OLD_STEPS and state.clock >= ring.clock + OLD_SECONDS


def _review_at_revision_1(
    draft: Draft, wanted: Ring, rate: Fraction, free: dict[PeerId, int], least: int
) -> Ring | None:
    """A ring keeps its pace, with some leeway. A gain of a quarter brings a call, and so do setbacks."""
    state, ring, setbacks = draft.state, draft.state.rings.ring, draft.state.training.setbacks
    leeway = Fraction(6, 5) if state.training.step >= OLD_STEPS else 2
    wanted = replace(wanted, pace_ms=int(wanted.pace_ms * leeway))
    present = crews.job_rate(draft, ring, free, least)
    gains = rate >= present * Fraction(5, 4) or (ring and _is_old(state, ring) and rate > present)
    if ring and (ring.allowance or wanted.allowance) and setbacks < MANY_SETBACKS and not gains:
        return None
    at_once = _without_seed(draft, wanted)
    if (
        not wanted.allowance
        or setbacks > MANY_SETBACKS
        or crews.job_rate(draft, at_once, free, least) > present
    ):
        state.rings.ring = at_once
    return wanted if wanted.allowance else None


def lacks_data(state: State) -> bool:
    """Whether the last try failed for want of batches. No ring would help, and a call would get no seed."""
    last = state.training.previous
    kinds = {work.certified.kind for work in last.works if work.certified} if last else set()
    return "missing" in kinds and "root" not in kinds


def _priced_without_seed(ring: Ring) -> Ring:
    hashed = replace(ring, allowance=odds.HASHED_ODDS, doublings=odds.HASHED_DOUBLINGS)
    if hashed.need(0) <= ring.hostile:
        return hashed
    members = tuple(member for member in ring.members if member not in (ring.guests or ()))
    return replace(ring, members=members, guests=UNSET, allowance=0, doublings=0)


def _without_seed(draft: Draft, ring: Ring) -> Ring:
    if not (ring := _priced_without_seed(ring)).allowance:
        return ring
    # The keys must count, or attackers could work out the order first, and then join at the right numbers.
    members = draft.state.roll.keys, bitmap.pack(ring.members), ring.hostile
    guests = [bitmap.pack(ring.guests)] if ring.guests else []
    return _shuffled(ring, derive("hashed ring", draft.domain.run_id, *members, *guests))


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
        pace_ms=pace_ms,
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
    count = max(FEW_CREWS, isqrt(workload.step_batches * pace_ms // CREW_MS))
    return min(
        draft.state.roll.census.size // count, pool // -(-workload.step_batches // workload.job_batches)
    )


def usual_price(size: int, hostile: int, allowance: int, slack: int) -> int:
    """That of the first crew's certificate, which is sent as soon as it has enough signers."""
    return odds.doublings(0, odds.need_of(size, hostile, allowance)(slack) + slack, slack)


def call_for(state: State, ring: Ring) -> None:
    """Only in the block that opens a try, since no honest member has signed a share of that try before."""
    state.rings.odds_left -= ring.allowance
    state.rings.calls += 1
    state.rings.call = Call(ring=ring)
    if state.revision >= 2:
        state.rings.rested_at = max(state.clock, state.rings.rested_at or 0) + REST_SECONDS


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


def conclude(draft: Draft) -> None:
    """A call ends with its try."""
    rings, call, draft.state.rings.call = draft.state.rings, draft.state.rings.call, None
    if not (call and call.seed):
        return
    if call.ring.doublings <= LEADERS_DOUBLINGS:
        rings.seed = call.seed
    if draft.state.revision < 2:
        rings.ring = _shuffled(call.ring, call.seed)
    else:
        _consider(draft, _shuffled(call.ring, call.seed))


def _consider(draft: Draft, new: Ring) -> None:
    """The present ring stays if the new one's seed was so dear that it is the slower."""
    state, rings, old = draft.state, draft.state.rings, draft.state.rings.ring
    free = crews.answering(state, workers.free(draft.rules, state))
    least = workers.least_signers(draft.rules, state)
    if old and _is_seeded(old) and _gain(draft, new, old, free, least) < 0:
        rings.ring = replace(old, step=new.step, clock=new.clock)
    else:
        rings.ring = new
    rings.prices = (*(rings.prices or ()), new.doublings)[-TELLING_SEEDS:]
    everybody = state.roll.census.members & roll.members(state)
    kept = [ring for ring in (rings.reserve, old, new) if ring and _is_seeded(ring)]
    rings.reserve = max(
        kept, key=lambda ring: len(replace(ring, crew_size=0).cut(everybody, 1)), default=UNSET
    )
