"""The parts of a Llama's layer, each as one step of autograd with few passes over memory.

They give the bytes that the same operators give one by one under the mode, so each backward pass adds up its
terms in the order in which autograd would. The tensors are float32, and not empty.
"""

from typing import Any

from torch import Tensor
from torch._C import _DisableTorchDispatch as below_mode

from swarmgrad.tasks.exact.compute import curve_of, evaluate, product, row_totals, swapped, total
from swarmgrad.tasks.exact.fused import Fused, saved
from swarmgrad.tasks.exact.products import LONGEST


def _plus_product(start: Tensor | None, left: Tensor, right: Tensor, **options: Any) -> Tensor:
    if start is None or len(right) <= LONGEST:  # A longer product would add its start too early.
        return product(left, right, start, **options)
    return product(left, right, **options).add_(start)


class _Linear(Fused):
    """Several layers that read one input. After it come each one's weight and bias."""

    @staticmethod
    def forward(context: Any, quick: bool, stream: Tensor | None, x: Tensor, *layers: Any) -> Any:
        context.quick, weights = quick, layers[::2]
        context.save_for_backward(x if any(context.needs_input_grad[3::2]) else None, *weights)
        with below_mode():
            rows, options = x.flatten(0, -2), {"quick": quick, "forward": True}
            if stream is None:
                ys = [product(rows, w.T, b, **options) for w, b in zip(weights, layers[1::2], strict=True)]
            else:
                ys = [_plus_product(stream.flatten(0, -2), rows, weights[0].T, **options)]
            return tuple(y.view(*x.shape[:-1], -1) for y in ys)

    @staticmethod
    def backward(context: Any, *slopes: Tensor) -> Any:
        (x, *weights), needed = saved(context, "linear"), context.needs_input_grad
        of_x = None
        of_layers: list[Tensor | None] = []
        with below_mode():
            for number, weight in reversed(list(enumerate(weights))):
                slope = slopes[number].flatten(0, -2)
                if needed[2]:
                    of_x = _plus_product(of_x, slope, weight, quick=context.quick)
                of_layers[:0] = (
                    product(slope.T, x.flatten(0, -2), quick=context.quick)
                    if needed[3 + 2 * number]
                    else None,
                    total(slope, 0) if needed[4 + 2 * number] else None,
                )
            of_x = None if of_x is None else of_x.view(*slopes[0].shape[:-1], -1)
        return None, slopes[0] if needed[1] else None, of_x, *of_layers


def linear(x: Tensor, *layers: Any, quick: bool, stream: Tensor | None = None) -> tuple[Tensor, ...]:
    """The output of each `nn.Linear`. That of a single one without a bias may be added to a `stream`."""
    return _Linear.run_for_many(
        quick, stream, x, *(part for each in layers for part in (each.weight, each.bias))
    )


class AddScaled(Fused):
    @staticmethod
    def forward(context: Any, start: Tensor, x: Tensor, factor: float) -> Any:
        context.factor = factor
        with below_mode():
            return evaluate(lambda start, x: [start + x * factor], start, x)[0]

    @staticmethod
    def backward(context: Any, *slopes: Tensor) -> Any:
        with below_mode():
            return slopes[0], slopes[0] * context.factor, None


class RmsNorm(Fused):
    """It passes on its input too, so that its backward pass can add to the gradient that comes that way."""

    @staticmethod
    def forward(context: Any, x: Tensor, weight: Tensor, eps: float) -> Any:
        def normed(x: Any, weight: Any, length: Any) -> list[Any]:
            gain = curve_of("rsqrt", row_totals(x * x) / length + eps)
            return [x * gain * weight, gain]

        with below_mode():
            context.length = x.new_full((), x.shape[-1])
            y, gain = evaluate(normed, x, weight, context.length)
            context.save_for_backward(x, weight, gain)
            return x.detach(), y

    @staticmethod
    def backward(context: Any, *slopes: Tensor) -> Any:
        def gradients(x: Any, weight: Any, gain: Any, length: Any, passed: Any, slope: Any) -> list[Any]:
            terms, slope = [slope * (x * gain)] if context.needs_input_grad[1] else [], slope * weight
            along = row_totals(slope * x) * -0.5 * (gain * gain * gain) / length
            return [passed + slope * gain + along * (x * 2), *terms]

        kept = saved(context, "rms_norm")
        with below_mode():
            of_x, *terms = evaluate(gradients, *kept, context.length, *slopes)
            return of_x, total(terms[0].flatten(0, -2), 0) if terms else None, None


class SiluGate(Fused):
    @staticmethod
    def forward(context: Any, gate: Tensor, x: Tensor) -> Any:
        context.save_for_backward(gate, x)
        with below_mode():
            return evaluate(lambda gate, x: [curve_of("silu", gate) * x], gate, x)[0]

    @staticmethod
    def backward(context: Any, *slopes: Tensor) -> Any:
        def gradients(gate: Any, x: Any, slope: Any) -> list[Any]:
            return [curve_of("silu_slope", gate) * (slope * x), curve_of("silu", gate) * slope]

        kept = saved(context, "silu")
        with below_mode():
            return tuple(evaluate(gradients, *kept, *slopes))


class Rotary(Fused):
    """For rows that hold all of a position's heads. The first half of each row of `sin` is negated."""

    @staticmethod
    def forward(context: Any, x: Tensor, cos: Tensor, sin: Tensor) -> Any:
        context.angles = cos, sin
        with below_mode():
            return _turned(x, cos, sin)

    @staticmethod
    def backward(context: Any, *slopes: Tensor) -> Any:
        cos, sin = context.angles
        with below_mode():
            return _turned(slopes[0], cos, swapped(sin, sin.shape[-1] // 2)), None, None


def _turned(x: Tensor, *angles: Tensor) -> Tensor:
    features = angles[0].shape[-1]
    wide = (part.tile(x.shape[-1] // features) for part in angles)
    return evaluate(lambda x, cos, sin: [x * cos + swapped(x, features // 2) * sin], x, *wide)[0]
