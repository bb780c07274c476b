"""How promptly and how quickly each member sends its inputs, as their owners have timed them.

Nobody is asked for its own speed. A member sends to an owner in every column, so hostile owners can move its
record only by their share of the tiles.
"""

from collections.abc import Collection, Iterable, Sequence
from statistics import median_low
from typing import NamedTuple

from msgspec import Struct

from swarmgrad.protocol.rules.debts import Dues
from swarmgrad.protocol.rules.grid import USUAL_SPEED
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Work
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Tile

TICKS = 128
"""In a step. Times are given in ticks, and fit in a byte."""
MISSING_LAG, LAGGING = 3 * TICKS // 4, TICKS // 5
"""The lag of an input that never came, which is also the most, and the mean lag of a laggard."""
QUICK_UPLOAD = TICKS // 32
"""Added to each upload's time, so that uplinks far quicker than a step needs count as alike."""
TIMED_INPUTS = 2048
"""A larger swarm's columns take turns to report, which keeps blocks small."""
FIRST_PERIOD, PERIOD_STEPS = 2, 16
"""Tiles change hands only as a period ends, which takes new links. Early periods are short, and double."""


class Timing(NamedTuple):
    arrival: int
    """When an input came, after its owner began the height."""
    upload: int
    """How long a whole gradient would take at the rate at which it came."""


def timing(arrival_steps: float, upload_steps: float) -> Timing:
    return Timing(*(min(round(TICKS * steps), 255) for steps in (arrival_steps, upload_steps)))


def middle(timings: Iterable[Timing]) -> Timing:
    return Timing(*map(median_low, zip(*timings, strict=True)))


def pack(timings: Iterable[Timing]) -> bytes:
    return bytes(tick for pair in timings for tick in pair)


def _unpack(packed: bytes) -> list[Timing]:
    return list(map(Timing, packed[::2], packed[1::2]))


def usual_arrival(tiles: Iterable[Tile]) -> float:
    """In steps, that of the middle input."""
    return median_low(b"".join(tile.timings[::2] for tile in tiles)) / TICKS


def is_timed(step: int, column: int, columns: int, members: int) -> bool:
    return (step + column) % min(columns, -(-columns * members // TIMED_INPUTS)) == 0


def report(tiles: Sequence[Tile]) -> bytes:
    """A `SliceResult.timings`."""
    senders = (given.signer for tile in tiles for given in tile.inputs)
    timings = _unpack(b"".join(tile.timings for tile in tiles))
    return pack(found for _, found in sorted(zip(senders, timings, strict=True)))


class Record(NamedTuple):
    """Of one member in one period. A *lag* is how long an input came after its column's middle one."""

    came: int = 0
    missed: int = 0
    lags: int = 0
    uploads: int = 0

    def mean_lag(self, spare: int) -> float:
        """`spare` inputs may be missed, as for one step's audit."""
        return (self.lags + MISSING_LAG * max(self.missed - spare, 0)) / (self.came + self.missed)


class Speeds(Struct, frozen=True):
    known: dict[PeerId, int] = {}
    """Each uplink's speed, as the last period found it."""
    laggards: frozenset[PeerId] = frozenset()
    """Those whose inputs then came far behind the others', or not at all. At most a third of the members."""
    records: dict[PeerId, Record] = {}

    def of(self, peer: PeerId) -> int:
        return 0 if peer in self.laggards else self.known.get(peer, USUAL_SPEED)

    def after(self, step: int, taken: int, dues: Dues, work: Work, excused: Collection[PeerId]) -> "Speeds":
        """`step` is the last of the `taken` steps of this run. The `excused` need not have sent anything."""
        records = self.records.copy()
        for column, result in enumerate(work.slices):
            if len(result.timings) < 2 or not is_timed(step, column, len(work.slices), len(dues.members)):
                continue
            came = dict(zip(bitmap.unpack(result.contributors), _unpack(result.timings), strict=False))
            usual = middle(came.values()).arrival
            for peer in (peer for row in bitmap.unpack(result.rows) for peer in dues.senders(row, column)):
                came_in, missed, lags, uploads = records.get(peer) or Record()
                if found := came.get(peer):
                    lag = min(max(found.arrival - usual, 0), MISSING_LAG)
                    records[peer] = Record(came_in + 1, missed, lags + lag, uploads + found.upload)
                elif peer not in excused:
                    records[peer] = Record(came_in, missed + 1, lags, uploads)
        early = FIRST_PERIOD <= taken < PERIOD_STEPS and taken.bit_count() == 1
        if taken % PERIOD_STEPS and not early:
            return Speeds(self.known, self.laggards, records)
        return self._conclude(records, dues.members, sum(bool(result.timings) for result in work.slices))

    def _conclude(self, records: dict[PeerId, Record], members: Collection[PeerId], spare: int) -> "Speeds":
        uploads = {peer: QUICK_UPLOAD + r.uploads / r.came for peer, r in records.items() if r.came}
        usual = median_low(uploads.values() or [0])
        known = {peer: speed for peer, speed in self.known.items() if peer in members}
        known |= {peer: round(USUAL_SPEED * usual / ticks) for peer, ticks in uploads.items()}
        late = sorted((-lag, peer) for peer, r in records.items() if (lag := r.mean_lag(spare)) > LAGGING)
        return Speeds(known, frozenset(peer for _, peer in late[: len(members) // 3]))
