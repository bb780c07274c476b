"""The exact operators with products in plain float32, against which a founder measures their rounding.

PyTorch's own operators would not do, since they make other random draws.
"""

from torch import Tensor

from swarmgrad.tasks.exact.attention import Products
from swarmgrad.tasks.exact.kernels import Kernels


class UnroundedKernels(Kernels):
    """Their bits differ between machines, so no peer signs them."""

    name = "unrounded"
    attention_products = Products(lambda rows, columns, scale: rows @ columns.mT * scale, Tensor.matmul)

    def product(self, left: Tensor, right: Tensor, parts: int, out: Tensor, start: Tensor | None) -> None:
        out.copy_(left @ right.T if start is None else left @ right.T + start)

    def batched_product(self, left: Tensor, right: Tensor) -> Tensor:
        return (left @ right).contiguous()
