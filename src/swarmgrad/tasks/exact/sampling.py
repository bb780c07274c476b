"""Torch's random operators, with its signatures.

On any device they follow torch's CPU generator, and give what torch would give on a CPU, up to rounding. So a
task that draws its data from a fixed seed has the same data in exact and in plain arithmetic.
"""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Generator, Tensor

from swarmgrad.tasks.exact import functions

NORMAL_GROUP = 16
"""Torch makes normal values this many at a time: eight cosines, then their eight sines."""
COARSE = 2.0**14


def _on_host(draw: Callable[..., Tensor]) -> Callable[..., Tensor]:
    """For draws that are made of whole numbers, and so are the same on every CPU."""

    def call(
        *arguments: Any, device: Any = None, generator: Generator | None = None, **options: Any
    ) -> Tensor:
        if generator is not None and generator.device.type != "cpu":
            raise NotImplementedError
        return draw(*arguments, device="cpu", generator=generator, **options).to(device)

    return call


def _fractions(shape: Sequence[int], like: Tensor, generator: Generator | None) -> Tensor:
    kind = torch.float64 if like.dtype == torch.float64 else torch.float32
    return _on_host(torch.rand)(shape, dtype=kind, device=like.device, generator=generator)


def uniform(x: Tensor, low: float = 0, high: float = 1, *, generator: Generator | None = None) -> Tensor:
    return (_fractions(x.shape, x, generator) * (high - low) + low).to(x.dtype)


def normal(x: Tensor, centre: float = 0, spread: float = 1, *, generator: Generator | None = None) -> Tensor:
    count = x.numel()
    if count < NORMAL_GROUP:
        # Torch makes so few in float64, with the C library, and keeps a spare one for its next call.
        # Two libraries would round to different sides of a coarse step about once in 10^11 draws.
        few = _on_host(torch.randn)(count, dtype=torch.float64, device=x.device, generator=generator)
        y = (few * COARSE).round() * (1 / COARSE)
    else:
        y = _fractions([count], x, generator)
        grouped = y[: count - count % NORMAL_GROUP]
        grouped.copy_(_box_muller(grouped))
        if len(grouped) < count:
            y[-NORMAL_GROUP:] = _box_muller(_fractions([NORMAL_GROUP], x, generator))
    return (y * spread + centre).to(x.dtype).view(x.shape)


def _box_muller(fractions: Tensor) -> Tensor:
    depth, turn = fractions.view(-1, 2, NORMAL_GROUP // 2).unbind(1)
    radius, angle = functions.sqrt(functions.log(1 - depth) * -2), turn.double() * (2 * torch.pi)
    return torch.stack([radius * functions.sin(angle, 1), radius * functions.sin(angle)], 1).flatten()


def bernoulli(x: Tensor, p: Tensor | float | None = None, *, generator: Generator | None = None) -> Tensor:
    """Given one `p` for all values, torch's own uses another generator, and only on x86."""
    return (_fractions(x.shape, x, generator) < (x if p is None else p)).to(x.dtype)


def _filling(empty: Callable[..., Tensor], draw: Callable[..., Tensor]) -> Callable[..., Tensor]:
    def make(model: Sequence[int] | Tensor, *, generator: Generator | None = None, **options: Any) -> Tensor:
        return draw(empty(model, **options), generator=generator)

    return make


SAMPLERS: dict[str, Callable[..., Tensor]] = {
    "uniform": uniform,
    "normal_": lambda x, *spread, **options: x.copy_(normal(x, *spread, **options)),
    "bernoulli": bernoulli,
    "bernoulli_": lambda x, p=0.5, **options: x.copy_(bernoulli(x, p, **options)),
    "rand": _filling(torch.empty, uniform),
    "rand_like": _filling(torch.empty_like, uniform),
    "randn": _filling(torch.empty, normal),
    "randn_like": _filling(torch.empty_like, normal),
    "randint": _on_host(torch.randint),
    "randperm": _on_host(torch.randperm),
}
