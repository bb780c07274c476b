"""Stand-ins for composite operators, which torch would break up differently on each kind of device.

They run above autograd. One may return None to let torch break the operator up after all.
"""

import math
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch._C import _DisableTorchDispatch as below_mode
from torch.autograd import Function

from swarmgrad.errors import Inexact
from swarmgrad.tasks.exact import functions
from swarmgrad.tasks.exact.attention import Attention, conditioned
from swarmgrad.tasks.exact.compute import kernels_for
from swarmgrad.tasks.exact.noise import Dropout
from swarmgrad.tasks.exact.products import LONGEST_SNAP, distances, weighted_differences

NO_REDUCTION, MEAN = 0, 1


class Fused(Function):
    @classmethod
    def run(cls, *arguments: object) -> Tensor:
        result: Tensor = cls.apply(*arguments)  # type: ignore[no-untyped-call]
        return result

    @classmethod
    def run_for_many(cls, *arguments: object) -> tuple[Tensor, ...]:
        return tuple(cls.apply(*arguments))  # type: ignore[no-untyped-call]


def saved(context: Any, operator: str) -> Any:
    """Call this under the mode: reading saved tensors can repeat a checkpointed forward pass."""
    if torch.is_grad_enabled():
        raise Inexact(f"the second derivative of aten.{operator} has no exact version")
    return context.saved_tensors


class _Drop(Fused):
    @staticmethod
    def forward(context: Any, x: Tensor, dropout: Dropout) -> Tensor:
        context.dropout = dropout
        with below_mode():
            rows = x.contiguous().view(-1, x.shape[-1] if x.ndim else 1)
            # Autograd forbids writing into a view that a function returned.
            return kernels_for(x).drop(rows, dropout).view(x.shape).detach()

    @staticmethod
    def backward(context: Any, *slopes: Tensor) -> tuple[Tensor, None]:
        return _Drop.run(slopes[0], context.dropout), None


def dropout(x: Tensor, p: float, train: bool) -> Tensor:
    """This one works outside the mode too."""
    if not 0 <= p <= 1:
        raise ValueError(f"a dropout probability is between 0 and 1, not {p}")
    if not (train and p and x.numel()):
        return x
    with below_mode():
        drawn = Dropout.draw(p)
    if x.dtype == torch.float32:
        return _Drop.run(x, drawn)
    with below_mode():
        factors = _Drop.run(torch.ones_like(x, dtype=torch.float32), drawn).to(x.dtype)
    return x * factors


def _adjacent(x: Tensor) -> Tensor:
    return x if x.stride(-1) == 1 else x.contiguous()


def _heads_like(x: Tensor) -> Tensor:
    """Each position's heads lie together, as the layers before and after attention have them."""
    _, heads, length, features = x.shape
    return x.new_empty_strided(x.shape, (length * heads * features, features, heads * features, 1))


class _Attend(Fused):
    @staticmethod
    def forward(
        context: Any, value: Tensor, key: Tensor, query: Tensor, bias: Tensor | None, *rest: Any
    ) -> Tensor:
        """If one tensor is given three times, its gradients add up in the order of these inputs."""
        causal, scale, chance = rest
        with below_mode():
            context.options = causal, scale, Dropout.draw(chance)
            call = Attention(_adjacent(query), _adjacent(key), _adjacent(value), bias, *context.options)
            output, top, mass = _heads_like(query), *(query.new_empty(query.shape[:-1]) for _ in range(2))
            kernels_for(query).attend(call, output, top, mass)
        context.save_for_backward(query, key, value, bias, output, top, mass)
        return output

    @staticmethod
    def backward(context: Any, *slopes: Tensor) -> tuple[Tensor | None, ...]:
        query, key, value, bias, output, top, mass = saved(context, "scaled_dot_product_attention")
        with below_mode():
            call = Attention(_adjacent(query), _adjacent(key), _adjacent(value), bias, *context.options)
            slope, out = _adjacent(slopes[0]), [_heads_like(x) for x in (query, key, value)]
            kernels_for(query).attend_backward(call, slope, top, mass, output, out)
        return *reversed(out), None, None, None, None


