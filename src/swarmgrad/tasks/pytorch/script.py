"""Makes a task of the objects that an ordinary PyTorch training script has already built."""

import math
import warnings
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence, Sized
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from typing import Any, NamedTuple, SupportsFloat, cast

import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils._python_dispatch import _disable_current_modes
from torch.utils._pytree import tree_map
from torch.utils.data import DataLoader

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Inexact, UserError, is_machines_fault
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.draws import draw_integers
from swarmgrad.tasks.exact import ExactMode
from swarmgrad.tasks.exact.device_test import fingerprint
from swarmgrad.tasks.factory import Setup
from swarmgrad.tasks.pytorch.dealing import (
    batches_of,
    collate,
    devices_of,
    replaces_rows,
    require_stock,
    rows_of,
)
from swarmgrad.tasks.pytorch.emptied import Emptied, OptimizerInUse, without_steps
from swarmgrad.tasks.pytorch.examples import values_in
from swarmgrad.tasks.pytorch.padded_positions import keep_padded_positions
from swarmgrad.tasks.pytorch.ready_batches import Batches, as_loader
from swarmgrad.tasks.pytorch.samplers import (
    first_batch_is_fair,
    on_all_devices,
    refuse_if_huge,
    rows_never_reached,
    sampler_of,
    stored_draw,
)
from swarmgrad.tasks.pytorch.script_optimizer import describe, require_supported
from swarmgrad.tasks.pytorch.script_schedule import check_planned_length, check_recorded_length
from swarmgrad.tasks.pytorch.torch_random import seeded
from swarmgrad.tasks.pytorch.torch_roles import fails_only_on_parts, missed_shares
from swarmgrad.tasks.pytorch.torch_task import Batch, TorchTask
from swarmgrad.tasks.pytorch.torch_totals import marking_idle
from swarmgrad.tasks.sources import count

MOST_DEALT_BATCHES = 1 << 22
"""A script with more batches than this goes over the batches of its first epochs again."""


class Part(NamedTuple):
    """One batch of the script's loader. A gradient adds up several if the script accumulates."""

    rows: list[Any]
    seed: bytes


