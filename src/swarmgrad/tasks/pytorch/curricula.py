"""Refuses a script whose data changes as its loop goes on. A peer draws its batch from any epoch."""

from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from itertools import chain, islice
from typing import Any

import numpy as np
from numpy.typing import NDArray
from torch import Tensor
from torch.utils.data import DataLoader, DistributedSampler

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import UserError
from swarmgrad.tasks.pytorch.samplers import (
    MOST_PARTS,
    ONE_PASS,
    first_batch_is_fair,
    sampler_of,
    samplers_in,
    some_passes,
)
from swarmgrad.tasks.survey import MOST_BATCHES, timely

TRIED_EPOCHS = 12
MOST_COUNTED_ROWS = 1 << 17
FAR_EPOCHS = range(1 << 16, 1 << 20, 81_001)
"""Like those that a peer names."""
DEVIATIONS, SLIGHT = 8, 0.05
"""An epoch differs if it is so many deviations further off than others, and this share of their squares."""
FURTHER = 4
"""The epochs between the tried ones must be so many times further off, since one of many is by chance."""


def check_sampler(loader: DataLoader[Any], epochs: int) -> None:
    if first_batch_is_fair(loader):
        return
    name = type(sampler_of(loader)).__name__
    if (listing := some_passes(loader)).is_cut and len(listing.batches) < len(loader):
        raise UserError(
            f"{name} goes over its rows many times, and a swarm would read only the first: {ONE_PASS}"
        )
    told = [part for part in samplers_in(loader) if hasattr(part, "set_epoch")]
    if all(type(part) is DistributedSampler for part in told):
        return
    own = range(0, epochs, -(-epochs // TRIED_EPOCHS) | 1)
    counts = [_rows_in(loader, told, epoch) for epoch in (*FAR_EPOCHS, *own)]
    rows = list(dict.fromkeys(chain(*counts)))
    shares = np.array([_shares(epoch, rows) for epoch in counts])
    far, near = shares[: len(FAR_EPOCHS)], shares[len(FAR_EPOCHS) :]
    usual = far.mean(0)
    # Each far epoch has pulled their mean towards itself.
    chance = np.square((far - usual) * len(far) / (len(far) - 1)).sum(1)
    limit = chance.mean() + DEVIATIONS * chance.std() + SLIGHT * np.square(usual).sum()

    def stands_out(epoch: Counter[str]) -> bool:
        known, squares = _shares(epoch, rows), np.square(_shares(epoch, epoch)).sum()
        return bool(squares - 2 * known @ usual + usual @ usual > FURTHER * limit)

    others = (_rows_in(loader, told, epoch) for epoch in timely(epochs) if epoch not in own)
    if np.square(near - usual).sum(1).max() > limit or any(map(stands_out, others)):
        raise UserError(
            f"{name} favours other rows from epoch to epoch, and a swarm draws each batch from any epoch: "
            "let set_epoch change only its seed"
        )


def _rows_in(loader: DataLoader[Any], told: list[Any], epoch: int) -> Counter[str]:
    for part in told:
        part.set_epoch(epoch)
    batches = islice(loader.batch_sampler or (), 2 * len(loader))
    rows = islice(chain.from_iterable(batches), MOST_COUNTED_ROWS)
    return Counter(str(row.tolist() if isinstance(row, Tensor) else row) for row in rows)


def _shares(epoch: Counter[str], rows: Iterable[str]) -> NDArray[np.float64]:
    return np.array([epoch[row] for row in rows], np.float64) / (epoch.total() or 1)


def check_examples(dataset: object, epochs: int, digest: Callable[[bytes], bytes]) -> None:
    """Each batch is made in the first epoch and in one other, so that a rare row or one epoch shows."""
    parts = parts_with_epochs(dataset)
    for number in timely(MOST_BATCHES if parts and epochs > 1 else 0):
        _require_same(parts, 1 + number % (epochs - 1), partial(digest, derive("epochs", number)))


def check_rows(loader: DataLoader[Any], epochs: int, digest: Callable[[list[int]], bytes]) -> None:
    """Then every batch of one pass is made in every epoch, for as long as there is time."""
    parts = parts_with_epochs(loader.dataset)
    pairs = ((list(rows), epoch) for rows in loader.batch_sampler or () for epoch in range(1, epochs))
    for _, (rows, epoch) in zip(timely(len(loader) * (epochs - 1) if parts else 0), pairs, strict=False):
        _require_same(parts, epoch, partial(digest, rows))


def _require_same(parts: list[Any], other: int, digest: Callable[[], bytes]) -> None:
    for part in parts:
        found = []
        for epoch in 0, other, 0:
            part.set_epoch(epoch)
            found.append(digest())
        if found[0] == found[2] != found[1]:
            raise changes_examples(part)


def changes_examples(part: object) -> UserError:
    return UserError(
        f"a swarm would not call {type(part).__name__}.set_epoch, which changes the examples: "
        "remove it, and draw any randomness from torch's own generator"
    )


def parts_with_epochs(dataset: object) -> list[Any]:
    """Among it and the data sets and transforms within it, however they are wrapped."""
    parts, known = [dataset], {id(dataset)}
    for part in parts:
        for name, held in getattr(part, "__dict__", {}).items():
            several = held.values() if type(held) is dict else held if type(held) in (list, tuple) else [held]
            for inner in several if len(several) <= MOST_PARTS or name == "datasets" else ():
                fits = hasattr(type(inner), "__getitem__") or callable(inner)
                if fits and not isinstance(inner, type) and id(inner) not in known:
                    known.add(id(inner))
                    parts.append(inner)
    return [part for part in parts if hasattr(part if part is dataset else type(part), "set_epoch")]
