"""Torch's random operators, from counter-based draws. The signatures are torch's."""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Generator, Tensor

from swarmgrad.tasks.exact import functions
from swarmgrad.tasks.exact.noise import DRAW_BITS, Key, draws


def _draws(count: int, like: Tensor, generator: Generator | None) -> Tensor:
    """`count` tensors of whole numbers, each of the shape of `like`."""
    if generator is not None and generator.device.type != "cpu":
        raise NotImplementedError
    return draws(Key.draw(generator), count, like.numel(), like.device).view(count, *like.shape)


def uniform(x: Tensor, low: float = 0, high: float = 1, *, generator: Generator | None = None) -> Tensor:
    return (_draws(1, x, generator)[0].float() * 2.0**-DRAW_BITS * (high - low) + low).to(x.dtype)


def normal(x: Tensor, centre: float = 0, spread: float = 1, *, generator: Generator | None = None) -> Tensor:
    """By the Box-Muller transform."""
    depth, turn = (_draws(2, x, generator) + 1).float() * 2.0**-DRAW_BITS
    radius = functions.sqrt(functions.log(depth) * -2)
    return (radius * functions.sin(turn * (2 * torch.pi)) * spread + centre).to(x.dtype)


def bernoulli(x: Tensor, p: Tensor | float | None = None, *, generator: Generator | None = None) -> Tensor:
    return (_draws(1, x, generator)[0] < (x if p is None else p) * 2.0**DRAW_BITS).to(x.dtype)


def _wide_draws(like: Tensor, generator: Generator | None) -> Tensor:
    a, b, c = _draws(3, like, generator)
    wide: Tensor = a << 39 ^ b << 20 ^ c
    return wide


def integers(*arguments: Any, generator: Generator | None = None, **options: Any) -> Tensor:
    *bounds, size = arguments
    low, high = [0, *bounds][-2:]
    out = torch.empty(size, dtype=options.pop("dtype", None) or torch.int64, **options)
    return out.copy_(_wide_draws(out, generator) % (high - low) + low)


def permutation(count: int, *, generator: Generator | None = None, **options: Any) -> Tensor:
    out = torch.empty(count, dtype=options.pop("dtype", None) or torch.int64, **options)
    return out.copy_(_wide_draws(out, generator).argsort(stable=True))


def _filling(empty: Callable[..., Tensor], draw: Callable[..., Tensor]) -> Callable[..., Tensor]:
    def make(model: Sequence[int] | Tensor, *, generator: Generator | None = None, **options: Any) -> Tensor:
        return draw(empty(model, **options), generator=generator)

    return make


SAMPLERS: dict[str, Callable[..., Tensor]] = {
    "uniform": uniform,
    "normal_": lambda x, *spread, **options: x.copy_(normal(x, *spread, **options)),
    "bernoulli": bernoulli,
    "rand": _filling(torch.empty, uniform),
    "rand_like": _filling(torch.empty_like, uniform),
    "randn": _filling(torch.empty, normal),
    "randn_like": _filling(torch.empty_like, normal),
    "randint": integers,
    "randperm": permutation,
}