class ScriptTask(TorchTask[nn.Module]):
    """It takes the place of the script's training loop."""

    def __init__(
        self,
        setup: Setup,
        model: nn.Module,
        loss: Callable[[Any], Tensor],
        loader: Batches,
        validation: Batches,
        optimizer: Optimizer,
        scheduler: LRScheduler | None = None,
        *,
        epochs: int = 1,
        accumulate: int = 1,
        schedule_by_epoch: bool | None = None,
        clip_norm: float | None = 0,
        average_decay: float | None = 0,
        metrics: Callable[[nn.Module], Mapping[str, SupportsFloat]] = lambda _: {},
    ) -> None:
        """`loss` gets what a loader yields, on the model's device, and returns the mean loss."""
        _check_callables(model, loss, metrics)
        require_supported(optimizer, scheduler)
        self._loader_kinds = [type(given) for given in (loader, validation) if isinstance(given, DataLoader)]
        loader, validation = as_loader(loader, "loader"), as_loader(validation, "validation")
        for name, given in ("loader", loader), ("validation", validation):
            if not isinstance(sampler := sampler_of(given), Sized):
                raise UserError(
                    f"{type(sampler).__name__} has no __len__: give it the length of one pass over the data"
                )
            try:
                length = len(given)
            except TypeError as error:
                raise UserError(f"ScriptTask's `{name}` has no length: give its data set __len__") from error
            if not length:
                raise UserError(f"ScriptTask's `{name}` is empty: give it at least one whole batch")
        for given in [validation] if first_batch_is_fair(loader) else [loader, validation]:
            refuse_if_huge(given, "lists an epoch to draw one")
        stepped = {weight for group in optimizer.param_groups for weight in group["params"]}
        if stepped - set(model.parameters()):
            raise UserError("the optimizer has parameters that the model lacks: put them all in one module")
        lacked = {weight for weight in set(model.parameters()) - stepped if weight.requires_grad}
        for weight in lacked:
            weight.requires_grad_(False)
        if setup.revised:
            keep_padded_positions(model, lacked)
        self._own_loss, self._loader, self._validation, self._metrics = loss, loader, validation, metrics
        self._optimizer, self._scheduler, self._stepped = optimizer, scheduler, frozenset(stepped)
        self._seed, self._dataset, self._marks_idle = setup.seed, setup.dataset, setup.marks_idle
        self.epochs = _whole_number("epochs", epochs)
        self.accumulate = _whole_number("accumulate", accumulate)
        self.steps_in_an_epoch = -(-len(loader) // self.accumulate)
        self.has_loop, self.has_scheduler = setup.has_loop, scheduler is not None
        self.schedule_by_epoch = schedule_by_epoch
        self._given: Sequence[Part] = ()
        """These take the place of the batches that a seed would choose."""
        self._is_trial, self._whole_batches = False, setup.whole_batches
        self._extras = {
            "clip_norm": 0.0 if clip_norm == math.inf else _number("clip_norm", clip_norm),
            "average_decay": _number("average_decay", average_decay),
        }
        self._was_double = any(weight.dtype == torch.float64 for weight in model.parameters())
        super().__init__(setup, lambda: model, self._loss_on_batch, self._loss_on_validation)
        weights = {name: slot.tensor for name, slot in self._slots.items() if slot.trainable}
        self._first = {name: weight.detach().to("cpu", copy=True) for name, weight in weights.items()}
        self._emptied = Emptied(optimizer, scheduler) if setup.strict else None
        self._always_uses_optimizer: bool | None = None

    def optimizer(self) -> OptimizerSpec:
        for kind in self._loader_kinds:
            if kind.__iter__ is not DataLoader.__iter__:
                raise UserError(
                    f"a swarm would not run {kind.__name__}.__iter__: "
                    "use a plain DataLoader, and do that work in its collate_fn or in the loss"
                )
        if self._strict:
            require_stock(self._loader)
        if self.has_scheduler:
            refuse_if_huge(self._loader, "records its scheduler for each")
        self._check_precision()
        with self._with_optimizer():
            decays = any(group.get("weight_decay") for group in self._optimizer.param_groups)
        with self._without_optimizer():
            missed = missed_shares(self._slots, self._trial_batch) if decays else {}
        steps = self.epochs * self.steps_in_an_epoch
        period = self.steps_in_an_epoch if self.schedule_by_epoch else 1
        # Without a loop or its author's word, only its length tells how often a scheduler is to be stepped.
        doubtful = None if self.has_loop or self.schedule_by_epoch is not None else self._scheduler
        # Many loops take no step on an epoch's last, short group of batches.
        spare = self.epochs if len(self._loader) % self.accumulate and period == 1 else 0
        with self._with_optimizer():
            if doubtful:
                check_planned_length(doubtful, steps)
            spec = describe(self._model, self._optimizer, self._scheduler, steps, period, missed, spare)
            if doubtful:
                check_recorded_length(doubtful, spec)
        return replace(spec, **self._extras)

    def settle_batch_size(self) -> bool:
        if self._strict and not self._whole_batches:
            with self._without_optimizer():
                self._whole_batches = fails_only_on_parts(self._slots, self._trial_batch)
        return self._whole_batches

    def batches_to_deal(self) -> int:
        if not self._strict or replaces_rows(self._loader):
            return 0
        refuse_if_huge(self._loader, "deals each of them")
        return self.steps_in_an_epoch * max(1, min(self.epochs, MOST_DEALT_BATCHES // self.steps_in_an_epoch))

    def gradient_on(self, parameters: Vector, parts: Sequence[Part], *, in_pytorch: bool) -> Vector:
        """On these batches, in the run's arithmetic or in PyTorch's own."""
        self._given = parts
        try:
            if in_pytorch and self._yardstick:
                return self._gradient_in(parameters, parts[0].seed, self._yardstick.plain)
            return self.gradient(parameters, parts[0].seed, 1.0)
        finally:
            self._given = ()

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

    def _check_precision(self) -> None:
        """A model in float64 trains in float32, if its loss gives it such inputs."""
        if (default := torch.get_default_dtype()) != torch.float32:
            raise UserError(f"a swarm trains in float32: remove the script's set_default_dtype({default})")
        try:
            if self._was_double:
                self._trial_held_out()
        except RuntimeError as error:
            raise UserError(
                "the loss fails in float32, in which a swarm trains: do without model.double()"
            ) from error

    def initial(self) -> Vector:
        rows, first = self._with_role("trained", "averaged"), self._first | self._built
        return torch.cat([first[row.name].cpu().flatten() for row in rows]).numpy()

    def examples_digest(self, seed: bytes) -> bytes:
        try:
            with seeded(seed, self.device), ExactMode():
                batch = Batch(seed, 1.0, self.device)
                examples = [self._examples(part.rows, batch) for part in self._parts(seed)]
        except Exception as error:
            if self.in_float64 and isinstance(error, Inexact):
                return b""  # Torch computes that transform, and so it is widened too.
            if isinstance(error, UserError) or is_machines_fault(error):
                raise
            return b""  # A bad record.
        return fingerprint(x for each in examples for x in values_in(each)).encode()

    def refuse_omissions(self, packages: Collection[str]) -> None:
        """The test against the loop shows what the script means."""

    def _read_by_batches(self) -> dict[str, object]:
        return {"model": self._model, "loss": self._own_loss, "loader": self._loader}

    def row_digests(self, most: int | None = None) -> Iterator[str]:
        for loader in self._loader, self._validation:
            yield from self._row_digests(loader, rows_of(loader), most)

    def sample_of_rows(self, most: int) -> list[str]:
        """Digests of some rows that it trains on, whatever their batches and their order."""
        with seeded(b"rows", self.device):
            rows = rows_of(self._loader)
        return list(
            self._row_digests(self._loader, rows if isinstance(rows, range) else sorted(rows, key=repr), most)
        )

    def _row_digests(self, loader: DataLoader[Any], rows: Sequence[Any], most: int | None) -> Iterator[str]:
        for row in rows[:: 1 + len(rows) // most] if most else rows:
            try:
                with seeded(b"row", self.device):
                    found = fingerprint(values_in(collate(loader, [row])))
            except Exception:  # A bad record.
                found = ""
            yield found

    def _loss(self, examples: Any) -> Tensor:
        loss: object = self._own_loss(examples)
        # Validation also takes a plain number, and a script of a stored run may yield its loss in parts.
        if torch.is_grad_enabled() and self._strict and not (isinstance(loss, Tensor) and loss.numel() == 1):
            found = f"a value of type {type(loss).__name__}"
            found = f"a tensor of shape {tuple(loss.shape)}" if isinstance(loss, Tensor) else found
            raise UserError(f"the script's `loss` returns {found}: return the batch's mean loss as a tensor")
        return cast(Tensor, loss)

    def _loss_on_batch(self, model: nn.Module, batch: Batch) -> Tensor | Iterator[Tensor]:
        parts = self._parts(batch.seed)
        divisor = self.accumulate * (devices_of(self._loader) if self._strict and not self._given else 1)
        if divisor == 1 or self._is_trial:
            return self._loss(self._examples(parts[0].rows, batch))
        return (self._loss_on_part(part, batch) / divisor for part in parts)

    def _loss_on_part(self, part: Part, batch: Batch) -> Tensor:
        with seeded(part.seed, self.device):
            return self._loss(self._examples(part.rows, batch))

    def _trial_batch(self, seed: bytes, share: float, *, backward: bool = False) -> Tensor:
        """One batch of the loader is enough to show which tensors a gradient reaches."""
        self._is_trial = True
        try:
            return super()._trial_batch(seed, share, backward=backward)
        finally:
            self._is_trial = False

    def _add_gradient(self, point: Tensor, seed: bytes, share: float, out: Sequence[Tensor] | None) -> None:
        """A migrated script may look at its optimizer, if it did so in the batches that founded its run.

        Those showed that it does no harm. A peer's first gradient, in the test of its machine, is one.
        """
        if self._strict or not self.revised or self._always_uses_optimizer:
            return super()._add_gradient(point, seed, share, out)
        emptied = Emptied(self._optimizer, self._scheduler)
        try:
            with emptied.unused():
                super()._add_gradient(point, seed, share, out)
            self._always_uses_optimizer = False
            return None
        except OptimizerInUse:
            if self._always_uses_optimizer is False:
                raise
        finally:
            emptied.restore()
        self._always_uses_optimizer = True
        for part in out or ():
            part.zero_()
        return super()._add_gradient(point, seed, share, out)

    def _add_passes(
        self, point: Tensor, seed: bytes, share: float, out: Sequence[Tensor] | None, arithmetic: Any
    ) -> None:
        weights = [self._slots[row.name].tensor for row in self._with_role("trained")]
        with (
            self._without_optimizer(),
            without_steps(self._model) if self.revised else nullcontext(),
            marking_idle(weights, out) if self._marks_idle and out else nullcontext(),
        ):
            super()._add_passes(point, seed, share, out, arithmetic)

    @contextmanager
    def model_at(self, parameters: Vector) -> Iterator[nn.Module]:
        with self._without_optimizer(), super().model_at(parameters) as model:
            yield model

    def _with_optimizer(self) -> AbstractContextManager[None]:
        return self._emptied.restored() if self._emptied else nullcontext()

    def _without_optimizer(self) -> AbstractContextManager[None]:
        return self._emptied.unused() if self._emptied else nullcontext()

    def _would_step(self, tensor: Tensor) -> bool:
        return tensor in self._stepped

    def _parts(self, seed: bytes) -> Sequence[Part]:
        if self._given:
            return self._given
        with _disable_current_modes():  # Choosing examples is no arithmetic, and may need `multinomial`.
            if not self._strict:
                return [Part(stored_draw(self._loader, self.epochs, keeps_batches=self.keeps_modes), seed)]
            if self._dataset:
                number, place = divmod(self._dataset.batch(seed).number, self.steps_in_an_epoch)
                epoch = derive("script epoch", self._seed, number)
            else:
                places = 1 if replaces_rows(self._loader) else self.steps_in_an_epoch
                epoch, place = derive("script epoch", seed), int(draw_integers("place", seed, 1, places)[0])
            batches = batches_of(self._loader, epoch, place * self.accumulate, self.accumulate)
        return [Part(rows, derive("script part", seed, number)) for number, rows in enumerate(batches)]

    def _examples(self, indices: list[Any], batch: Batch) -> Any:
        # Batch normalization needs two examples.
        size = len(indices) if self._whole_batches else max(2, batch.size(len(indices)))
        if self.revised and size < len(indices):
            group = math.gcd(size, len(indices))  # Rows that belong together, such as pairs, stay so.
            first = group * int(draw_integers("script rows", batch.seed, 1, len(indices) // group)[0])
            # In the sampler's order, which may be that of their lengths.
            indices = indices[: max(0, first + size - len(indices))] + indices[first:]
        return self._collate(self._loader, indices[:size])

    def _collate(self, loader: DataLoader[Any], indices: list[Any]) -> Any:
        return tree_map(lambda x: x.to(self.device) if hasattr(x, "to") else x, collate(loader, indices))

    def _loss_on_validation(self, model: nn.Module) -> dict[str, SupportsFloat]:
        batches = on_all_devices(self._validation)
        total = sum(len(at) * float(self._loss(self._collate(self._validation, at))) for at in batches)
        return {**self._figures(model), "loss": total / sum(map(len, batches))}

    def _figures(self, model: nn.Module) -> Mapping[str, SupportsFloat]:
        """Peers measure at steps where the script never would, such as before a precision has a divisor."""
        try:
            return {name: float(value) for name, value in self._metrics(model).items()}
        except UserError:
            raise
        except Exception as error:
            warnings.warn(f"the script's metrics are left out while they raise {error!r}", stacklevel=1)
            return {}


def _check_callables(model: object, loss: object, metrics: object) -> None:
    if not isinstance(model, nn.Module):
        raise UserError(
            f"ScriptTask's `model` is of type {type(model).__name__}: give one nn.Module. "
            "An nn.ModuleDict can hold several"
        )
    is_criterion = getattr(loss, "__module__", "") in (nn.MSELoss.__module__, nn.functional.__name__)
    if is_criterion or not callable(loss):
        raise UserError(
            "ScriptTask's `loss` must be a function of one batch, "
            "such as lambda batch: criterion(model(batch[0]), batch[1])"
        )
    if not callable(metrics):
        raise UserError(
            "ScriptTask's `metrics` must be a function of the model, "
            'such as lambda model: {"accuracy": evaluate(model)}'
        )


def _whole_number(name: str, value: Any) -> int:
    if not ((number := _number(name, value)).is_integer() and number):
        raise UserError(f"the script's `{name}` is {number:g}: give a whole number from 1")
    return int(number)


def _number(name: str, value: Any) -> float:
    """None is zero. NumPy's and torch's numbers could not go in a run file."""
    with suppress(TypeError, ValueError):
        if 0 <= (number := 0.0 if value is None else float(value)) < math.inf:
            return number
    raise UserError(f"the script's `{name}` is {value!r}: give a number that is not negative")
