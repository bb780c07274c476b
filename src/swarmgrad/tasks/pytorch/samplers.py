"""Reads a script's samplers as its loop and its launcher would, over all epochs and on all devices."""

from collections.abc import Iterable, Iterator, Sized
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils.data import (
    DataLoader,
    Dataset,
    DistributedSampler,
    RandomSampler,
    SequentialSampler,
    SubsetRandomSampler,
    WeightedRandomSampler,
)

from swarmgrad.errors import UserError

MOST_LISTED_BATCHES = 1 << 20
"""A sampler that claims more, and more than it has examples, is taken for an endless one."""
MOST_LISTED_EPOCHS = 32
"""Drawn with replacement, so many miss one row in 10^13."""
FEW_ROWS, MOST_LISTED_ROWS = 1 << 14, 1 << 22
"""The bounds on a listing that has gone over its data set that often."""
PASSES_TO_AN_END, TRIAL_EPOCHS = 8, 8
"""How far founding looks for the end of a sampler that outruns its length, and how often for its rows."""
ONE_PASS = "give it the length of one pass over the data, and raise `epochs`"
SHARES = [("rank", "num_replicas"), ("rank", "world_size"), ("_rank", "_world_size")]
SHARES += [("process_index", "num_processes"), ("shard_id", "num_shards")]
"""What samplers call their device's number, and the number of devices."""
MOST_PARTS = 256
"""A longer list in a sampler holds rows, and not samplers."""


def sampler_of(loader: DataLoader[Any]) -> object:
    return loader.sampler if loader.batch_size else loader.batch_sampler


def _size(loader: DataLoader[Any]) -> int:
    """A data set needs no length if the sampler has one. It may then have a row for each index."""
    if isinstance(loader.dataset, Sized):
        return len(loader.dataset)
    return min(len(loader) * (loader.batch_size or 1), MOST_LISTED_BATCHES)


def refuse_if_huge(loader: DataLoader[Any], work: str) -> None:
    if len(loader) > max(MOST_LISTED_BATCHES, _size(loader)):
        raise UserError(
            f"{type(sampler_of(loader)).__name__} claims {len(loader):,} batches, "
            f"and a swarm {work}: {ONE_PASS}"
        )


class Listing(NamedTuple):
    batches: list[list[int]]
    has_all_rows: bool
    is_cut: bool


def some_passes(loader: DataLoader[Any]) -> Listing:
    """An epoch, or the beginning of a very long one."""
    size = _size(loader)
    enough, listed, count, tallied = max(FEW_ROWS, MOST_LISTED_EPOCHS * size), list[list[int]](), 0, 0
    seen: set[str] = set()
    for indices in islice(loader.batch_sampler or (), 2 * len(loader)):
        listed.append(list(indices))
        count += len(listed[-1])
        # The first half must hold every row, so that a sampler that dwells on each gets through the last.
        if count >= 2 * enough:
            half = len(listed) // 2
            seen.update(str(row) for rows in listed[tallied:half] for row in rows)
            # More keys than rows, such as windows of recordings, show that the length does not count them.
            covered = len(seen) == size and all(str(row) in seen for rows in listed[half:] for row in rows)
            if covered or count > MOST_LISTED_ROWS:
                return Listing(listed, covered, is_cut=True)
            enough, tallied = count, half
    return Listing(listed, has_all_rows=True, is_cut=False)


def one_epoch(loader: DataLoader[Any]) -> list[list[int]]:
    """A sampler may never end. The bound has room for one that only estimates its length."""
    return [list(indices) for indices in islice(loader.batch_sampler or (), 2 * len(loader))]


def always_lacks_rows(loader: DataLoader[Any], listed: list[list[int]]) -> bool:
    """An endless sampler that seeds itself begins alike each time, and may reach some rows only later."""
    if len(listed) < 2 * len(loader) or list(next(iter(loader.batch_sampler or ()), ())) != listed[0]:
        return False
    return len(_rows(listed)) < _size(loader)


def _rows(batches: Iterable[list[int]]) -> set[str]:
    """Printing a tensor is far slower than printing its number."""
    return {str(row.tolist() if isinstance(row, torch.Tensor) else row) for rows in batches for row in rows}


def first_batch_is_fair(loader: DataLoader[Any]) -> bool:
    """That spares listing a whole epoch. A subclass may order its examples in any way."""
    sampler = loader.sampler if loader.batch_size else None
    if type(sampler) is WeightedRandomSampler:
        return sampler.replacement
    return type(sampler) in (RandomSampler, SubsetRandomSampler)


def samplers_in(loader: DataLoader[Any]) -> list[Any]:
    """Its batch sampler, and every sampler within that, the outermost first."""
    parts: list[Any] = [loader.batch_sampler, getattr(loader.batch_sampler, "sampler", None)]
    for part in parts:
        for held in getattr(part, "__dict__", {}).values():
            several: Any = (
                held.values() if type(held) is dict else held if type(held) in (list, tuple) else [held]
            )
            for inner in several if len(several) <= MOST_PARTS else ():
                fits = isinstance(inner, Iterable) and hasattr(inner, "__dict__")
                is_data = (
                    isinstance(inner, Dataset | torch.Tensor | torch.nn.Module) or inner is loader.dataset
                )
                if fits and not is_data and all(inner is not x for x in parts):
                    parts.append(inner)
    return parts


