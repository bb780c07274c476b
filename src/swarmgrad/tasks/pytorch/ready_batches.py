"""Lets a script give batches that it has made itself: a list of them, or a loader without a batch size."""

from typing import Any

from torch.utils.data import BatchSampler, DataLoader, Dataset, IterableDataset

from swarmgrad.errors import UserError

Batches = DataLoader[Any] | list[Any] | tuple[Any, ...]


class ReadyBatches(Dataset[Any]):
    """A data set whose items are whole batches. With `by_rows`, a list of rows is the key of a batch."""

    def __init__(self, batches: Any, *, by_rows: bool = False) -> None:
        self.batches, self._by_rows = batches, by_rows

    def __len__(self) -> int:
        return len(self.batches)

    def __getitems__(self, rows: list[Any]) -> Any:
        return self.batches[rows if self._by_rows else rows[0]]


def as_loader(given: Batches, argument: str) -> DataLoader[Any]:
    """A loader that has a batch sampler, and that yields the same batches as `given`."""
    if isinstance(given, list | tuple):
        return DataLoader(ReadyBatches(tuple(given)), 1, collate_fn=lambda batch: batch)
    if not isinstance(given, DataLoader):
        raise UserError(
            f"ScriptTask's `{argument}` is of type {type(given).__name__}: give a DataLoader, or a list of "
            "batches. Wrap a data set in a DataLoader, and an iterator in list()"
        )
    if isinstance(given.dataset, IterableDataset):
        raise UserError(
            f"ScriptTask's `{argument}` reads an IterableDataset, from which peers cannot take a batch by "
            "its number: give the data set __getitem__ and __len__, or give a list of its batches"
        )
    if given.batch_sampler is not None:
        return given
    sampler = given.sampler
    batches = sampler if type(sampler) is BatchSampler else None
    rows = ReadyBatches(given.dataset, by_rows=batches is not None)
    if batches is None:
        return DataLoader(rows, 1, sampler=sampler, collate_fn=given.collate_fn)
    return DataLoader(rows, batch_sampler=batches, collate_fn=given.collate_fn)
