"""The clipping radius of each slice, and how it follows the inputs.

A radius must let rare, large honest inputs through, so it follows a mean of squares and not a median. Liars
could set such a mean. So it is taken over time for each member by itself, and the loudest third of the
members count as no louder than the rest. A column reports its own inputs' lengths, so its word can narrow
its slice's radius, but can widen it only as far as other columns, or those of an earlier layout, have gone.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from math import frexp, fsum, inf, ldexp, sqrt
from statistics import median_low
from struct import iter_unpack
from typing import NamedTuple

from msgspec import Struct

from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import SliceResult, require
from swarmgrad.protocol.types.run import Calibration, PeerId

DRIFT = 1.25
"""A radius changes by at most this factor in a step. A column's own word adds at most this to its ceiling."""
FEWEST_SPREADS, MOST_SPREADS = 2.0, 2.8
"""Between these, the radius is just wide enough for the farthest input that counts."""
MEDIANS_PER_RADIUS = 1.5
"""Lets the radius rise with the present step's inputs, before their mean over many steps has."""
NORMS_PER_RADIUS = 2.5
"""Keeps the projection, at half the radius, from shrinking gradients that have little noise."""
LONGEST_REACH = 8
"""In radii. Where many members now and then send an input longer than the radius, it is not cut."""
FIRST_PERIOD, LONGEST_PERIOD = 4, 128
"""A radius follows this period's steps and the last's. Early periods are short, and double."""
SAMPLE = 48
"""The lengths of this many members' inputs go into a block."""
LENGTH_BYTES = 2


class Tally(Struct, frozen=True, array_like=True, gc=False):
    """Of the squared distances of some inputs from their steps' means."""

    steps: int = 0
    total: float = 0.0
    peak: float = 0.0

    def join(self, other: "Tally") -> "Tally":
        return Tally(self.steps + other.steps, self.total + other.total, max(self.peak, other.peak))


NOTHING = Tally()


class Gauge(NamedTuple):
    """What the ledger knows of one slice."""

    radius: float
    ceiling: float
    """As wide as this layout's column may make the radius, whatever the others report."""
    wanted: float = 0.0
    """What the column's latest report asked for, if that was refused."""
    peak: float = 0.0
    """The distance of the farthest recent input that counts."""
    latest: float = inf
    """What the last step alone called for. Among few peers that is often chance, so it takes two steps."""
    earlier: Tally = NOTHING
    """A typical member's last period."""
    members: Mapping[PeerId, Tally] = {}

    @property
    def reach(self) -> float:
        """Inputs are clipped at this distance. The slice is then shortened to half the radius regardless."""
        return min(max(self.peak, self.radius), LONGEST_REACH * self.radius)


class Radii(NamedTuple):
    gauges: tuple[Gauge, ...]
    draw: bytes
    """The beacon that draws this period's sample of members."""
    dealt: int = 0
    """The height at which the layout began that these are for."""
    steps: int = 0
    """Since the vector was last cut into another number of slices."""

    @property
    def whole(self) -> float:
        """The radius of the whole vector."""
        return sqrt(fsum(gauge.radius * gauge.radius for gauge in self.gauges))


def first(calibration: Calibration, beacon: bytes) -> Radii:
    return Radii((Gauge(calibration.radius, DRIFT * calibration.radius),), beacon)


def for_layout(radii: Radii, columns: int, dealt: int) -> Radii:
    if len(radii.gauges) != columns:
        # Any slice may now hold what made the widest of the old ones wide.
        squares = [gauge.radius * gauge.radius for gauge in radii.gauges]
        radius = sqrt(max(squares) + median_low(squares) * (len(squares) / columns - 1))
        return Radii((Gauge(radius, DRIFT * radius),) * columns, radii.draw, dealt)
    if dealt == radii.dealt:
        return radii
    # A new column may confirm what the old one was refused, but only by measuring afresh.
    gauges = (
        Gauge(gauge.radius, gauge.wanted) if gauge.wanted else gauge._replace(ceiling=DRIFT * gauge.radius)
        for gauge in radii.gauges
    )
    return radii._replace(gauges=tuple(gauges), dealt=dealt)


def sample(radii: Radii, members: Iterable[PeerId]) -> list[PeerId]:
    """Whose inputs are measured. Others coming or going hardly changes that."""
    return _sample(radii.draw, tuple(members))


@lru_cache(maxsize=2)
def _sample(draw: bytes, members: tuple[PeerId, ...]) -> list[PeerId]:
    drawn = list(members)
    if len(drawn) > SAMPLE:
        drawn.sort(key=lambda peer: derive("radius sample", draw, peer))
    return sorted(drawn[:SAMPLE])


def report(sampled: Sequence[PeerId], tiles: Iterable[tuple[Sequence[PeerId], bytes]]) -> bytes:
    """A `SliceResult.lengths`, from each tile's senders and its `Outcome.lengths`."""
    wanted = set(sampled)
    lengths = {
        peer: packed[place * LENGTH_BYTES :][:LENGTH_BYTES].ljust(LENGTH_BYTES, b"\0")
        for senders, packed in tiles
        for place, peer in enumerate(senders)
        if peer in wanted
    }
    return b"".join(lengths.get(peer, b"") for peer in sampled)


