"""Reads a script's samplers as its loop and its launcher would, over all epochs and on all devices.

A validation loader may have any sampler. So may the training loader of a stored run, which `stored_draw`
must keep reading in the same way. New runs choose their rows in `dealing`.
"""

from collections.abc import Iterable, Iterator, Sized
from itertools import islice
from typing import Any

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
PASSES_TO_AN_END = 8
"""How far a sampler that outruns its length is followed."""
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


def stored_draw(loader: DataLoader[Any], epochs: int, *, keeps_batches: bool) -> list[int]:
    """Any batch of any epoch on any of the script's devices, each as likely as another."""
    sampler = loader.sampler
    if type(sampler) is SequentialSampler and (size := loader.batch_size):
        if not keeps_batches:  # A migrated run goes on as it began.
            return torch.randperm(len(sampler))[:size].tolist()
        return list(range(len(sampler))[size * int(torch.randint(len(loader), ())) :][:size])
    batches: Any = loader.batch_sampler
    begin_any_epoch(loader)
    if first_batch_is_fair(loader):
        return list(next(iter(batches)))
    epoch = _some_passes(loader) if keeps_batches else _one_epoch(loader)
    if _always_lacks_rows(loader, epoch):
        reach = max(len(epoch), min(epochs, MOST_LISTED_EPOCHS) * len(loader))
        if (found := next(islice(batches, int(torch.randint(reach, ())), None), None)) is not None:
            return list(found)
        epoch = list(map(list, islice(batches, reach)))  # It does end, and only understates its length.
    return epoch[int(torch.randint(len(epoch), ()))]


def _some_passes(loader: DataLoader[Any]) -> list[list[int]]:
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
                break
            enough, tallied = count, half
    return listed


def _one_epoch(loader: DataLoader[Any]) -> list[list[int]]:
    """A sampler may never end. The bound has room for one that only estimates its length."""
    return [list(indices) for indices in islice(loader.batch_sampler or (), 2 * len(loader))]


def _always_lacks_rows(loader: DataLoader[Any], listed: list[list[int]]) -> bool:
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
    """How many rows of the data set no epoch has. It is zero for a sampler that may draw others next time."""
    sampler, size = sampler_of(loader), _size(loader)
    if type(sampler) is WeightedRandomSampler:
        return size - int(sampler.weights.count_nonzero())
    if type(sampler) is SubsetRandomSampler:
        return size - len(_rows([list(sampler.indices)]))
    if type(sampler) is DistributedSampler and isinstance(sampler.dataset, Sized):
        return size - len(sampler.dataset)
    if type(sampler) in (RandomSampler, SequentialSampler) or len(loader) > size:
        return 0
    reached = []
    for _ in range(2):
        begin_any_epoch(loader)
        reached.append(_rows(on_all_devices(loader)))
    return size - len(reached[0]) if reached[0] == reached[1] and isinstance(loader.dataset, Sized) else 0
