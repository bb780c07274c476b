"""Reads the bytes of a PyTorch tensor, whatever its type and layout."""

import torch
from torch import Tensor
from torch.utils._python_dispatch import _disable_current_modes


def raw_bytes(tensor: Tensor) -> Tensor:
    """The values as a row of bytes, which is a view if the tensor is contiguous."""
    tensor = tensor.detach()
    if tensor.layout != torch.strided:
        tensor = tensor.to_sparse(layout=torch.sparse_coo).coalesce()
        return torch.cat([raw_bytes(tensor.indices()), raw_bytes(tensor.values())])
    with _disable_current_modes():  # One may widen a copy.
        return tensor.contiguous().as_strided([tensor.numel()], [1]).view(torch.uint8)


def checksum(tensor: Tensor) -> object:
    """Changes with the values. Torch's version counter would miss a write through `.data`."""
    data = raw_bytes(tensor)
    whole = len(data) % 4 == 0 and data.storage_offset() % 4 == 0
    return tensor.shape, int((data.view(torch.int32) if whole else data).sum(dtype=torch.int32))