def follow(
    radii: Radii,
    calibration: Calibration,
    sampled: Sequence[PeerId],
    slices: Sequence[SliceResult],
    beacon: bytes,
) -> Radii:
    """The radii after a step."""
    steps, share = radii.steps + 1, 1 / sqrt(len(slices))
    closes = steps % LONGEST_PERIOD == 0 or (steps >= FIRST_PERIOD and steps.bit_count() == 1)
    measured = [
        _measure(gauge, sampled, result, closes) for gauge, result in zip(radii.gauges, slices, strict=True)
    ]
    usual = DRIFT * median_low(wanted for _, wanted in measured)
    gauges = []
    for gauge, wanted in measured:
        granted = min(wanted, max(gauge.ceiling, usual))
        radius = min(max(granted, gauge.radius / DRIFT), gauge.radius * DRIFT)
        radius = min(max(radius, calibration.radius_floor * share), calibration.radius_cap * share)
        gauges.append(gauge._replace(radius=radius, wanted=wanted if wanted > granted else 0.0))
    return Radii(tuple(gauges), beacon if closes else radii.draw, radii.dealt, steps)


def _measure(
    gauge: Gauge, sampled: Sequence[PeerId], result: SliceResult, closes: bool
) -> tuple[Gauge, float]:
    """The gauge with this step's inputs, and the radius that it asks for."""
    (signal, squares), members = _signal_and_noise(sampled, result, gauge.reach), dict(gauge.members)
    for peer, square in squares.items():
        old = members.get(peer, NOTHING)
        members[peer] = Tally(old.steps + 1, old.total + square, square if square > old.peak else old.peak)
    typical = _typical_member(list(members.values()), len(sampled))
    window = gauge.earlier.join(typical)
    spread = sqrt(max(window.total, 0) / max(window.steps, 1))
    peak, median = sqrt(window.peak), sqrt(max(median_low(squares.values() or [0]), 0))
    present = max(MEDIANS_PER_RADIUS * median, NORMS_PER_RADIUS * sqrt(signal))
    wanted = max(min(max(peak, FEWEST_SPREADS * spread), MOST_SPREADS * spread), min(present, gauge.latest))
    gauge = gauge._replace(peak=peak, latest=present)
    gauge = gauge._replace(earlier=typical, members={}) if closes else gauge._replace(members=members)
    # Zeros fit any radius. If most members have sent nothing else, rare inputs still need this one.
    return gauge, wanted if window.peak else max(wanted, gauge.radius)


def _signal_and_noise(
    sampled: Sequence[PeerId], result: SliceResult, reach: float
) -> tuple[float, dict[PeerId, float]]:
    """Estimates of the true gradient's square, and of each sampled input's squared distance from it."""
    senders = bitmap.among(result.contributors, sampled)
    require(len(result.lengths) == LENGTH_BYTES * len(senders), "lengths of other inputs than the sample's")
    count, norm = bitmap.count(result.contributors), min(result.outcome.norm, 1e100)
    squares = [length * length for length in unpack_lengths(result.lengths)]
    if count == 1:  # A lone input has no spread, but must fit within half the radius.
        return 0.0, {peer: 4 * square for peer, square in zip(senders, squares, strict=True)}
    # The mean of a few inputs is longer than the true gradient, by its share of their noise as clipped.
    most = reach * reach
    usual = fsum([square if square < most else most for square in squares]) / max(len(squares), 1)
    signal = max(count * norm * norm - usual, 0) / (count - 1)
    return signal, {peer: square - signal for peer, square in zip(senders, squares, strict=True)}


def _typical_member(tallies: Sequence[Tally], sampled: int) -> Tally:
    """The members' mean, once the loudest have been brought down to the next one."""
    if not tallies:
        return NOTHING
    doubted = min(sampled // 3, len(tallies) // 2)
    loudest = sorted([tally.total / tally.steps for tally in tallies])[-1 - doubted]
    peak = sorted([tally.peak for tally in tallies])[-1 - doubted]
    counts = [tally.steps for tally in tallies]
    mean = fsum(map(min, [tally.total for tally in tallies], [loudest * steps for steps in counts])) / sum(
        counts
    )
    return Tally(max(counts), mean * max(counts), peak)


def pack_lengths(lengths: Iterable[float]) -> bytes:
    """Each to within 0.2%, as eight bits of exponent and eight of fraction. Zero stays zero."""
    parts = map(frexp, lengths)
    codes = (fraction and ((exponent + 126) << 8) + round(512 * fraction) for fraction, exponent in parts)
    return b"".join(min(max(int(code), 0), 0xFFFF).to_bytes(LENGTH_BYTES) for code in codes)


def unpack_lengths(packed: bytes) -> list[float]:
    return [code and ldexp(256 + code % 256, code // 256 - 136) for (code,) in iter_unpack(">H", packed)]
