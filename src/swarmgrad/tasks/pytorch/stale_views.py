"""The memory in which a model's tensors were built, so that views from before a call can follow training.

PyTorch's optimizers write in place, so there a view of a weight follows by itself. A peer points each weight
at other memory instead. So if anything may still hold the first memory, it gets the weight's values too.
"""

import gc
import sys
import weakref
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import cached_property

import psutil
from torch import Tensor
from torch.utils._python_dispatch import _disable_current_modes


class FirstMemory:
    """Where a tensor lay when it was built."""

    def __init__(self, tensor: Tensor, *, keeps_borrowed: bool = False) -> None:
        """Torch knows who holds its own memory, but not who holds what it borrowed, such as a NumPy array."""
        storage = tensor.untyped_storage()
        self._kept = storage if keeps_borrowed and not storage.resizable() else None
        self._storage, self._empty = weakref.ref(storage), tensor.detach().new_empty(0)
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
        """Whether something holds it, and it cannot be made to follow training."""
        if sys.platform != "linux" or self.is_private or not self._form[1].numel():
            return False
        gc.collect()
        return self.tensor() is not None


@contextmanager
def filled(memories: Iterable[tuple[FirstMemory, Tensor]]) -> Iterator[None]:
    """Gives these values for a while to the private memories that something still holds."""
    kept: list[tuple[Tensor, Tensor]] = []
    try:
        with _disable_current_modes():
            for memory, values in memories:
                if (tensor := memory.tensor()) is not None and memory.is_private:
                    kept.append((tensor, tensor.clone()))
                    tensor.copy_(values.detach())
        yield
    finally:
        with _disable_current_modes():
            for tensor, first in reversed(kept):
                tensor.copy_(first)


def _private_memory() -> list[range]:
    """Only Linux says where a write stays within this process."""
    maps = psutil.Process().memory_maps(grouped=False) if sys.platform == "linux" else []
    ends = (part.addr.split("-") for part in maps if part.perms == "rw-p")
    return [range(int(start, 16), int(stop, 16)) for start, stop in ends]
