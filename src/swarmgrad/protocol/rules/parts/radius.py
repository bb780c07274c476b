"""The clipping radius of each slice, and how it follows the inputs.

A radius must let rare, large honest inputs through, so it follows a mean of squares and not a median. Liars
could set such a mean. So it is taken over time for each member by itself, and the loudest third of the
members count as no louder than the rest. A column reports its own inputs' lengths, so its word can narrow
its slice's radius, but can widen it only as far as other columns, or those of an earlier layout, have gone.

A class can be too rare for a third of the members to have met it. Others have confirmed each input that
counts, so one that stands out by itself is true, and room is kept for the next of its kind.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from math import frexp, fsum, inf, sqrt
from statistics import median_low
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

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
RARE_MARGIN, RARE_REACH = 2, 64
"""Inputs are not cut up to this multiple of a rare one's distance, or else up to so many radii."""
RARE_MEMORY = 1 << 14
"""That room shrinks to about a third while so many inputs are measured."""
FIRST_PERIOD, LONGEST_PERIOD = 4, 128
"""A radius follows this period's steps and the last's. Early periods are short, and double."""
SAMPLE = 48
"""The lengths of this many members' inputs go into a block."""
LENGTH_BYTES = 2
HEADROOM = 1e10
"""Over the calibration's cap. Gradients that begin near a saddle or an optimum can grow by any factor."""

Table = NDArray[np.float64]
"""One row for each slice. Single operations on floats and `fsum` give the same bits on every machine."""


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
    tallies: bytes = b""
    """This period's, as three doubles for each of the first members in `Radii.tallied`."""
    rare: float = 0.0
    """The distance of the farthest input that has stood out, less what has been forgotten of it."""

    @property
    def reach(self) -> float:
        """Inputs are clipped at this distance. The slice is then shortened to half the radius regardless."""
        usual = min(max(self.peak, self.radius), LONGEST_REACH * self.radius)
        return max(usual, min(RARE_MARGIN * self.rare, RARE_REACH * self.radius))


class Radii(NamedTuple):
    gauges: tuple[Gauge, ...]
    draw: bytes
    """The beacon that draws this period's sample of members."""
    dealt: int = 0
    """The height at which the layout began that these are for."""
    steps: int = 0
    """Since the vector was last cut into another number of slices."""
    tallied: tuple[PeerId, ...] = ()
    """The members that have been in this period's sample."""

    @property
    def whole(self) -> float:
        """The radius of the whole vector."""
        return sqrt(fsum(gauge.radius * gauge.radius for gauge in self.gauges))


def first(calibration: Calibration, beacon: bytes) -> Radii:
    return Radii((Gauge(calibration.radius, DRIFT * calibration.radius),), beacon)


def bounds(calibration: Calibration, *, raised: bool) -> Calibration:
    """From revision 2 the cap is `raised`, and only keeps the radii finite."""
    return replace(calibration, radius_cap=HEADROOM * calibration.radius_cap) if raised else calibration


