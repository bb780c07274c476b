"""Finds the tensors that hold a matrix for each expert. A convolution's weight has three axes too."""

import re
from collections.abc import Collection
from contextlib import suppress
from typing import Any, Literal

from torch import Tensor
from torch.nn.modules.conv import _ConvNd
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from swarmgrad.numeric.specs import MOST_EXPERTS
from swarmgrad.tasks.pytorch.torch_roles import RunBatch
from swarmgrad.tasks.pytorch.torch_state import Slot
from swarmgrad.tasks.table import TRIAL_BATCHES

_PRODUCTS = {"bmm", "baddbmm", "matmul", "__matmul__", "__rmatmul__", "_grouped_mm", "grouped_mm"}
_CHOICES = {"select", "index_select", "unbind"}
_SAME_STACK = {"to", "float", "type_as", "contiguous"}


def kinds_of_hidden(
    slots: dict[str, Slot], hidden: Collection[str], run: RunBatch
) -> dict[str, bool | Literal["stack"]]:
    """A stack shows by its name, or by how a batch uses it. The experts' biases are no matrices."""
    places = {name: slots[name].places[name] for name in hidden}
    places = {name: place for name, place in places.items() if not isinstance(place[0], _ConvNd)}
    found = {x for x in places if re.search("expert|moe", f"{x} {type(places[x][0]).__name__}".lower())}
    if unknown := [name for name in places.keys() - found if slots[name].tensor.ndim == 3]:
        found |= (used := _used_as_stacks(slots, unknown, run))
        mixtures = [places[name][0] for name in used]
        found |= {name for name, (module, own) in places.items() if module in mixtures and "bias" in own}

    def kind(name: str) -> bool | Literal["stack"]:
        if (tensor := slots[name].tensor).ndim == 3 and len(tensor) <= MOST_EXPERTS:
            return "stack" if min(tensor.shape) > 1 else False
        return "bias" not in places[name][1]

    return {name: kind(name) if name in found else True for name in hidden}


def _used_as_stacks(slots: dict[str, Slot], names: list[str], run: RunBatch) -> set[str]:
    built = {name: slot.tensor.detach() for name, slot in slots.items() if not slot.trainable}
    for name, tensor in built.items():
        slots[name].put(tensor.clone())
    uses = _Uses({slots[name].tensor: name for name in names})
    with suppress(Exception), uses:  # Founding explains a task that always fails.
        run(*TRIAL_BATCHES[0])
    for name, slot in slots.items():
        slot.put(built.get(name, slot.tensor.detach()))
        slot.tensor.grad = None
    return uses.stacks


class _Uses(TorchFunctionMode):
    def __init__(self, names: dict[Tensor, str]) -> None:
        self._names = names
        self.stacks: set[str] = set()

    def __torch_function__(self, func: Any, types: object, args: Any = (), kwargs: Any = None) -> Any:
        result, call = func(*args, **(kwargs := kwargs or {})), getattr(func, "__name__", "")
        for at, x in enumerate(tree_leaves(args)):
            if isinstance(x, Tensor) and (name := self._names.get(x)):
                turns = call == "transpose" and {axis % 3 for axis in args[1:]} == {1, 2}
                if not at and (turns or call in _SAME_STACK or getattr(func, "__self__", None) is Tensor.mT):
                    self._names[result] = name
                elif _keeps_matrices_apart(call, at, args, kwargs):
                    self.stacks.add(name)
        return result


def _keeps_matrices_apart(call: str, at: int, args: Any, kwargs: dict[str, Any]) -> bool:
    if call == "einsum":
        inputs, _, output = args[0].replace(" ", "").partition("->")
        first, *others = inputs.split(",")[at - 1]
        return first in output and sum(axis in output for axis in others) == 1
    if call == "__getitem__":
        first = args[1][0] if isinstance(args[1], tuple) and args[1] else args[1]
        return isinstance(first, int | list | Tensor)
    return call in _PRODUCTS or (call in _CHOICES and not (args[1] if args[1:] else kwargs.get("dim")))
