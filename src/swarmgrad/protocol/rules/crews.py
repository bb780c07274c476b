"""Which members of a ring work in a try, and how many spare members their crews get.

journal/guests-in-the-ring.md has the races that chose these rules and their constants.
"""

from fractions import Fraction

from msgspec import UNSET
from msgspec.structs import replace

from swarmgrad.protocol.rules import clock, filling, pace, tallies
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.ring import Ring
from swarmgrad.protocol.rules.state import State, Try
from swarmgrad.protocol.types.run import PeerId

STEP_MS = 3000
"""About what a step takes beside its jobs. It only weighs smaller crews against larger ones."""
FAILURE_PERCENT, MOST_STRAIN_PERCENT = 12, 36
"""A try with a failed crew adds one for every two crews to the strain, up to so much. Others take one."""
MOST_SPARES = 6
QUIET_TICKS = 2
"""A member that no block has shown for so long has probably vanished. One leader could hide it for less."""
LEEWAYS = 1, Fraction(6, 5), Fraction(3, 2), 2
"""A ring may admit so many times the best pace of a new one, since each member left out makes a gap."""


def within_pace(ring: Ring, free: dict[PeerId, int]) -> dict[PeerId, int]:
    return {member: ms for member, ms in free.items() if ms <= ring.pace_ms and member in ring.places}


def answering(state: State, free: dict[PeerId, int]) -> dict[PeerId, int]:
    """Those who have lately signed something, unless they are few. A quiet one gets no miss."""
    if state.revision < 2 or not (ring := state.rings.ring) or not ring.allowance:
        return free
    heard = {member: ms for member, ms in free.items() if clock.is_heard(state, member, QUIET_TICKS)}
    return heard if len(heard) > 2 * ring.hostile else free


def job_rate(draft: Draft, ring: Ring | None, free: dict[PeerId, int], least: int) -> Fraction:
    """The batches that the ring's crews compute in a millisecond."""
    if ring is None:
        return Fraction(0)
    working = within_pace(ring, free)
    crews = ring.cut(working, least, draft.rules.slack)
    return pace.rate(len(crews), draft.rules.workload.step_batches, max(working.values(), default=1))


def step_rate(draft: Draft, ring: Ring, free: dict[PeerId, int], least: int, slack: int) -> Fraction:
    """The batches that count in a millisecond of a whole step."""
    working, workload = within_pace(ring, free), draft.rules.workload
    if not (crews := min(len(ring.cut(working, least, slack)), workload.step_batches)):
        return Fraction(0)
    batches = min(workload.step_batches, crews * filling.room(draft.run.task, workload))
    return batches / (STEP_MS + Fraction(batches, crews) * max(working.values()))


def paced_like(draft: Draft, ring: Ring, new: Ring, free: dict[PeerId, int], least: int) -> Ring:
    """The same order at the pace that suits it best. That spends no odds, so each try chooses anew."""
    limits = (max(new.pace_ms, min(int(new.pace_ms * leeway), new.longest_ms)) for leeway in LEEWAYS)
    paces = {max(ms for ms in free.values() if ms <= limit) for limit in limits}
    rings = (replace(ring, pace_ms=ms, longest_ms=new.longest_ms) for ms in sorted(paces, reverse=True))
    return max(rings, key=lambda each: job_rate(draft, each, free, least))


def learn(state: State, attempt: Try) -> None:
    """Call this when a try is over."""
    if state.revision >= 2 and attempt.ring.allowance:
        has_failed = not all(tallies.is_delivered(attempt, work) for work in attempt.works)
        strain = (state.rings.strain or 0) + (
            min(FAILURE_PERCENT, len(attempt.works) // 2) if has_failed else -1
        )
        state.rings.strain = min(strain, MOST_STRAIN_PERCENT) if strain > 0 else UNSET


def spares(draft: Draft, ring: Ring, free: dict[PeerId, int], least: int) -> int:
    """As many as the strain pays for. They come after one failure if batches are quick, else after more."""
    slack, strain = draft.rules.slack, draft.state.rings.strain
    if strain and ring.allowance:
        lowest = step_rate(draft, ring, free, least, slack) * Fraction(100 - strain, 100)
        while slack < MOST_SPARES and step_rate(draft, ring, free, least, slack + 1) >= lowest:
            slack += 1
    return slack
