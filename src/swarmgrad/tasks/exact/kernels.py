"""The operations that take most of a gradient's time, in plain PyTorch. This is their specification.

A subclass may compute any of them faster, but must give the same bits. Results are written into tensors that
the caller made, or are contiguous: torch picks some algorithms by strides, so those must not vary either.
"""

from collections.abc import Sequence

import torch
from torch import Tensor

from swarmgrad.tasks.exact import attention, functions, products
from swarmgrad.tasks.exact.attention import Attention
from swarmgrad.tasks.exact.formulas import Formula
from swarmgrad.tasks.exact.noise import Dropout


class Kernels:
    """Every float tensor is float32, and none is empty."""

    name = "specification"

    def curve(self, name: str, x: Tensor, factor: Tensor | None = None) -> Tensor:
        """One of `functions.CURVES` at `x`, times `factor`. Both are contiguous, and of one shape."""
        y = functions.CURVES[name](x)
        return y if factor is None else y * factor

    def evaluate(self, formula: Formula, operands: Sequence[Tensor], into: Sequence[Tensor]) -> list[Tensor]:
        """The formula's results, of which the first are written `into` contiguous tensors.

        Each operand has the first one's shape, or one value for each row, or lacks leading dimensions. One of
        the full shape may be bfloat16, as may those of `into`. A formula divides by no Python number.
        """
        results = formula(*(x.float() for x in operands))
        return [*map(Tensor.copy_, into, results), *(y.contiguous() for y in results[len(into) :])]

    def total(self, x: Tensor) -> Tensor:
        """The sums over the middle one of three dimensions. `x` is contiguous."""
        return functions.total(x, 1)[:, 0]

    def drop(self, x: Tensor, dropout: Dropout) -> Tensor:
        """Dropout on a contiguous matrix."""
        return x * dropout.factors(len(x), x.shape[1], x.device)

    def exp_sums(self, x: Tensor) -> tuple[Tensor, Tensor]:
        """For each row of a contiguous matrix, its highest value, and the sum of exp(value - highest)."""
        top = x.amax(1, keepdim=True).clamp(min=attention.LOWEST)
        return top[:, 0], functions.total(functions.exp(x - top), 1)[:, 0]

    def scaled_exp(self, x: Tensor, top: Tensor, factor: Tensor) -> Tensor:
        """exp(x - top) * factor, with one `top` and `factor` for each row. All are contiguous."""
        return functions.exp(x - top[:, None]) * factor[:, None]

    def product(self, left: Tensor, right: Tensor, parts: int, out: Tensor, start: Tensor | None) -> None:
        """Write `left @ right.T + start` to the contiguous `out`.

        Each operand has one stride of 1, and at most `products.LONGEST` columns. `start` has the shape of
        `out` and adjacent columns, and may be `out`.
        """
        y = products.int8_product(left, right, parts)
        out.copy_(y if start is None else y + start)

    def mend_whole_product(self, left: Tensor, right: Tensor, out: Tensor, start: Tensor | None) -> None:
        """If `products.whole_product` applies, write it over what `product` wrote. Any length will do.

        A GPU decides this by itself, so that the host need not wait for it before each product.
        """
        if (whole := products.whole_product(left, right.T)) is not None:
            out.copy_(whole if start is None else whole + start)

    def batched_product(self, left: Tensor, right: Tensor) -> Tensor:
        """`left @ right` for stacks of matrices."""
        return products.batched_product(left, right)

    def normalize(
        self, x: Tensor, weight: Tensor | None, bias: Tensor | None, eps: float
    ) -> tuple[Tensor, Tensor, Tensor]:
        """A layer norm of each row, with the columns of their means and gains. All are contiguous."""
        y = x - (centre := self._row_means(x))
        y.mul_(gain := self.curve("rsqrt", self._row_means(y * y) + eps))
        return functions.affine(y, weight, bias), centre, gain

    def normalize_backward(
        self, slope: Tensor, x: Tensor, centre: Tensor, gain: Tensor, weight: Tensor | None
    ) -> tuple[Tensor, Tensor]:
        """The gradient of `x`, and what each row adds to that of `weight`."""
        y = (x - centre).mul_(gain)
        terms, slope = slope * y, slope if weight is None else slope * weight
        along = y.mul_(self._row_means(slope * y)).add_(self._row_means(slope))
        return (slope - along).mul_(gain), terms

    def _row_means(self, x: Tensor) -> Tensor:
        return self.total(x[..., None]).mul_(1 / x.shape[1])

    def gathered(self, x: Tensor, places: Tensor, count: int) -> Tensor:
        """For each of `count` places, the sum of those rows of the contiguous `x` that go there."""
        width = x.shape[1]
        each = places[:, None] * width + torch.arange(width, device=x.device)
        return functions.totals(x.flatten(), each.flatten(), count * width).view(count, width)

    def iterated(self, x: Tensor, parts: int) -> Tensor | None:
        """`muon.Arithmetic.iterated` with products of so many `parts`, if one kernel can do all of it."""
        return None

    def attend(self, call: Attention, output: Tensor, top: Tensor, mass: Tensor) -> None:
        """Write the results of `attention.forward` on conditioned inputs. `top` and `mass` are contiguous."""
        query, key, _ = attention.conditioned(call.query, call.key)
        self._forward(call._replace(query=query, key=key), output, top, mass)

    def attend_backward(
        self, call: Attention, slope: Tensor, top: Tensor, mass: Tensor, output: Tensor, out: list[Tensor]
    ) -> None:
        """Write the gradients of query, key and value."""
        query, key, factor = attention.conditioned(call.query, call.key)
        terms = (output * slope).contiguous().view(top.numel(), -1, 1)
        drift = self.total(terms) if terms.shape[1] > 1 else terms
        self._backward(call._replace(query=query, key=key), slope, top, mass, drift.view(top.shape), out)
        out[0].mul_(factor)
        out[1].mul_(factor.reciprocal())

    def _forward(self, call: Attention, output: Tensor, top: Tensor, mass: Tensor) -> None:
        for target, result in zip((output, top, mass), attention.forward(call), strict=True):
            target.copy_(result)

    def _backward(
        self, call: Attention, slope: Tensor, top: Tensor, mass: Tensor, drift: Tensor, out: list[Tensor]
    ) -> None:
        for target, result in zip(out, attention.backward(call, slope, top, mass, drift), strict=True):
            target.copy_(result)
