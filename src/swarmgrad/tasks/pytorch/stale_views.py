"""The memory in which a model's tensors were built, for finding a task that still reads it.

PyTorch's optimizers write in place, so there a view of a weight follows training. A peer points each weight
at other memory instead. Founding refuses a view that it sees read. For any other, the first memory is
given the weight's values during each call.
"""

import gc
import sys
import weakref
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import cached_property
from typing import Any
from unittest.mock import patch

import psutil
import torch
from torch import Tensor
from torch.utils._python_dispatch import _disable_current_modes
from torch.utils._pytree import tree_leaves

from swarmgrad.tasks.base import HiddenState


class FirstMemory:
    """Where a tensor lay when it was built. This does not keep that memory alive."""

    def __init__(self, tensor: Tensor) -> None:
        self._storage, self._empty = weakref.ref(tensor.untyped_storage()), tensor.detach().new_empty(0)
        self._form = tensor.storage_offset(), tensor.shape, tensor.stride()

    def tensor(self) -> Tensor | None:
        """None once nothing holds a view of it."""
        storage = self._storage()
        return None if storage is None else self._empty.clone().set_(storage, *self._form)

    @cached_property
    def is_private(self) -> bool:
        """Not if it is a file's own pages, or read-only."""
        if (tensor := self.tensor()) is None:
            return False
        return tensor.untyped_storage().resizable() or any(tensor.data_ptr() in x for x in _private_memory())

    def is_beyond_reach(self) -> bool:
        """Whether something holds it, and it can be neither spoiled nor made to follow training."""
        if sys.platform != "linux" or self.is_private or not self._form[1].numel():
            return False
        gc.collect()
        return self.tensor() is not None


@contextmanager
def filled(memories: Iterable[tuple[FirstMemory, Tensor]]) -> Iterator[list[Tensor]]:
    """Gives these values for a while to the private memories that something still holds, and yields those."""
    kept: list[tuple[Tensor, Tensor]] = []
    try:
        with _disable_current_modes():
            for memory, values in memories:
                if (tensor := memory.tensor()) is not None and memory.is_private:
                    kept.append((tensor, tensor.clone()))
                    tensor.copy_(values.detach())
        yield [tensor for tensor, _ in kept]
    finally:
        with _disable_current_modes():
            for tensor, first in reversed(kept):
                tensor.copy_(first)


@contextmanager
def spoiled(memories: Iterable[FirstMemory]) -> Iterator[None]:
    """Fills them with NaN for a while."""
    save = torch.save

    def save_unless_stale(obj: object, *args: Any, **kwargs: Any) -> None:
        """Each such checkpoint of a run would hold the first weights."""
        dense = (x for x in tree_leaves(obj) if isinstance(x, Tensor) and x.layout == torch.strided)
        if any(tensor.untyped_storage().data_ptr() in places for tensor in dense):
            raise HiddenState("the task saves a view of its first weights")
        save(obj, *args, **kwargs)

    with filled((memory, torch.tensor(torch.nan)) for memory in memories) as tensors:
        places = {tensor.untyped_storage().data_ptr() for tensor in tensors}
        with patch.object(torch, "save", save_unless_stale):
            yield


def _private_memory() -> list[range]:
    """Only Linux says where a write stays within this process."""
    maps = psutil.Process().memory_maps(grouped=False) if sys.platform == "linux" else []
    ends = (part.addr.split("-") for part in maps if part.perms == "rw-p")
    return [range(int(start, 16), int(stop, 16)) for start, stop in ends]