def for_layout(radii: Radii, columns: int, dealt: int) -> Radii:
    if len(radii.gauges) != columns:
        # Any slice may now hold what made the widest of the old ones wide.
        squares = [gauge.radius * gauge.radius for gauge in radii.gauges]
        radius = sqrt(max(squares) + median_low(squares) * (len(squares) / columns - 1))
        rares = [gauge.rare for gauge in radii.gauges]
        rare = min(max(rares), DRIFT * median_low(rares))  # Or one column's word would become that of all.
        return Radii((Gauge(radius, DRIFT * radius, rare=rare),) * columns, radii.draw, dealt)
    if dealt == radii.dealt:
        return radii
    # A new column may confirm what the old one was refused, but only by measuring afresh.
    gauges = (
        Gauge(gauge.radius, gauge.wanted, rare=gauge.rare)
        if gauge.wanted
        else gauge._replace(ceiling=DRIFT * gauge.radius)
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
    batches: int = 1,
    *,
    capturable: bool = True,
) -> Radii:
    """The radii after a step. They go by one batch's noise, even if each input is the mean of `batches`.

    A column is `capturable` if the hostile could be most of its committee.
    """
    steps, share = radii.steps + 1, 1 / sqrt(len(slices))
    closes = steps % LONGEST_PERIOD == 0 or (steps >= FIRST_PERIOD and steps.bit_count() == 1)
    tallied = tuple(dict.fromkeys((*radii.tallied, *sampled)))
    sent, squares = _squared_lengths(sampled, slices)
    signals, noise = _signal_and_noise(radii.gauges, slices, sent, squares)
    noise *= batches
    tallies = _add(radii.gauges, tallied, sampled, sent, noise)
    medians = _ranked(noise, sent, sent.sum(1) // 2)
    measured = [
        _measure(gauge, signal, median, typical, None if closes else row.tobytes())
        for gauge, signal, median, typical, row in zip(
            radii.gauges,
            signals,
            medians.tolist(),
            _typical_members(tallies, len(sampled)),
            tallies,
            strict=True,
        )
    ]
    usual = DRIFT * median_low(wanted for _, wanted in measured)
    gauges, rares = [], _rare(radii.gauges, sent, noise, tallies[:, list(map(tallied.index, sampled))])
    for (gauge, wanted), result, rare in zip(measured, slices, rares, strict=True):
        granted = min(wanted, max(gauge.ceiling, usual))
        # Among few, one rare input makes a mean that the projection would cut. A lone one is doubled.
        believed = min(rare, DRIFT * median_low(rares)) if capturable else rare
        granted = max(granted, 2 * RARE_MARGIN * believed / max(bitmap.count(result.contributors), 2))
        radius = min(max(granted, gauge.radius / DRIFT), gauge.radius * DRIFT)
        radius = min(max(radius, calibration.radius_floor * share), calibration.radius_cap * share)
        gauges.append(gauge._replace(radius=radius, wanted=wanted if wanted > granted else 0.0, rare=rare))
    return Radii(
        tuple(gauges), beacon if closes else radii.draw, radii.dealt, steps, () if closes else tallied
    )


def _rare(gauges: Sequence[Gauge], sent: NDArray[np.bool], noise: Table, tallies: Table) -> list[float]:
    """An input stands out if it lies beyond the radius, and neither its member's nor most others' do."""
    counts, limits = sent.sum(1), np.square([[gauge.radius] for gauge in gauges])
    steps, total, _ = tallies.transpose(2, 0, 1)
    quiet, beyond = (steps > 1) & (total - noise < (steps - 1) * limits), noise > limits
    farthest = np.sqrt((noise * (quiet & beyond)).max(1, initial=0))
    alone = beyond.sum(1) <= np.maximum(counts // 3, 1)
    kept = np.array([gauge.rare for gauge in gauges]) * (1 - counts / RARE_MEMORY)
    return list(map(float, np.maximum(kept, farthest * alone)))


def _measure(
    gauge: Gauge, signal: float, median_noise: float, typical: Tally, tallies: bytes | None
) -> tuple[Gauge, float]:
    """The gauge with this step's inputs, and the radius that it asks for. No `tallies` end the period."""
    window = gauge.earlier.join(typical)
    spread = sqrt(max(window.total, 0) / max(window.steps, 1))
    peak, median = sqrt(window.peak), sqrt(max(median_noise, 0))
    present = max(MEDIANS_PER_RADIUS * median, NORMS_PER_RADIUS * sqrt(signal))
    wanted = max(min(max(peak, FEWEST_SPREADS * spread), MOST_SPREADS * spread), min(present, gauge.latest))
    earlier = typical if tallies is None else gauge.earlier
    gauge = gauge._replace(peak=peak, latest=present, earlier=earlier, tallies=tallies or b"")
    # Zeros fit any radius. If most members have sent nothing else, rare inputs still need this one.
    return gauge, wanted if window.peak else max(wanted, gauge.radius)


def _squared_lengths(
    sampled: Sequence[PeerId], slices: Sequence[SliceResult]
) -> tuple[NDArray[np.bool], Table]:
    """Whether each slice has an input of each sampled member, and that input's square or else zero."""
    size = max(sampled, default=0) // 8 + 1
    bitmaps = np.frombuffer(
        b"".join(result.contributors[:size].ljust(size, b"\0") for result in slices), np.uint8
    )
    sent = np.unpackbits(bitmaps.reshape(-1, size), axis=1, bitorder="little")[:, list(sampled)].astype(bool)
    sizes = [len(result.lengths) for result in slices]
    require(sizes == (LENGTH_BYTES * sent.sum(1)).tolist(), "lengths of other inputs than the sample's")
    squares = np.zeros(sent.shape)
    squares[sent] = np.square(unpack_lengths(b"".join(result.lengths for result in slices)))
    return sent, squares


def _signal_and_noise(
    gauges: Sequence[Gauge], slices: Sequence[SliceResult], sent: NDArray[np.bool], squares: Table
) -> tuple[list[float], Table]:
    """Estimates of the true gradient's square, and of each sampled input's squared distance from it."""
    # The mean of a few inputs is longer than the true gradient, by its share of their noise as clipped.
    clipped = np.minimum(squares, np.square([[gauge.reach] for gauge in gauges]))
    counts, signals = [bitmap.count(result.contributors) for result in slices], []
    for result, count, row, senders in zip(
        slices, counts, clipped.tolist(), sent.sum(1).tolist(), strict=True
    ):
        norm, usual = min(result.outcome.norm, 1e100), fsum(row) / max(senders, 1)
        signals.append(max(count * norm * norm - usual, 0) / (count - 1) if count > 1 else 0.0)
    # A lone input has no spread, but must fit within half the radius.
    noise = np.where(np.array(counts)[:, None] == 1, 4 * squares, squares - np.array(signals)[:, None])
    return signals, np.where(sent, noise, 0)


def _add(
    gauges: Sequence[Gauge],
    tallied: Sequence[PeerId],
    sampled: Sequence[PeerId],
    sent: NDArray[np.bool],
    noise: Table,
) -> Table:
    """The fields of a `Tally` for each slice and tallied member, with this step's `noise`."""
    packed = bytearray().join(gauge.tallies.ljust(3 * 8 * len(tallied), b"\0") for gauge in gauges)
    tallies = np.frombuffer(packed).reshape(len(gauges), len(tallied), 3)
    places = list(map(tallied.index, sampled))
    steps, total, peak = tallies[:, places].transpose(2, 0, 1)
    tallies[:, places] = np.stack([steps + sent, total + noise, np.maximum(peak, noise)], 2)
    return tallies


def _ranked(values: Table, present: NDArray[np.bool], above: NDArray[np.int64]) -> Table:
    """In each row, the present value that has so many `above` it, or zero if none is present."""
    ordered = np.sort(np.where(present, values, -inf), 1)
    return np.where(present.any(1), ordered[np.arange(len(ordered)), -1 - above], 0)


def _typical_members(tallies: Table, sampled: int) -> list[Tally]:
    """For each slice the members' mean, once the loudest have been brought down to the next one."""
    steps, total, peak = tallies.transpose(2, 0, 1)
    seen = steps > 0
    doubted = np.minimum(sampled // 3, seen.sum(1) // 2)
    loudest = _ranked(total / np.maximum(steps, 1), seen, doubted)
    figures = (
        np.minimum(total, loudest[:, None] * steps),
        steps.sum(1),
        steps.max(1),
        _ranked(peak, seen, doubted),
    )
    return [
        Tally(int(most), fsum(totals) / max(count, 1) * most, highest)
        for totals, count, most, highest in zip(*(figure.tolist() for figure in figures), strict=True)
    ]


def pack_lengths(lengths: Iterable[float]) -> bytes:
    """Each to within 0.2%, as eight bits of exponent and eight of fraction. Zero stays zero."""
    parts = map(frexp, lengths)
    codes = (fraction and ((exponent + 126) << 8) + round(512 * fraction) for fraction, exponent in parts)
    return b"".join(min(max(int(code), 0), 0xFFFF).to_bytes(LENGTH_BYTES) for code in codes)


def unpack_lengths(packed: bytes) -> NDArray[np.float64]:
    codes = np.frombuffer(packed, ">u2").astype(np.int32)
    return np.where(codes > 0, np.ldexp(256.0 + codes % 256, codes // 256 - 136), 0)
