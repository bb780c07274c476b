"""Makes a task of the objects that an ordinary PyTorch training script has already built."""

import math
import warnings
from collections.abc import Callable, Iterator, Mapping, Sized
from contextlib import ExitStack, contextmanager, suppress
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
    SequentialSampler,
)

from swarmgrad.errors import Inexact, UserError, is_machines_fault
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.draws import draw_integers
from swarmgrad.tasks.exact import ExactMode
from swarmgrad.tasks.exact.device_test import fingerprint
from swarmgrad.tasks.factory import Setup
from swarmgrad.tasks.pytorch.curricula import check_examples, check_rows, check_sampler, parts_with_epochs
from swarmgrad.tasks.pytorch.examples import values_in
from swarmgrad.tasks.pytorch.lacked_weights import check_freezing, keep_padded_positions
from swarmgrad.tasks.pytorch.samplers import (
    ONE_PASS,
    always_lacks_rows,
    begin_any_epoch,
    first_batch_is_fair,
    loses_last_rows,
    on_all_devices,
    one_epoch,
    reach_of,
    refuse_if_huge,
    rows_never_reached,
    sampler_of,
    some_passes,
)
from swarmgrad.tasks.pytorch.schedule_readings import (
    Settings,
    watching_schedule,
    without_state,
    without_steps,
)
from swarmgrad.tasks.pytorch.script_optimizer import describe
from swarmgrad.tasks.pytorch.script_probes import Probe, has_own_evaluation
from swarmgrad.tasks.pytorch.script_schedule import check_planned_length, check_recorded_length
from swarmgrad.tasks.pytorch.torch_random import seeded
from swarmgrad.tasks.pytorch.torch_roles import missed_shares
from swarmgrad.tasks.pytorch.torch_task import Batch, TorchTask, unfused_attention
from swarmgrad.tasks.sources import count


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
        schedule_by_epoch: bool | None = None,
        clip_norm: float | None = 0,
        average_decay: float | None = 0,
        metrics: Callable[[nn.Module], Mapping[str, SupportsFloat]] = lambda _: {},
    ) -> None:
        """`loss` gets what a loader yields, on the model's device, and returns the mean loss."""
        for given in loader, validation:
            sampler = sampler_of(given)
            if not isinstance(given.dataset, IterableDataset) and not isinstance(sampler, Sized | None):
                raise UserError(
                    f"{type(sampler).__name__} has no __len__: give it the length of one pass over the data"
                )
            if isinstance(given.dataset, IterableDataset) or given.batch_sampler is None or not len(given):
                raise UserError("give loaders with a batch size, over map-style datasets that are not empty")
        for given in [validation] if first_batch_is_fair(loader) else [loader, validation]:
            refuse_if_huge(given, "lists an epoch to draw one")
        stepped = {weight for group in optimizer.param_groups for weight in group["params"]}
        if stepped - set(model.parameters()):
            raise UserError("the optimizer has parameters that the model lacks: put them all in one module")
        self._lacked = {weight for weight in set(model.parameters()) - stepped if weight.requires_grad}
        for weight in self._lacked:
            weight.requires_grad_(False)
        if setup.revised:
            keep_padded_positions(model, self._lacked)
        self._loss, self._loader, self._validation, self._metrics = loss, loader, validation, metrics
        self._optimizer, self._scheduler, self._settings = optimizer, scheduler, Settings(optimizer)
        self._stepped = frozenset(stepped)
        if not ((whole := _number("epochs", epochs)).is_integer() and (epochs := int(whole))):
            raise UserError(f"the script's `epochs` is {whole:g}: give a whole number from 1")
        self._steps, self._period = epochs * len(loader), len(loader) if schedule_by_epoch else 1
        self._extras = {
            "clip_norm": 0.0 if clip_norm == math.inf else _number("clip_norm", clip_norm),
            "average_decay": _number("average_decay", average_decay),
        }
        self._epochs = epochs
        self._doubtful_scheduler = scheduler if schedule_by_epoch is None else None
        """Its author has not said how often the script's loop steps it."""
        self._doubles = {name: x for name, x in model.named_buffers() if x.dtype == torch.float64}
        self._was_double = any(weight.dtype == torch.float64 for weight in model.parameters())
        super().__init__(setup, lambda: model, self._loss_on_batch, self._loss_on_validation)
        weights = {name: slot.tensor for name, slot in self._slots.items() if slot.trainable}
        self._first = {name: weight.detach().to("cpu", copy=True) for name, weight in weights.items()}

    def optimizer(self) -> OptimizerSpec:
        for kind in type(self._loader), type(self._validation):
            if kind.__iter__ is not DataLoader.__iter__:
                raise UserError(
                    f"a swarm would not run {kind.__name__}.__iter__: "
                    "use a plain DataLoader, and do that work in its collate_fn or in the loss"
                )
        self._check_length()
        self._check_precision()
        decays = any(group.get("weight_decay") for group in self._optimizer.param_groups)
        missed = missed_shares(self._slots, self._trial_batch) if decays else {}
        doubtful = self._scheduler or self._doubles or parts_with_epochs(self._loader.dataset)
        probe = Probe(self._slots, self._trial_batch) if doubtful else None
        spec = describe(self._model, self._optimizer, self._scheduler, self._steps, self._period, missed)
        self._settings = Settings(self._optimizer)  # The scheduler has run.
        if self._doubtful_scheduler:
            check_recorded_length(self._doubtful_scheduler, spec)
        if probe:
            if self._scheduler:
                probe.check_scheduler()
            probe.check_rounding(self._doubles)
            probe.check_epochs(self._loader.dataset, self._epochs - 1)
        with unfused_attention():  # As in an exact run.
            check_freezing(self._slots, self._trial_batch, self._stepped, self._lacked)
        return replace(spec, **self._extras)

    def refuse_changes_over_time(self) -> None:
        if any(map(has_own_evaluation, self._model.modules())):
            Probe(self._slots, self._trial_batch).check_evaluation(self._model)
        with seeded(b"sampler", self.device):
            check_sampler(self._loader, self._epochs)
        check_examples(self._loader.dataset, self._epochs, self.examples_digest)
        with seeded(b"sampler", self.device):
            check_rows(self._loader, self._epochs, self._digest_of_rows)

    def remarks(self) -> list[str]:
        with seeded(b"sampler", self.device):
            lost = {
                "training": rows_never_reached(self._loader),
                "validation": rows_never_reached(self._validation),
            }
        return [
            f"The script's {use} loader never reaches {count(rows, 'row')} of its data set."
            for use, rows in lost.items()
            if rows > 0
        ]

    def _check_length(self) -> None:
        if self._scheduler:
            refuse_if_huge(self._loader, "records its scheduler for each")
        if self._doubtful_scheduler:
            check_planned_length(self._doubtful_scheduler, self._steps)
        if not first_batch_is_fair(self._loader) and not some_passes(self._loader).has_all_rows:
            raise UserError(
                f"{type(sampler_of(self._loader)).__name__} yields millions of examples and has yet to name "
                "every row, or names more than the data set's length, "
                f"and a swarm lists an epoch to draw a batch: {ONE_PASS}"
            )
        with seeded(b"sampler", self.device):
            if not first_batch_is_fair(self._loader) and loses_last_rows(self._loader, self._steps):
                raise UserError(
                    f"{type(sampler_of(self._loader)).__name__} yields over twice its __len__, "
                    "and a swarm would never reach its last rows: give it its true length"
                )

    def _check_precision(self) -> None:
        """A model in float64 trains in float32, if its loss gives it such inputs."""
        if (default := torch.get_default_dtype()) != torch.float32:
            raise UserError(f"a swarm trains in float32: remove the script's set_default_dtype({default})")
        if self._was_double and Probe(self._slots, self._trial_batch).always_fails:
            raise UserError("the loss fails in float32, in which a swarm trains: do without model.double()")

    def initial(self) -> Vector:
        rows, first = self._with_role("trained", "averaged"), self._first | self._built
        return torch.cat([first[row.name].cpu().flatten() for row in rows]).numpy()

    def examples_digest(self, seed: bytes) -> bytes:
        return self._digest(seed, lambda: self._examples(Batch(seed, 1.0, self.device)))

    def _digest_of_rows(self, rows: list[int]) -> bytes:
        return self._digest(b"rows", lambda: self._collate(self._loader, rows))

    def _digest(self, seed: bytes, make: Callable[[], Any]) -> bytes:
        try:
            with seeded(seed, self.device), ExactMode():
                examples = make()
        except Exception as error:
            if self.in_float64 and isinstance(error, Inexact):
                return b""  # Torch computes that transform, and so it is widened too.
            if isinstance(error, UserError) or is_machines_fault(error):
                raise
            return b""  # A bad record.
        return fingerprint(values_in(examples)).encode()

    def _loss_on_batch(self, model: nn.Module, batch: Batch) -> Tensor:
        return self._loss(self._examples(batch))

    def _add_passes(self, *arguments: Any) -> None:
        with ExitStack() as watches:
            if self.revised:
                watches.enter_context(without_state(self._optimizer))
                watches.enter_context(without_steps(self._model))
            if self.revised and self._scheduler:
                steps = -(-self._steps // self._period)
                watches.enter_context(watching_schedule(self._scheduler, self._optimizer, steps))
            super()._add_passes(*arguments)
        self._require_same_settings()

    @contextmanager
    def model_at(self, parameters: Vector) -> Iterator[nn.Module]:
        with super().model_at(parameters) as model:
            yield model
        self._require_same_settings()

    def _require_same_settings(self) -> None:
        if self.revised:
            self._settings.require_unchanged()

    def _would_step(self, tensor: Tensor) -> bool:
        return tensor in self._stepped

    def _examples(self, batch: Batch) -> Any:
        with _disable_current_modes():  # Choosing examples is no arithmetic, and may need `multinomial`.
            indices = self._draw(batch)
        # Batch normalization needs two examples.
        size = max(2, batch.size(len(indices)))
        if self.revised and size < len(indices):
            group = math.gcd(size, len(indices))  # Rows that belong together, such as pairs, stay so.
            first = group * int(draw_integers("script rows", batch.seed, 1, len(indices) // group)[0])
            # In the sampler's order, which may be that of their lengths.
            indices = indices[: max(0, first + size - len(indices))] + indices[first:]
        return self._collate(self._loader, indices[:size])

    def _draw(self, batch: Batch) -> list[int]:
        """Any batch of any epoch on any of the script's devices, each as likely as another."""
        loader, sampler = self._loader, self._loader.sampler
        if type(sampler) is SequentialSampler and (size := loader.batch_size):
            if not self.keeps_modes:  # A migrated run goes on as it began.
                return torch.randperm(len(sampler))[:size].tolist()
            return list(range(len(sampler))[size * int(torch.randint(len(loader), ())) :][:size])
        batches: Any = loader.batch_sampler
        begin_any_epoch(loader)
        if first_batch_is_fair(loader):
            return list(next(iter(batches)))
        epoch = some_passes(loader).batches if self.keeps_modes else one_epoch(loader)
        if always_lacks_rows(loader, epoch):
            reach = reach_of(loader, epoch, self._steps)
            if (found := next(islice(batches, int(torch.randint(reach, ())), None), None)) is not None:
                return list(found)
            epoch = list(map(list, islice(batches, reach)))  # It does end, and only understates its length.
        return epoch[int(torch.randint(len(epoch), ()))]

    def _collate(self, loader: DataLoader[Any], indices: list[int]) -> Any:
        together = getattr(loader.dataset, "__getitems__", None)
        batch = loader.collate_fn(together(indices) if together else [loader.dataset[at] for at in indices])
        return tree_map(lambda part: part.to(self.device) if hasattr(part, "to") else part, batch)

    def _loss_on_validation(self, model: nn.Module) -> dict[str, SupportsFloat]:
        batches = on_all_devices(self._validation)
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


def _number(name: str, value: Any) -> float:
    """None is zero. NumPy's and torch's numbers could not go in a run file."""
    with suppress(TypeError, ValueError):
        if 0 <= (number := 0.0 if value is None else float(value)) < math.inf:
            return number
    raise UserError(f"the script's `{name}` is {value!r}: give a number that is not negative")
