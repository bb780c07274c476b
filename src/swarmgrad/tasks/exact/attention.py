"""Attention, one block of 64 positions at a time, so that a kernel need never hold all the scores."""

import math
from typing import NamedTuple

import torch
from torch import Tensor
from torch._C import _DisableTorchDispatch as below_mode

from swarmgrad.tasks.exact.functions import TINY, exp, peak
from swarmgrad.tasks.exact.noise import Dropout
from swarmgrad.tasks.exact.products import evener, snap

BLOCK = 64
WEIGHT_PEAK = 1024
COLUMN_LENGTH = 2040
"""With WEIGHT_PEAK, this keeps a block's weighted sums under 2^24."""
LOWEST = -3.4028234663852886e38


class Attention(NamedTuple):
    """The arguments of one call. Tensors are (batch, head, position, feature), with adjacent features."""

    query: Tensor
    key: Tensor
    value: Tensor
    bias: Tensor | None
    """Added to the scores, and of their shape."""
    causal: bool
    scale: float
    dropout: Dropout


def conditioning(query: Tensor, key: Tensor) -> tuple[Tensor, Tensor]:
    """For each head and feature, a factor to move from the keys to the queries, and the keys' centre."""
    high, low = key.amax(-2, keepdim=True) * 0.5, key.amin(-2, keepdim=True) * 0.5
    centre = high + low + 0.0  # Devices choose differently between zeros of two signs.
    return evener(peak(query, -2), (high - low).clamp(min=TINY)), centre


def conditioned(query: Tensor, key: Tensor) -> tuple[Tensor, Tensor, Tensor]:
    """A pair with the same softmax, whose scores survive rounding, and the factor of the queries.

    In some trained models all keys share a large part, and queries are huge in features where keys hardly
    differ. Twelve bits then leave nothing of the scores' differences (journal/exact-arithmetic.md).
    """
    with below_mode(), torch.no_grad():
        factor, centre = conditioning(query, key)
    return query * factor, (key - centre) * factor.reciprocal(), factor


def forward(call: Attention) -> tuple[Tensor, Tensor, Tensor]:
    """The output, and for each query its highest score and the sum of its weights relative to that one."""
    scores, kept = _scores(call), _kept(call)
    top = torch.full_like(scores[..., :1], LOWEST)
    mass, output = torch.zeros_like(top), torch.zeros_like(call.query)
    for part, keep, values in zip(
        torch.split(scores, BLOCK, -1),
        torch.split(kept, BLOCK, -1),
        torch.split(call.value, BLOCK, -2),
        strict=True,
    ):
        earlier, top = top, torch.maximum(top, part.amax(-1, keepdim=True))
        weights, fade = exp(part - top), exp(earlier - top)
        mass = mass * fade + (weights * 2.0**24).int().sum(-1, keepdim=True).float() * 2.0**-24
        output = output * fade + _mix(weights * keep, values)
    mass = mass.clamp(min=1)  # Less only for a query that may see no key.
    return output * mass.reciprocal(), top[..., 0], mass[..., 0]


def backward(
    call: Attention, slope: Tensor, top: Tensor, mass: Tensor, drift: Tensor
) -> tuple[Tensor, Tensor, Tensor]:
    """The gradients of query, key and value. `drift` is the dot product of each output with its `slope`."""
    kept = _kept(call)
    weights = exp(_scores(call) - top[..., None]) * mass.reciprocal()[..., None]
    score_slopes = weights * (_dots(slope, call.value, 1.0) * kept - drift[..., None])
    return (
        _mix(score_slopes, call.key) * call.scale,
        _mix(score_slopes.mT, call.query) * call.scale,
        _mix((weights * kept).mT, slope),
    )


def _dots(rows: Tensor, columns: Tensor, scale: float) -> Tensor:
    (rows, row_unit), (columns, column_unit) = snap(rows, -1), snap(columns, -1)
    return (rows @ columns.mT) * (row_unit * scale) * column_unit.mT


def _scores(call: Attention) -> Tensor:
    scores = _dots(call.query, call.key, call.scale)
    if call.bias is not None:
        scores = scores + call.bias
    if call.causal:
        later = torch.ones(scores.shape[-2:], dtype=torch.bool, device=scores.device).triu(1)
        scores = scores.masked_fill(later, -math.inf)
    return scores


def _kept(call: Attention) -> Tensor:
    queries, keys = call.query.shape[:-1], call.key.shape[-2]
    if not call.dropout.threshold:
        return call.query.new_ones(keys)
    return call.dropout.factors(queries.numel(), keys, call.query.device).view(*queries, keys)


def _mix(weights: Tensor, values: Tensor) -> Tensor:
    """`weights @ values`, rounded block by block, and added up in the blocks' order."""
    y = weights.new_zeros(*weights.shape[:-1], values.shape[-1])
    for part, block in zip(torch.split(weights, BLOCK, -1), torch.split(values, BLOCK, -2), strict=True):
        unit = peak(part, -1) * (1 / WEIGHT_PEAK)
        block, column_unit = snap(block, -2, COLUMN_LENGTH)
        y += ((part * unit.reciprocal()).round() @ block) * unit * column_unit
    return y
