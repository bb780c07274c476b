"""What would it cost to add gradients without rounding, so that a short fingerprint proves each sum?

    python benchmarks/exact_sums.py TEXT code=octaves/halves/even,row=3/6/22/100,scales=0/4

Real gradients of the `text` model are rounded to values that add exactly. A line gives their errors beside
those of the product's codec, the entropy of an input and of a row's sum, and the time of a fingerprint.
journal/tile-checks.md has the results.
"""

import time
from pathlib import Path
from typing import Literal

import numpy as np
from lie_weights import Swarm
from msgspec import Struct
from numpy.typing import NDArray
from sweeping import rounded, sweep

from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.lab.planting.plot import Training
from swarmgrad.numeric.codec import GROUP_FLOATS, Codec
from swarmgrad.numeric.specs import Precision

Values = NDArray[np.float64]
"""The last two axes are groups, and the values of one."""

WARM_STEPS, GRADIENTS = 40, 100
OCTAVES = 24
"""A group's unit is so many powers of two under its largest value, at most."""
PRIME, PROJECTIONS, COEFFICIENT_BITS = 2**31 - 1, 8, 14


class Case(Struct, frozen=True):
    code: Literal["octaves", "halves", "even"] = "octaves"
    """Levels at each power of two, also halfway between them, or evenly spaced within a group."""
    row: int = 6
    scales: int = 0
    """Each value gets a fixed factor of its own, from a range of so many powers of ten."""
    width: int = 64
    batch: int = 2


def power_under(sizes: Values) -> Values:
    return np.ldexp(0.5, np.frexp(sizes)[1])


def typical(values: Values) -> Values:
    """For each group, the power of two under the geometric mean of the sizes that are not zero."""
    logs = np.log2(np.abs(values), where=values != 0, out=np.zeros_like(values))
    return 2 ** np.floor(logs.sum(-1, keepdims=True) / np.maximum((values != 0).sum(-1, keepdims=True), 1))


def rounding(values: Values, code: str, chance: np.random.Generator) -> Values:
    step = typical(values) / 2 if code == "even" else power_under(np.abs(values)) / (1 + (code == "halves"))
    step = np.maximum(step, power_under(np.abs(values).max(-1, keepdims=True)) / 2**OCTAVES)
    return np.floor(values / step + chance.random(values.shape)) * step


def bits(values: Values) -> float:
    """For each value: its sign, its raw inner bits, and the entropy of its first and last bit's places."""
    fractions, exponents = np.frexp(np.abs(values) / typical(values))
    whole = np.ldexp(fractions, 53).astype(np.int64)
    lengths = np.where(whole, 54 - np.frexp(whole & -whole)[1], 0)
    used = np.broadcast_to(values.any(-1, keepdims=True), values.shape)
    counts = np.unique((64 * exponents + lengths)[used], return_counts=True)[1]
    places = -(counts * np.log2(counts / counts.sum())).sum()
    raw = (whole != 0).sum() + np.maximum(lengths - 2, 0).sum()
    return float(places + raw) / values.size + 8 / GROUP_FLOATS


def fingerprint(values: Values, challenge: bytes) -> NDArray[np.int64]:
    """Linear in the values, modulo a prime. A real one must also draw its primes from the challenge."""
    chance = np.random.default_rng(list(challenge))
    across = chance.integers(1 << COEFFICIENT_BITS, size=(GROUP_FLOATS, PROJECTIONS)).astype(np.float64)
    along = chance.integers(PRIME, size=(len(values), PROJECTIONS))
    fractions, exponents = np.frexp(values @ across)
    whole = np.ldexp(fractions, 53).astype(np.int64) % PRIME
    # Modulo this prime, 2**31 is one.
    return ((whole << (exponents - 53) % 31) % PRIME * along % PRIME).sum(0) % PRIME


def passes(tile: Values, inputs: Values) -> bool:
    challenge = digest(tile.tobytes())
    total = sum(fingerprint(given, challenge) for given in inputs)
    return bool((total % PRIME == fingerprint(tile, challenge)).all())


def error(sums: Values, rows: Values) -> float:
    """A sum's squared error over its inputs' squares, for each value by itself, as AdamW would meet it."""
    squares = np.square(rows).sum((0, 1))
    return rounded((np.square(sums - rows.sum(1)).sum(0)[squares > 0] / squares[squares > 0]).mean())


def todays_tile(row: Values, number: int) -> Values:
    """With the residue, which the next tile carries."""
    codec = Codec(row[0].size, 1, Precision(4, 8, 8))
    packed = [codec.encode(given.ravel(), derive("input", number, n))[0] for n, given in enumerate(row)]
    return sum(codec.decode("input", 0, data) for data in packed)[: row[0].size].reshape(row[0].shape)


def measure(text: Path, case: Case) -> dict[str, float]:
    swarm, chance = Swarm(text, Training(width=case.width)), np.random.default_rng(0)
    for _ in range(WARM_STEPS):
        swarm.calm_step()
    swarm.case = Training(peers=GRADIENTS, width=case.width, batch=case.batch)
    flat = np.stack(swarm.gradients(GRADIENTS))[: GRADIENTS // case.row * case.row].astype(np.float64)
    flat *= 10 ** chance.uniform(0, case.scales, flat.shape[1])
    groups = flat.shape[1] // GROUP_FLOATS
    rows = flat[:, : groups * GROUP_FLOATS].reshape(-1, case.row, groups, GROUP_FLOATS)
    inputs = rounding(rows, case.code, chance)
    tiles, began = inputs.sum(1), time.process_time()
    honest = passes(tiles[0], inputs[0])
    seconds = (time.process_time() - began) / (case.row + 1)
    lie = tiles[0].copy()
    lie.flat[np.where(lie == 0, np.inf, np.abs(lie)).argmin()] *= 2
    return {
        "error": error(tiles, rows),
        "error today": error(np.stack([todays_tile(row, n) for n, row in enumerate(rows)]), rows),
        "input bits": round(bits(inputs[0, :3]), 1),
        "tile bits": round(bits(tiles[:3]), 1),
        "fingerprint ns": rounded(1e9 * seconds / tiles[0].size),
        "the sum passes": honest,
        "the least lie passes": passes(lie, inputs[0]),
    }


if __name__ == "__main__":
    sweep(__doc__, Case, measure)
