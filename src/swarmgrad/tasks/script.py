"""Makes a task of the objects that an ordinary PyTorch training script has already built."""

import warnings
from collections.abc import Callable, Mapping, Sized
from itertools import islice
from typing import Any, SupportsFloat

import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils._python_dispatch import _disable_current_modes
from torch.utils._pytree import tree_map
from torch.utils.data import (
    DataLoader,
    IterableDataset,
    RandomSampler,
    SequentialSampler,
    SubsetRandomSampler,
    WeightedRandomSampler,
)

from swarmgrad.errors import UserError, is_out_of_memory
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.exact import ExactMode
from swarmgrad.tasks.exact.device_test import fingerprint
from swarmgrad.tasks.examples import values_in
from swarmgrad.tasks.factory import Setup
from swarmgrad.tasks.script_optimizer import describe
from swarmgrad.tasks.torch_random import seeded
from swarmgrad.tasks.torch_roles import unused_weights
from swarmgrad.tasks.torch_task import Batch, TorchTask

MOST_LISTED_BATCHES = 1 << 20
"""A sampler that claims more, and more than it has examples, is taken for an endless one."""
MOST_LISTED_EPOCHS = 32
"""Drawn with replacement, so many miss one row in 10^13."""


class ScriptTask(TorchTask[nn.Module]):
    """It takes the place of the script's training loop."""

    def __init__(
        self,
        setup: Setup,
        model: nn.Module,
        loss: Callable[[Any], Tensor],
        loader: DataLoader[Any],
        validation: DataLoader[Any],
        optimizer: Optimizer,
        scheduler: LRScheduler | None = None,
        *,
        epochs: int = 1,
        schedule_by_epoch: bool = False,
        clip_norm: float = 0,
        average_decay: float = 0,
        metrics: Callable[[nn.Module], Mapping[str, SupportsFloat]] = lambda _: {},
    ) -> None:
        """`loss` gets what a loader yields, on the model's device, and returns the mean loss."""
        for given in loader, validation:
            sampler = given.sampler if given.batch_size else given.batch_sampler
            if not isinstance(given.dataset, IterableDataset) and not isinstance(sampler, Sized | None):
                raise UserError(
                    f"{type(sampler).__name__} has no __len__: give it the length of one pass over the data"
                )
            if isinstance(given.dataset, IterableDataset) or given.batch_sampler is None or not len(given):
                raise UserError("give loaders with a batch size, over map-style datasets that are not empty")
        for given in [validation] if _first_batch_is_fair(loader) else [loader, validation]:
            if len(given) > MOST_LISTED_BATCHES and len(given) > len(given.dataset):  # type: ignore[arg-type]
                sampler = given.sampler if given.batch_size else given.batch_sampler
                raise UserError(
                    f"{type(sampler).__name__} claims {len(given):,} batches, and a swarm lists an epoch "
                    "to draw one: give it the length of one pass over the data, and raise `epochs`"
                )
        stepped = {weight for group in optimizer.param_groups for weight in group["params"]}
        if stepped - set(model.parameters()):
            raise UserError("the optimizer has parameters that the model lacks: put them all in one module")
        for weight in set(model.parameters()) - stepped:
            weight.requires_grad_(False)
        self._loss, self._loader, self._validation, self._metrics = loss, loader, validation, metrics
        self._optimizer, self._scheduler = optimizer, scheduler
        self._steps, self._period = epochs * len(loader), len(loader) if schedule_by_epoch else 1
        self._extras = {"clip_norm": clip_norm, "average_decay": average_decay}
        super().__init__(setup, lambda: model, self._loss_on_batch, self._loss_on_validation)
        self._first = {name: slot.tensor.detach().cpu() for name, slot in self._slots.items()}

    def optimizer(self) -> OptimizerSpec:
        for kind in type(self._loader), type(self._validation):
            if kind.__iter__ is not DataLoader.__iter__:
                raise UserError(
                    f"a swarm would not run {kind.__name__}.__iter__: "
                    "use a plain DataLoader, and do that work in its collate_fn or in the loss"
                )
        decays = any(group.get("weight_decay") for group in self._optimizer.param_groups)
        unused = unused_weights(self._slots, self._trial_batch) if decays else set()
        spec = describe(self._model, self._optimizer, self._scheduler, self._steps, self._period, unused)
        return replace(spec, **self._extras)

    def initial(self) -> Vector:
        rows = self._with_role("trained", "averaged")
        return torch.cat(
            [self._built.get(row.name, self._first[row.name]).cpu().flatten() for row in rows]
        ).numpy()

    def examples_digest(self, seed: bytes) -> bytes:
        try:
            with seeded(seed, self.device), ExactMode():
                examples = self._examples(Batch(seed, 1.0, self.device))
        except Exception as error:
            if isinstance(error, UserError) or is_out_of_memory(error):
                raise
            return b""  # A bad record.
        return fingerprint(values_in(examples)).encode()

    def _loss_on_batch(self, model: nn.Module, batch: Batch) -> Tensor:
        return self._loss(self._examples(batch))

    def _examples(self, batch: Batch) -> Any:
        with _disable_current_modes():  # Choosing examples is no arithmetic, and may need `multinomial`.
            indices = self._draw(batch)
        # Batch normalization needs two examples.
        return self._collate(self._loader, indices[: max(2, batch.size(len(indices)))])

    def _draw(self, batch: Batch) -> list[int]:
        """Any batch of any epoch on any of the script's devices, each as likely as another."""
        loader, sampler = self._loader, self._loader.sampler
        if type(sampler) is SequentialSampler and (size := loader.batch_size):
            if not self.keeps_modes:  # A migrated run goes on as it began.
                return torch.randperm(len(sampler))[:size].tolist()
            return list(range(len(sampler))[size * int(torch.randint(len(loader), ())) :][:size])
        batches: Any = loader.batch_sampler
        for part in batches, getattr(batches, "sampler", None):
            _reshuffle(part)
        if _first_batch_is_fair(loader):
            return list(next(iter(batches)))
        epoch = _epoch(loader)
        if _always_lacks_rows(loader, epoch):
            reach = max(len(epoch), min(self._steps, MOST_LISTED_EPOCHS * len(loader)))
            return list(next(islice(batches, int(torch.randint(reach, ())), None), epoch[-1]))
        return epoch[int(torch.randint(len(epoch), ()))]

    def _collate(self, loader: DataLoader[Any], indices: list[int]) -> Any:
        together = getattr(loader.dataset, "__getitems__", None)
        batch = loader.collate_fn(together(indices) if together else [loader.dataset[at] for at in indices])
        return tree_map(lambda part: part.to(self.device) if hasattr(part, "to") else part, batch)

    def _loss_on_validation(self, model: nn.Module) -> dict[str, SupportsFloat]:
        batches = _epoch(self._validation)
        total = sum(len(at) * float(self._loss(self._collate(self._validation, at))) for at in batches)
        return {**self._figures(model), "loss": total / sum(map(len, batches))}

    def _figures(self, model: nn.Module) -> Mapping[str, SupportsFloat]:
        """Peers measure at steps where the script never would, such as before a precision has a divisor."""
        try:
            return self._metrics(model)
        except UserError:
            raise
        except Exception as error:
            warnings.warn(f"the script's metrics are left out while they raise {error!r}", stacklevel=1)
            return {}


