"""Hashes the arrays that a task has computed outside its model, since each peer computes its own."""

from collections.abc import Iterable
from typing import Any

import numpy as np
import torch
from torch import Tensor

from swarmgrad.crypto.hashing import derive
from swarmgrad.tasks.custom.reach import Reach
from swarmgrad.tasks.exact.device_test import fingerprint

PIECE = 1 << 22
"""So many values are hashed at a time."""


def tables_in(reach: Reach, shipped: Iterable[Tensor]) -> dict[str, str]:
    """By name. Views of the `shipped` tensors are left out, since peers get those from the founder."""
    memories = {tensor.untyped_storage().data_ptr() for tensor in shipped if _is_dense(tensor)}
    tables: dict[str, list[Tensor]] = {}
    for name, value in reach.objects.values():
        if (table := _as_table(value)) is not None and table.untyped_storage().data_ptr() not in memories:
            tables.setdefault(name, []).append(table)
    # Their order may be that of a set, which differs between processes.
    return {name: derive("tables", *sorted(map(_digest, each))).hex()[:16] for name, each in tables.items()}


def _digest(table: Tensor) -> bytes:
    """As a model would round it."""
    return fingerprint(piece.float() for piece in torch.split(table.reshape(-1), PIECE)).encode()


def _as_table(value: Any) -> Tensor | None:
    """Only floats are rounded, and a mapped file is not computed."""
    if type(value) is np.ndarray and value.dtype.kind == "f" and value.flags.writeable:
        return torch.from_numpy(np.ascontiguousarray(value, np.float32))
    if type(value) is list and value and all(isinstance(item, float) for item in value):
        return torch.tensor(value, dtype=torch.float32)
    return (
        value.detach()
        if isinstance(value, Tensor) and _is_dense(value) and value.is_floating_point()
        else None
    )


def _is_dense(tensor: Tensor) -> bool:
    return tensor.layout == torch.strided and not (tensor.is_meta or torch.nn.parameter.is_lazy(tensor))
