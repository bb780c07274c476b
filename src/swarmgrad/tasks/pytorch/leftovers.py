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

    def __contains__(self, values: object) -> bool:
        return bool(self._memory) and any(each in self._memory for each in self._memory_of(values))

    def lacks(self, value: object) -> bool:
        """Whether a tensor of its types was made elsewhere. As in torch, a single number has no say."""
        if isinstance(value, list | tuple):
            return any(map(self.lacks, value))
        return (
            isinstance(value, Tensor) and value.dtype in self._types and value.ndim > 0 and value not in self
        )

    def _memory_of(self, value: object) -> Iterator[UntypedStorage]:
        if isinstance(value, list | tuple):
            for each in value:
                yield from self._memory_of(each)
        elif isinstance(value, Tensor) and value.dtype in self._types and torch._C._has_storage(value):
            yield value.untyped_storage()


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
