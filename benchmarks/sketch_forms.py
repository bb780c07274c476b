"""Ways to send a small part of a matrix's gradient, for `sketches.py`.

Each is linear, and the same for all trainers, so the grid can add sketches. Its bases follow from public
values alone. A matrix arrives with its long side first, and any axis before that counts trainers.
"""

from typing import Literal

import torch
from torch import Tensor


def orthonormal(columns: Tensor) -> Tensor:
    basis, triangle = torch.linalg.qr(columns)
    return basis * triangle.diagonal().sign().add(0.5).sign()


class Whole:
    """No sketch."""

    def __init__(self, rows: int, columns: int, fewer: float, number: int) -> None:
        """It sends one value in `fewer`. `number` tells a model's matrices apart."""
        self.rows, self.columns, self.fewer, self.step = rows, columns, fewer, number
        self.rank = max(1, round(columns / fewer))
        self.begin()

    def begin(self) -> None:
        pass

    def send(self, gradient: Tensor) -> Tensor:
        return gradient.flatten(-2)

    def rebuild(self, sketch: Tensor) -> Tensor:
        return sketch.unflatten(-1, (self.rows, self.columns))

    def advance(self, mean: Tensor) -> None:
        """Choose the next step's bases, knowing this step's committed sketch."""
        self.step += 1


class Power(Whole):
    """Products with a basis on each side. Each mean gives the other side's next basis."""

    def begin(self) -> None:
        self.rank = max(1, round(self.rows * self.columns / (self.rows + self.columns) / self.fewer))
        self.left, self.right = (orthonormal(torch.randn(n, self.rank)) for n in (self.rows, self.columns))

    def send(self, gradient: Tensor) -> Tensor:
        return torch.cat([(gradient @ self.right).mT, self.left.T @ gradient], -1).flatten(-2)

    def _factors(self, sketch: Tensor) -> tuple[Tensor, Tensor]:
        tall, wide = sketch.unflatten(-1, (self.rank, -1)).split([self.rows, self.columns], -1)
        return tall.mT, wide

    def rebuild(self, sketch: Tensor) -> Tensor:
        tall, wide = self._factors(sketch)
        return self.left @ wide + (tall - self.left @ (self.left.T @ tall)) @ self.right.T

    def advance(self, mean: Tensor) -> None:
        tall, wide = self._factors(mean)
        self.left, self.right = orthonormal(tall), orthonormal(wide.T)


class Turns(Whole):
    """The product with a few vectors of a random basis. The basis is drawn again once all have had a turn."""

    def begin(self) -> None:
        self.due = torch.empty(self.columns, 0)
        self._take()

    def basis(self) -> Tensor:
        return orthonormal(torch.randn(self.columns, self.columns))

    def _take(self) -> None:
        if self.due.shape[1] < self.rank:
            self.due = self.basis()
        self.right, self.due = self.due[:, : self.rank], self.due[:, self.rank :]

    def send(self, gradient: Tensor) -> Tensor:
        return (gradient @ self.right).mT.flatten(-2)

    def rebuild(self, sketch: Tensor) -> Tensor:
        return sketch.unflatten(-1, (self.rank, -1)).mT @ self.right.T

    def advance(self, mean: Tensor) -> None:
        self._take()


class Columns(Turns):
    """The matrix's own columns in turn."""

    def basis(self) -> Tensor:
        return torch.eye(self.columns)[torch.randperm(self.columns)]


class Leading(Turns):
    """Half of the vectors follow the leading directions of the committed momentum, and half take turns."""

    def begin(self) -> None:
        super().begin()
        self.momentum = torch.zeros(self.rows, self.columns)

    def advance(self, mean: Tensor) -> None:
        self.momentum.lerp_(self.rebuild(mean), 0.05)
        leading = self.momentum.T @ (self.momentum @ self.right[:, : self.rank // 2])
        self._take()
        self.right = orthonormal(torch.cat([leading, self.right], 1)[:, : self.rank])


class Principal(Turns):
    """Principal directions in turn, and the strong ones more often. A few mixtures of rows reveal them."""

    PROBES, REFRESH = 4, 16

    def begin(self) -> None:
        self.gram, self.credit = torch.zeros(self.columns, self.columns), torch.rand(self.columns)
        self.axes, self.shares, self.step = self.basis(), torch.ones(self.columns), 0
        self._take()

    def _take(self) -> None:
        self.credit += self.shares * (self.rank / self.shares.sum())
        chosen = self.credit.topk(self.rank).indices
        self.credit[chosen] -= 1
        self.right, self.left = self.axes[:, chosen], orthonormal(torch.randn(self.rows, self.PROBES))

    def send(self, gradient: Tensor) -> Tensor:
        return torch.cat([super().send(gradient), (self.left.T @ gradient).flatten(-2)], -1)

    def rebuild(self, sketch: Tensor) -> Tensor:
        return super().rebuild(sketch[..., : self.rank * self.rows])

    def advance(self, mean: Tensor) -> None:
        probes = mean[self.rank * self.rows :].view(self.PROBES, -1)
        self.gram.lerp_(probes.T @ probes, 0.02)
        self.step += 1
        if self.step % self.REFRESH == 0:
            squares, self.axes = torch.linalg.eigh(self.gram)
            self.shares = (squares.clamp(min=0) + squares.mean() / 100) ** 0.35
        self._take()


class Bands(Whole):
    """Bands of neighbouring rows in turn."""

    def begin(self) -> None:
        self.rank = self.rows // round(self.fewer)

    @property
    def _band(self) -> slice:
        start = self.step % round(self.fewer) * self.rank
        return slice(start, start + self.rank)

    def send(self, gradient: Tensor) -> Tensor:
        return gradient[..., self._band, :].flatten(-2)

    def rebuild(self, sketch: Tensor) -> Tensor:
        whole = sketch.new_zeros(*sketch.shape[:-1], self.rows, self.columns)
        whole[..., self._band, :] = sketch.unflatten(-1, (self.rank, -1))
        return whole


FORMS = {form.__name__.lower(): form for form in (Whole, Power, Turns, Columns, Leading, Principal, Bands)}
Form = Literal[tuple(FORMS)]