def attention(
    query: Tensor,
    key: Tensor,
    value: Tensor,
    attn_mask: Tensor | None = None,
    dropout_p: float = 0.0,
    is_causal: bool = False,
    *,
    scale: float | None = None,
    enable_gqa: bool = False,
    rounded: bool = True,
) -> Tensor:
    scale, bias = 1 / math.sqrt(query.shape[-1]) if scale is None else scale, attn_mask
    if enable_gqa and key.shape[-3] != query.shape[-3]:
        key, value = (x.repeat_interleave(query.shape[-3] // x.shape[-3], -3) for x in (key, value))
    if bias is not None and bias.dtype == torch.bool:
        bias = query.new_zeros(bias.shape).masked_fill_(~bias, -math.inf)
    fits = (
        rounded
        and key.shape == value.shape
        and query.ndim == 4
        and (query.shape[:2], query.shape[3:]) == (key.shape[:2], key.shape[3:])
        and query.shape[3] <= LONGEST_SNAP
        and not (bias is not None and bias.requires_grad)
        and all(
            x is None or (x.dtype == torch.float32 and x.device == query.device and x.numel())
            for x in (query, key, value, bias)
        )
    )
    if fits:
        if bias is not None:
            bias = _adjacent(bias.expand(*bias.shape[:-1], key.shape[2])).expand(*query.shape[:3], -1)
        return _Attend.run(value, key, query, bias, is_causal, scale, dropout_p)
    if rounded and all(x.dtype == torch.float32 and x.numel() for x in (query, key)):
        query, key, _ = conditioned(query, key)
    scores = query @ key.mT * scale
    if is_causal:
        scores = scores.masked_fill(scores.new_ones(scores.shape[-2:], dtype=torch.bool).triu(1), -math.inf)
    weights = torch._safe_softmax(scores if bias is None else scores + bias, -1)
    return torch.dropout(weights, dropout_p, True) @ value


def _unrounded_attention(query: Tensor, key: Tensor, *arguments: Any, **options: Any) -> Tensor:
    """Without dropout, torch's own will do.

    A large part that all keys share makes noise of float32's gradient too, which could then judge no other.
    """
    if torch.is_grad_enabled() and key.dtype == torch.float32 and not key.is_nested:
        key = key - key.detach().mean(-2, keepdim=True)
    if any(arguments[2:3]) or options.get("dropout_p"):
        return attention(query, key, *arguments, **options, rounded=False)
    own: Tensor = torch.ops.aten.scaled_dot_product_attention.default.decompose(
        query, key, *arguments, **options
    )
    return own


class _CrossEntropy(Fused):
    @staticmethod
    def forward(context: Any, scores: Tensor, target: Tensor) -> Tensor:
        with below_mode():
            top, sums = kernels_for(scores).exp_sums(scores)
            losses = top - scores.gather(1, target[:, None])[:, 0] + functions.log(sums)
        context.save_for_backward(scores, target, top, sums)
        return losses

    @staticmethod
    def backward(context: Any, *slopes: Tensor) -> tuple[Tensor, None]:
        scores, target, top, sums = saved(context, "cross_entropy_loss")
        with below_mode():
            slope = kernels_for(scores).scaled_exp(scores, top, (slopes[0] / sums).contiguous())
            places = target[:, None]
            return slope.scatter_(1, places, slope.gather(1, places) - slopes[0][:, None]), None


def cross_entropy(
    scores: Tensor,
    target: Tensor,
    weight: Tensor | None = None,
    reduction: int = MEAN,
    ignore_index: int = -100,
    label_smoothing: float = 0.0,
) -> Tensor | None:
    plain = weight is None and not label_smoothing and scores.ndim == 2 and target.shape == scores.shape[:1]
    if not (plain and scores.numel() and (scores.dtype, target.dtype) == (torch.float32, torch.int64)):
        return None
    counted = target != ignore_index
    losses = _CrossEntropy.run(scores.contiguous(), target * counted).where(counted, 0.0)
    if reduction == NO_REDUCTION:
        return losses
    return losses.sum() / counted.sum() if reduction == MEAN else losses.sum()


def rms_norm(x: Tensor, shape: list[int], weight: Tensor | None = None, eps: float | None = None) -> Tensor:
    squares = (x * x).mean(list(range(-len(shape), 0)), keepdim=True)
    y = x * (squares + (torch.finfo(x.dtype).eps if eps is None else eps)).rsqrt()
    return y if weight is None else y * weight


def batch_norm(x: Tensor, *arguments: Any) -> Tensor | None:
    """The last argument would allow cuDNN. Torch's native kernel divides by zero if `x` is empty."""
    return torch.native_batch_norm(x, *arguments[:-1])[0] if x.numel() else None


class _Distances(Fused):
    """For stacks of points. Their usual product would lose the near points' pull beside far ones."""

    @staticmethod
    def forward(context: Any, x: Tensor, y: Tensor) -> Tensor:
        with below_mode():
            lengths = distances(x, y)
        context.save_for_backward(x, y, lengths)
        return lengths

    @staticmethod
    def backward(context: Any, *slopes: Tensor) -> tuple[Tensor, Tensor]:
        x, y, lengths = context.saved_tensors
        pulls = slopes[0] / lengths.where(lengths != 0, math.inf)
        return _pulled(x, pulls, y), _pulled(y, pulls.mT, x)


def _pulled(points: Tensor, pulls: Tensor, others: Tensor) -> Tensor:
    with below_mode(), torch.no_grad():
        fine = weighted_differences(points, pulls, others)
    if not torch.is_grad_enabled():
        return fine
    coarse = points * pulls.sum(-1, keepdim=True) - torch.stack(list(map(torch.mm, pulls, others)))
    return fine + (coarse - coarse.detach())  # For a second derivative.


def cdist(x: Tensor, y: Tensor, p: float = 2, compute_mode: int | None = None) -> Tensor | None:
    usable = all(z.ndim > 1 and z.numel() and z.dtype == torch.float32 for z in (x, y))
    if not (p == 2 and usable and x.shape[-1] == y.shape[-1]):
        return None
    if torch._C._are_functorch_transforms_active():  # They cannot enter a `Function` from here.
        squares = (x.unsqueeze(-2) - y.unsqueeze(-3)).square().sum(-1)
        return squares.where(squares != 0, 1.0).sqrt() * (squares != 0)
    stack = (x[..., 0, 0] == y[..., 0, 0]).shape  # The stacks broadcast.
    x, y = (z.expand(*stack, -1, -1).reshape(-1, *z.shape[-2:]) for z in (x, y))
    return _Distances.run(x, y).view(*stack, x.shape[1], y.shape[1])


COMPOSITES: dict[str, Callable[..., Tensor | None]] = {
    "dropout": dropout,
    "scaled_dot_product_attention": attention,
    "cross_entropy_loss": cross_entropy,
    "rms_norm": rms_norm,
    "batch_norm": batch_norm,
    "cdist": cdist,
}
SAME_DRAWS: dict[str, Callable[..., Tensor | None]] = {
    "dropout": dropout,
    "scaled_dot_product_attention": _unrounded_attention,
}
"""For plain arithmetic that is to drop the same values as the exact one."""
