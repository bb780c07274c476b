"""The candidate formats of rounding.md, imitated in NumPy.

    python journal/rounding_formats.py GRADIENTS.npy

The file holds several batches' gradients at one point, each cut into blocks: [batches, blocks, 128].
"""

import sys
from functools import partial, reduce

import numpy as np

CHANCE = np.random.default_rng(0)
ROTATION = reduce(np.kron, [np.array([[1, 1], [1, -1]])] * 7) / 128**0.5 * CHANCE.choice([-1, 1], (128, 1))
TINY = 1e-300


def rotated(blocks, bits):
    turned = blocks @ ROTATION
    step = 2 * abs(turned).max(1, keepdims=True) / (2**bits - 1)
    return (turned + step * (CHANCE.random(blocks.shape) - 0.5)) @ ROTATION.T


def even(blocks, bits):
    step = abs(blocks).max(1, keepdims=True) / (2 ** (bits - 1) - 1) + TINY
    return np.floor(blocks / step + CHANCE.random(blocks.shape)) * step


def small_float(blocks, bits):
    top = abs(blocks).max(1, keepdims=True) + TINY
    sizes = abs(blocks) / top
    step = np.maximum(2 ** np.floor(np.log2(sizes + TINY)), 2.0 ** (2 - 2 ** (bits - 1)))
    return np.sign(blocks) * np.floor(sizes / step + CHANCE.random(blocks.shape)) * step * top


def logarithm(blocks, bits, group):
    values = blocks.reshape(-1, group)
    top = abs(values).max(1, keepdims=True)
    values = np.where(abs(values) < top * 2.0**-32, 0, values)
    least = np.where(values != 0, abs(values), np.inf).min(1, keepdims=True)
    levels = 2 ** (bits - 1) - (values == 0).any(1, keepdims=True)
    step = np.where(top > 0, np.log(top / least + TINY) + 0.2, 1) / (levels - 1)
    factors = np.exp(step * (CHANCE.random(values.shape) - 0.5)) * (step / 2) / np.sinh(step / 2)
    return (values * factors).reshape(blocks.shape)


FORMATS = [partial(rotated, bits=3), partial(rotated, bits=4), partial(even, bits=4)]
FORMATS += [partial(small_float, bits=bits) for bits in (4, 5)]
FORMATS += [partial(logarithm, bits=b, group=g) for b, g in [(3, 32), (4, 128), (4, 64), (4, 32), (5, 128)]]

if __name__ == "__main__":
    gradients = np.load(sys.argv[1])
    squares = (gradients**2).mean(0)
    for rounding in FORMATS:
        errors = np.mean([(rounding(blocks) - blocks) ** 2 for blocks in [*gradients] * 2], 0)
        shares = errors[squares > 0] / squares[squares > 0]
        print(
            f"{rounding.func.__name__} {rounding.keywords}: whole {errors.sum() / squares.sum():.3f}, "
            f"mean {shares.mean():.3g}, worst {shares.max():.3g}, zeros moved {errors[squares == 0].any()}"
        )
