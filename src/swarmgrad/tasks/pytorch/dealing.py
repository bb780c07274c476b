"""Which rows make up each batch of a script in a new run.

The script's own sampler lists each epoch, with a seed that all peers share. The run numbers the batches of
all epochs, and its ledger deals each number once.
"""

from collections.abc import Iterator, Sequence, Sized
from itertools import islice
from typing import Any, cast

from torch.utils.data import (
    BatchSampler,
    DataLoader,
    DistributedSampler,
    RandomSampler,
    SequentialSampler,
    SubsetRandomSampler,
    WeightedRandomSampler,
)

from swarmgrad.errors import UserError
from swarmgrad.tasks.generators import seeded_generators
from swarmgrad.tasks.pytorch.samplers import MOST_PARTS, begin_any_epoch

FIXED_LISTS = list, tuple, range
STOCK = SequentialSampler, RandomSampler, SubsetRandomSampler, WeightedRandomSampler, DistributedSampler


def require_stock(loader: DataLoader[Any]) -> None:
    """Other samplers, and data sets that are told the epoch, may change in ways that no short test sees."""
    if type(sampler := _sampler(loader)) not in (*STOCK, *FIXED_LISTS):
        raise UserError(
            f"a swarm cannot tell how {type(sampler).__name__} would choose rows as training goes on: use "
            "one of PyTorch's own samplers, or give the loader a list of batches as its batch_sampler"
        )
    for part in _parts(loader.dataset):
        if hasattr(part if part is loader.dataset else type(part), "set_epoch"):
            raise UserError(
                f"a swarm never calls {type(part).__name__}.set_epoch: "
                "remove that method, and draw any randomness from torch's own generator"
            )


def replaces_rows(loader: DataLoader[Any]) -> bool:
    """Such a sampler's epoch is no pass over the rows, so each batch is drawn by itself."""
    return bool(getattr(_sampler(loader), "replacement", False))


def batches_of(loader: DataLoader[Any], epoch: bytes, first: int, count: int) -> list[list[Any]]:
    """So many batches of the epoch with this seed, for each device that the script was written for."""
    sampler, found = _sampler(loader), list[list[Any]]()
    for rank in range(devices_of(loader)):
        with seeded_generators(epoch):
            begin_any_epoch(loader)
            if type(sampler) is DistributedSampler:
                sampler.rank = rank
            found += map(list, islice(loader.batch_sampler or (), first, first + count))
    return found


def rows_of(loader: DataLoader[Any]) -> Sequence[Any]:
    """The rows among which its sampler chooses, each once."""
    sampler = _sampler(loader)
    if isinstance(sampler, SubsetRandomSampler):
        return sampler.indices
    if isinstance(sampler, STOCK):
        return range(len(cast(Sized, loader.dataset)))
    return [row for batch in loader.batch_sampler or () for row in batch]


def devices_of(loader: DataLoader[Any]) -> int:
    return sampler.num_replicas if type(sampler := _sampler(loader)) is DistributedSampler else 1


def collate(loader: DataLoader[Any], rows: list[Any]) -> Any:
    together = getattr(loader.dataset, "__getitems__", None)
    return loader.collate_fn(together(rows) if together else [loader.dataset[row] for row in rows])


def _sampler(loader: DataLoader[Any]) -> Any:
    batches = loader.batch_sampler
    return batches.sampler if type(batches) is BatchSampler else batches


def _parts(dataset: object) -> Iterator[object]:
    """The data set, and the data sets and transforms within it, however they are wrapped."""
    parts, known = [dataset], {id(dataset)}
    for part in parts:
        yield part
        for name, held in getattr(part, "__dict__", {}).items():
            several = held.values() if type(held) is dict else held if type(held) in (list, tuple) else [held]
            for inner in several if len(several) <= MOST_PARTS or name == "datasets" else ():
                fits = hasattr(type(inner), "__getitem__") or callable(inner)
                if fits and not isinstance(inner, type) and id(inner) not in known:
                    known.add(id(inner))
                    parts.append(inner)