def _epoch(loader: DataLoader[Any]) -> list[list[int]]:
    """A sampler may never end. The bound has room for one that only estimates its length."""
    return [list(indices) for indices in islice(loader.batch_sampler or (), 2 * len(loader))]


def _always_lacks_rows(loader: DataLoader[Any], listed: list[list[int]]) -> bool:
    """An endless sampler that seeds itself begins alike each time, and may reach some rows only later."""
    if len(listed) < 2 * len(loader) or list(next(iter(loader.batch_sampler or ()), ())) != listed[0]:
        return False
    return len({str(row) for rows in listed for row in rows}) < len(loader.dataset)  # type: ignore[arg-type]


def _first_batch_is_fair(loader: DataLoader[Any]) -> bool:
    """That spares listing a whole epoch. A subclass may order its examples in any way."""
    sampler = loader.sampler if loader.batch_size else None
    if type(sampler) is WeightedRandomSampler:
        return sampler.replacement
    return type(sampler) in (RandomSampler, SubsetRandomSampler)


def _reshuffle(sampler: Any) -> None:
    """Do what the script's loop and its launcher would, with numbers that follow from the batch's seed."""
    if isinstance(generator := getattr(sampler, "generator", None), torch.Generator):
        # With the global generator's own seed, the same bits would choose a row and its augmentation.
        generator.manual_seed(int(torch.randint(1 << 62, ())))
    if hasattr(sampler, "set_epoch"):
        sampler.set_epoch(int(torch.randint(1 << 20, ())))
    if hasattr(sampler, "rank") and getattr(sampler, "num_replicas", 1) > 1:
        sampler.rank = int(torch.randint(sampler.num_replicas, ()))
