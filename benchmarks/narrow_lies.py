"""How far does one false tile move a slice, if the lie covers only some of its blocks? Real codec."""

import numpy as np

from swarmgrad.crypto.hashing import derive
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision

ROWS, COLUMNS, FLOATS = 8, 4, 1 << 20
codec, draws = Codec(FLOATS, COLUMNS, Precision()), np.random.default_rng(0)
radius = 2 * (FLOATS / COLUMNS) ** 0.5
rows = [[draws.standard_normal(FLOATS, np.float32) for _ in range(COLUMNS)] for _ in range(ROWS)]


def tile(row, vectors, limit):
    inputs = [codec.encode(vector, derive("input", row, i))[0] for i, vector in enumerate(vectors)]
    return codec.tile(0, inputs, limit, derive("tile", row)).data


def final(tiles):
    return codec.decode("slice", 0, codec.slice(0, tiles, [COLUMNS] * ROWS, radius, b"").data)


honest = [tile(row, vectors, radius) for row, vectors in enumerate(rows)]
for chunks in 1, 32, 256:
    aim = np.zeros(FLOATS, np.float32)
    aim[: FLOATS // chunks] = 1
    aim /= np.linalg.norm(codec.take(0, aim))
    lies = (
        tile(0, [vector + np.float32(size * radius) * aim for vector in rows[0]], np.inf)
        for size in (0.5, 1, 4)
    )
    shift = max((final([lie, *honest[1:]]) - final(honest)) @ codec.take(0, aim) for lie in lies)
    print(f"a lie in 1/{chunks} of the slice moves it by {shift / radius:.3f} radii")
