"""Sends each of torch's operators to an exact version, or refuses it by name."""

import functools
from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor
from torch._C import DispatchKey
from torch._decomp import decomposition_table
from torch._ops import OpOverload
from torch.utils._python_dispatch import TorchDispatchMode, _get_current_dispatch_mode_stack

from swarmgrad.errors import Inexact
from swarmgrad.tasks.exact.compute import product
from swarmgrad.tasks.exact.fused import COMPOSITES, SAME_DRAWS
from swarmgrad.tasks.exact.operators import ANY_TYPE, FLOAT32, UNROUNDED, Operator

_MM, _ADDMM = torch.ops.aten.mm.default, torch.ops.aten.addmm.default


class ExactMode(TorchDispatchMode):
    """Within this context, torch gives the same bits on every machine. It holds for the current thread."""

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        _intercept_composites()

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # Or the first operator spends seconds on importing the compiler.

    def covers(self, arguments: object) -> bool:
        """Whether a call with these arguments is to be exact."""
        return True

    def __torch_dispatch__(self, op: OpOverload, types: object, args: Any = (), kwargs: Any = None) -> Any:
        try:
            return _exact_version(op)(*args, **(kwargs or {}))
        except (NotImplementedError, Inexact) as error:  # Name the outermost operator, which the task called.
            unusual = {str(x.dtype) for x in _floats(args) if x.dtype != torch.float32}
            name = op._schema.name.replace("::", ".")
            name += f" on {min(unusual)}" if unusual else ""
            raise Inexact(f"{name} has no exact version") from error


class QuickMode(ExactMode):  # type: ignore[no-untyped-call]
    """As exact, but a layer's products round their operands to 8 bits, and so take half the work."""

    def __torch_dispatch__(self, op: OpOverload, types: object, args: Any = (), kwargs: Any = None) -> Any:
        if (op is _MM or op is _ADDMM) and not kwargs and all(map(_is_usual, args)):
            return product(*args[-2:], *args[:-2], quick=True)
        return super().__torch_dispatch__(op, types, args, kwargs)


def _is_usual(x: Tensor) -> bool:
    return x.dtype == torch.float32 and x.layout == torch.strided and x.numel() > 0


def is_exact() -> bool:
    """Whether this thread is within an ExactMode."""
    return (mode := innermost_mode()) is not None and mode.covers(())


def innermost_mode() -> ExactMode | None:
    modes = reversed(_get_current_dispatch_mode_stack())
    return next((mode for mode in modes if isinstance(mode, ExactMode)), None)


@functools.cache
def _intercept_composites() -> torch.library.Library:
    """A mode sees a composite operator only in pieces, so these are caught earlier, mode or not."""
    library = torch.library.Library("aten", "IMPL")  # type: ignore[no-untyped-call]
    for name in COMPOSITES:
        for key in "AutogradCPU", "AutogradCUDA":
            library.impl(name, functools.partial(_composite, name), key)  # type: ignore[no-untyped-call]
    return library


def _composite(name: str, /, *args: Any, **kwargs: Any) -> Any:
    mode = innermost_mode()
    if mode and (stand_in := (COMPOSITES if mode.covers((args, kwargs)) else SAME_DRAWS).get(name)):
        result = stand_in(*args, **kwargs)
        if result is not None:
            return result
    return _break_up(getattr(torch.ops.aten, name).default, *args, **kwargs)


def _break_up(op: OpOverload, /, *args: Any, **kwargs: Any) -> Any:
    return op._op_dk(DispatchKey.CompositeImplicitAutograd, *args, **kwargs)


@functools.cache
def _exact_version(op: OpOverload) -> Operator:
    name = op.overloadpacket.__name__
    pure_name = name.removesuffix("_")
    if op.is_view or torch.Tag.inplace_view in op.tags or op.namespace == "profiler":
        return op._op
    if op.namespace == "aten" and name in COMPOSITES:
        return _under_mode(functools.partial(_composite, name))
    has_kernel = functools.partial(torch._C._dispatch_has_kernel_for_dispatch_key, op._name)
    if has_kernel(DispatchKey.CompositeImplicitAutograd) and not has_kernel(DispatchKey.CPU):
        return _under_mode(functools.partial(_break_up, op))
    if pure_name in UNROUNDED:
        return op._op
    outputs = [argument.name for argument in op._schema.arguments if argument.is_out]
    for table in (ANY_TYPE, FLOAT32) if op.namespace == "aten" and outputs in ([], ["out"]) else ():
        if stand_in := table.get(name) or table.get(pure_name):
            stand_in = stand_in if table is ANY_TYPE else _on_float32(op, stand_in)
            return _writing(stand_in) if outputs or name not in table else stand_in
    if torch.Tag.nondeterministic_seeded in op.tags:
        return _refuse
    # Torch can write most of its other operators in terms of simpler ones.
    return _unless_integers(op, _under_mode(decomposition_table.get(op, _refuse)))


def _refuse(*args: Any, **kwargs: Any) -> Any:
    raise NotImplementedError


def _under_mode(function: Operator) -> Operator:
    def call(*args: Any, **kwargs: Any) -> Any:
        with ExactMode():
            result = function(*args, **kwargs)
        return _refuse() if result is NotImplemented else result

    return call


def _floats(values: Any) -> Iterator[Tensor]:
    for value in values:
        if isinstance(value, Tensor):
            if value.is_floating_point() or value.is_complex():
                yield value
        elif isinstance(value, list | tuple):
            yield from _floats(value)


def _unless_integers(op: OpOverload, function: Operator) -> Operator:
    def call(*args: Any, **kwargs: Any) -> Any:
        if not any(True for _ in _floats(args)):
            result = op(*args, **kwargs)
            if not any(True for _ in _floats([result])):
                return result
        return function(*args, **kwargs)

    return call


def _on_float32(op: OpOverload, stand_in: Operator) -> Operator:
    if op.overloadpacket.__name__.endswith("_") or "out" in op._overloadname:
        op = getattr(torch.ops.aten, op.overloadpacket.__name__.removesuffix("_"))

    def call(*args: Any, **kwargs: Any) -> Any:
        floats = list(_floats(args))
        if not floats or not all(x.numel() for x in floats):
            result = op(*args, **kwargs)
            if floats or not any(True for _ in _floats([result])):
                return result
            args = tuple(x.float() if isinstance(x, Tensor) else x for x in args)
        if any(x.dtype != torch.float32 or x.layout != torch.strided for x in floats):
            raise NotImplementedError
        return stand_in(*args, **kwargs)

    return call


def _writing(stand_in: Operator) -> Operator:
    """The form of an operator that writes to `out`, or else to its first argument."""

    def call(*args: Any, out: Tensor | None = None, **kwargs: Any) -> Any:
        result = stand_in(*args, **kwargs)
        return (args[0] if out is None else out.resize_(result.shape)).copy_(result)

    return call
