"""Knows in which arithmetic the tensors were made that a widened task keeps between its calls.

A batch is also computed with shaken sums, and in float32. The run's own arithmetic comes first and fills the
task's caches. But a small cache is filled again, and no gradient may then be made of what it holds.
"""

from collections.abc import Iterator
from weakref import WeakSet

import torch
from torch import Tensor, UntypedStorage

from swarmgrad.tasks.base import DamagedData


class Leftovers:
    """Of the calls in one arithmetic, for as long as anything holds them."""

    def __init__(self, *types: torch.dtype) -> None:
        self._types = types
        self._memory: WeakSet[UntypedStorage] = WeakSet()

    def note(self, result: object, arguments: object) -> None:
        if made := set(self._memory_of(result)):
            self._memory.update(made.difference(self._memory_of(arguments)))

    def forget(self, result: object) -> None:
        self._memory.difference_update(list(self._memory_of(result)))

    def __contains__(self, values: object) -> bool:
        return bool(self._memory) and any(each in self._memory for each in self._memory_of(values))

    def lacks(self, value: object) -> bool:
        """Whether a tensor of its types was made elsewhere. As in torch, a single number yields to arrays."""
        floats = [x for x in _tensors(value) if x.is_floating_point() or x.is_complex()]
        return any(x.dtype in self._types and x not in self for x in [x for x in floats if x.ndim] or floats)

    def _memory_of(self, value: object) -> Iterator[UntypedStorage]:
        held = (x for x in _tensors(value) if x.dtype in self._types and torch._C._has_storage(x))
        return (x.untyped_storage() for x in held)


def _tensors(value: object) -> Iterator[Tensor]:
    if isinstance(value, list | tuple):
        for each in value:
            yield from _tensors(each)
    elif isinstance(value, Tensor):
        yield value


WIDENED = Leftovers(torch.float64, torch.complex128)
"""What PyTorch would hold in float32, and no weight has entered."""
TRIED = Leftovers(torch.float32, torch.complex64, torch.float64, torch.complex128)
"""With shaken sums, or in float32."""


class SpoiledCache(DamagedData):
    """The peer builds the task anew, and asks again."""

    def __str__(self) -> str:
        return (
            "the task refills a cache within a batch, so float64 cannot be checked against PyTorch: "
            'let the cache keep its entries, or set arithmetic = "plain"'
        )