def _shares(sampler: Any) -> Iterator[tuple[str, int]]:
    """The attribute that says which device's share it yields, if any, and the number of devices."""
    counts = ((rank, getattr(sampler, devices, 1)) for rank, devices in SHARES if hasattr(sampler, rank))
    return islice(((rank, count) for rank, count in counts if isinstance(count, int) and count > 1), 1)


def begin_any_epoch(loader: DataLoader[Any]) -> None:
    """Do what the script's loop and its launcher would, with numbers that follow from the batch's seed."""
    ranks: dict[int, int] = {}
    for sampler in samplers_in(loader):
        if isinstance(generator := getattr(sampler, "generator", None), torch.Generator):
            # With the global generator's own seed, the same bits would choose a row and its augmentation.
            generator.manual_seed(int(torch.randint(1 << 62, ())))
        if hasattr(sampler, "set_epoch"):
            sampler.set_epoch(int(torch.randint(1 << 20, ())))
        for rank, devices in _shares(sampler):
            setattr(sampler, rank, ranks.setdefault(devices, int(torch.randint(devices, ()))))


def on_all_devices(loader: DataLoader[Any]) -> list[list[int]]:
    """The batches of one whole epoch, whatever length the sampler claims."""
    shares = [(part, rank, devices) for part in samplers_in(loader) for rank, devices in _shares(part)]
    before, batches = [getattr(part, rank) for part, rank, _ in shares], list[list[int]]()
    for device in range(max((devices for *_, devices in shares), default=1)):
        for part, rank, devices in shares:
            setattr(part, rank, device % devices)
        batches += _to_its_end(loader)
    for (part, rank, _), own in zip(shares, before, strict=True):
        setattr(part, rank, own)
    return batches


def _to_its_end(loader: DataLoader[Any]) -> list[list[int]]:
    """A sampler that seems to have none counts for twice its length."""
    listed, room = [], min(PASSES_TO_AN_END * _size(loader), MOST_LISTED_ROWS)
    claimed = 2 * len(loader)
    for indices in loader.batch_sampler or ():
        listed.append(list(indices))
        if (room := room - max(1, len(listed[-1]))) < 0 and len(listed) >= claimed:
            return listed[:claimed]
    return listed


def rows_never_reached(loader: DataLoader[Any]) -> int:
    """How many rows of the data set no epoch has. It is zero where a few epochs cannot tell."""
    sampler, size = loader.sampler, _size(loader)
    if type(sampler) in (RandomSampler, SequentialSampler) and loader.batch_size:
        return 0
    if type(sampler) is WeightedRandomSampler:
        return size - int(sampler.weights.count_nonzero())
    if not isinstance(loader.dataset, Sized) or len(loader) > size:
        return 0
    if type(sampler) in (SubsetRandomSampler, DistributedSampler) and size * TRIAL_EPOCHS > MOST_LISTED_ROWS:
        return 0  # These leave rows out only when asked to.
    if not size or always_lacks_rows(loader, one_epoch(loader)):
        return 0
    reached, counts = np.empty(0, np.int64), list[int]()
    while len(reached) < size and len(counts) < TRIAL_EPOCHS:
        begin_any_epoch(loader)
        marks = (hash(row) for rows in on_all_devices(loader) for row in _rows([rows]))
        # A set of millions would take ten times the memory.
        (reached := np.append(reached, np.fromiter(marks, np.int64))).sort()
        reached = np.delete(reached, np.flatnonzero(reached[1:] == reached[:-1]))
        counts.append(len(reached))
    return max(0, size - counts[-1]) if counts[len(counts) // 2] == counts[-1] else 0


def reach_of(loader: DataLoader[Any], epoch: list[list[int]], steps: int) -> int:
    """How many batches are read of a sampler that always lacks rows."""
    return max(len(epoch), min(steps, MOST_LISTED_EPOCHS * len(loader)))


def loses_last_rows(loader: DataLoader[Any], steps: int) -> bool:
    """Whether the sampler ends, but has rows only beyond the batches that a draw reads."""
    batches = loader.batch_sampler or ()
    if len(epoch := some_passes(loader).batches) < 2 * len(loader):
        return False
    alike = all(always_lacks_rows(loader, epoch) for _ in range(TRIAL_EPOCHS))  # Once may be chance.
    reach = reach_of(loader, epoch, steps) if alike else len(epoch)
    most = min(PASSES_TO_AN_END * _size(loader), MOST_LISTED_ROWS)
    more = most * len(epoch) // max(1, sum(map(len, epoch)))
    reached = _rows(islice(rest := iter(batches), reach))
    if not (lost := _rows(islice(rest, more)) - reached) or next(rest, None) is not None:
        return False
    for _ in range(TRIAL_EPOCHS):
        begin_any_epoch(loader)
        if lost & _rows(islice(batches, reach)):
            return False
    return True
