"""Turns any `torch.nn.Module` and its loss into a task."""

import math
import os
import warnings
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import cached_property, partial
from itertools import islice
from typing import Generic, SupportsFloat, TypeVar, get_args

import numpy as np
import torch
from torch import Tensor, nn

from swarmgrad.crypto.hashing import Buffer, derive
from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import Role, TensorSpec
from swarmgrad.tasks.base import HELD_OUT, HiddenState, Task, Vector
from swarmgrad.tasks.checksums import raw_bytes
from swarmgrad.tasks.custom.reach import Reach
from swarmgrad.tasks.draws import draw_integers
from swarmgrad.tasks.exact import ExactMode
from swarmgrad.tasks.exact.device_test import prove
from swarmgrad.tasks.exact.plain import CacheSafeMode
from swarmgrad.tasks.factory import Setup
from swarmgrad.tasks.pytorch.accuracy import (
    EXACT,
    FLOAT64,
    Mode,
    Yardstick,
    later_fault,
    require_accurate,
    require_own_failure,
)
from swarmgrad.tasks.pytorch.device_memory import Footprint
from swarmgrad.tasks.pytorch.experts import kinds_of_hidden
from swarmgrad.tasks.pytorch.float64 import is_widening, widening
from swarmgrad.tasks.pytorch.half_precision import autocast_to_float32, in_bfloat16, refuse_half_precision
from swarmgrad.tasks.pytorch.stale_views import FirstMemory, filled
from swarmgrad.tasks.pytorch.tables import tables_in
from swarmgrad.tasks.pytorch.torch_random import seeded
from swarmgrad.tasks.pytorch.torch_roles import find_roles, is_fused_zero_point
from swarmgrad.tasks.pytorch.torch_state import (
    Slot,
    find_slots,
    hidden_matrices,
    keep_in_evaluation,
    kept_in_evaluation,
    needing_float64,
    tensor_digest,
)
from swarmgrad.tasks.pytorch.torch_totals import backward_into
from swarmgrad.tasks.pytorch.torch_workspace import TorchWorkspace
from swarmgrad.tasks.workspace import Workspace

Model = TypeVar("Model", bound=nn.Module)
SAME_VERSIONS = "use the founder's files and library versions"


@dataclass(frozen=True)
class Batch:
    """Says which examples a gradient covers."""

    seed: bytes
    share: float
    device: torch.device
    _draws: list[int] = field(default_factory=list, repr=False, compare=False)

    def size(self, full: int) -> int:
        """How many examples this peer takes, where a peer at full speed takes `full`."""
        return math.ceil(full * self.share)

    def indices(self, full: int, population: int) -> Tensor:
        """`size(full)` seeded indices below `population`, drawn with replacement. Call it only once."""
        self._draws.append(population)
        return torch.from_numpy(draw_integers("batch indices", self.seed, self.size(full), population))


class TorchTask(Task, Generic[Model]):
    """The vector holds the trainable parameters, then the tensors that batches change, such as statistics.

    Between calls the model holds no trainable weights: during one they are views of the caller's vector.
    `batch_loss` may yield the loss in parts, such as micro-batches, and each part's graph is freed in turn.
    `held_out_loss` may return named figures, among them "loss".
    """

    _compared_share = 1.0
    """Of a batch, for comparing arithmetics. With BatchNorm a smaller one would be badly conditioned."""
    _exact_mode = ExactMode
    _is_built_in = False

    def __init__(
        self,
        setup: Setup,
        build: Callable[[], Model],
        batch_loss: Callable[[Model, Batch], Tensor | Iterator[Tensor]],
        held_out_loss: Callable[[Model], SupportsFloat | Mapping[str, SupportsFloat]],
    ) -> None:
        if self._is_built_in or not setup.revised:  # Others get theirs once their factory has returned.
            torch.set_num_threads(setup.machine.threads)
        self.device = open_device(setup.machine.device)
        # Not from the registry, which sees only the outer task if this one is wrapped.
        self.decides_in_float32, self.revised = setup.decides_in_float32, setup.revised
        self._build = build
        self._build_seed = derive("build", setup.seed)
        self._batch_loss = batch_loss
        self._held_out_loss = held_out_loss
        self._last_batch = Batch(b"", 0, self.device)
        self._narrowed: list[str] = []
        """The tensors whose values were built in float64, and that float32 cannot hold."""
        self._model = self._build_on_cpu().to(self.device)
        self._in_evaluation = kept_in_evaluation(self._model)
        self._has_own_modes = not self._is_built_in and any(
            type(module).train is not nn.Module.train or (self.revised and "train" in vars(module))
            for module in self._model.modules()
        )
        if self._has_own_modes and self.revised:
            frozen = [weight for weight in self._model.parameters() if not weight.requires_grad]
            self._model.train()  # It may freeze a part, such as a backbone's norms.
            for weight in frozen:
                weight.requires_grad_(False)
        self._untouched = True
        self._exact = False
        self._mode: Mode = ExactMode
        self._footprint = Footprint(self.device, self.recompute_activations)
        self._slots = find_slots(self._model)
        if not any(slot.trainable for slot in self._slots.values()):
            raise UserError("the model has no trainable parameters: freeze fewer of them")
        for slot in self._slots.values():
            if slot.trainable:
                slot.tensor.grad = None  # The build may have tried a backward pass.
        dense = {name: slot for name, slot in self._slots.items() if slot.tensor.layout == torch.strided}
        self._first_memory = {
            name: FirstMemory(slot.tensor, keeps_borrowed=setup.strict)
            for name, slot in dense.items()
            if not nn.parameter.is_lazy(slot.tensor)
        }
        self._views_follow, self._strict = self.revised and not self._is_built_in, setup.strict
        self._table: tuple[TensorSpec, ...] = ()
        self._built: dict[str, Tensor] = {}
        """The first values of the tensors that batches write to."""
        self._fixed: dict[str, object] = {}
        """The fingerprints of those that they must not."""

    def table(self) -> tuple[TensorSpec, ...]:
        if not self._table:
            self._settle(self._describe(self._find_roles()))
        return self._table

    def _find_roles(self) -> dict[str, Role]:
        return find_roles(self._slots, self._trial_batch, self._trial_held_out, lenient=self.lenient)

    def fixed_bytes(self) -> Iterator[Buffer]:
        shipped = (self._slots[entry.name].tensor for entry in self.table() if entry.shipped)
        return (raw_bytes(tensor).cpu().numpy().data for tensor in shipped)

    def adopt(self, table: tuple[TensorSpec, ...], founders_bytes: Callable[[TensorSpec], bytes]) -> None:
        own = {name: (*_form(name, slot), slot.trainable) for name, slot in self._slots.items()}
        runs = {e.name: (e.shape, e.dtype, e.aliases, e.role == "trained") for e in table}
        if differing := [name for name in own | runs if own.get(name) != runs.get(name)]:
            raise UserError(f"the model's {differing[0]!r} is not as in the run: {SAME_VERSIONS}")
        for entry in table:
            slot = self._slots[entry.name]
            if entry.digest and tensor_digest(slot.tensor) != entry.digest:
                if not entry.shipped:
                    raise UserError(
                        f"the model's {entry.name!r} has other values than the run's: {SAME_VERSIONS}"
                    )
                values = torch.frombuffer(bytearray(founders_bytes(entry)), dtype=slot.tensor.dtype)
                slot.put(values.view(entry.shape).to(slot.tensor.device))
        self._settle(table)

    @property
    def buffer_floats(self) -> int:
        return sum(entry.size for entry in self._with_role("averaged"))

    def initial(self) -> Vector:
        entries = self._with_role("trained", "averaged")
        # Building again is rare, and saves keeping a copy of the weights for the whole run.
        slots = self._slots if self._untouched else find_slots(self._build_on_cpu())
        vector = torch.empty(self._floats)
        for entry, part in zip(entries, self._views(vector).values(), strict=True):
            part.copy_(self._built.get(entry.name, slots[entry.name].tensor).detach())
            if slots is not self._slots:
                slots[entry.name].put(torch.empty(0))
        return vector.numpy()

    def set_arithmetic(self, *, exact: bool) -> None:
        self.bit_reproducible = self._exact = exact

    def widen(self) -> None:
        self.in_float64 = True

    def digests_of_tables(self, packages: Collection[str]) -> dict[str, str]:
        shipped = [slot.tensor for slot in self._slots.values()]
        return tables_in(Reach(self._read_by_batches(), packages), shipped)

    def _read_by_batches(self) -> dict[str, object]:
        return {"model": self._model, "batch_loss": self._batch_loss}

    def test_device(self) -> None:
        if self._exact:
            prove(self.device)

    def test_accuracy(self, parameters: Vector) -> None:
        if not self._exact:
            refuse_half_precision(lambda seed: self.gradient(parameters, seed, self._compared_share))
        if by := self._yardstick:
            require_accurate(self._gradient_in, self._with_role("trained"), parameters, by)

    def inaccuracy(self, parameters: Vector, seeds: Sequence[bytes]) -> str | None:
        if not (by := self._yardstick):
            return None
        tried: list[bytes] = []

        def probe(parameters: Vector, seed: bytes, mode: Mode) -> Vector:
            tried.append(seed)
            return self._gradient_in(parameters, seed, mode)

        fault = later_fault(probe, self._with_role("trained"), parameters, seeds, self.initial, by)
        # A small cache is filled again in float64, since only its tensors show where they come from.
        for seed in dict.fromkeys(tried) if by is FLOAT64 else ():
            with suppress(Exception):  # The next gradient meets whatever lasts.
                self._gradient_in(parameters, seed, ExactMode)
        return fault

    @property
    def _yardstick(self) -> Yardstick | None:
        return EXACT if self._exact else FLOAT64 if self.in_float64 else None

    def _widening(self) -> AbstractContextManager[None]:
        return widening(decides_in_float32=self.decides_in_float32)

    def _gradient_in(self, parameters: Vector, seed: bytes, mode: Mode) -> Vector:
        """In some arithmetic. A device that takes rounds has no room for a buffer, so the host holds it."""
        self._mode = mode
        try:
            if self.in_float64 or "_output" in vars(self) or type(self).gradient is not TorchTask.gradient:
                return self.gradient(parameters, seed, self._compared_share)
            parts = list(self._views(output := torch.zeros(self._floats)).values())
            self._add_gradient(self._on_device(parameters), seed, self._compared_share, parts)
            return output.numpy()
        finally:
            self._mode = ExactMode

    def evaluating(self) -> AbstractContextManager[object]:
        if self.in_float64:  # A cache must hold the same whichever call filled it.
            return self._widening()
        return CacheSafeMode() if self._exact else nullcontext()

    def refuse_stale_views(self) -> None:
        self._drop_weights()
        for name in (entry.name for entry in self._with_role("trained", "averaged") if self._views_follow):
            if name in self._first_memory and self._first_memory[name].is_beyond_reach():
                raise HiddenState(
                    f"the task keeps a view of {name!r} in a file's shared or read-only mapping, which would "
                    "not follow training in a swarm: give the model a clone of that tensor"
                )

    def refuse_omissions(self, packages: Collection[str]) -> None:
        own = {id(slot.tensor) for slot in self._slots.values()}
        for name, value in Reach(self._read_by_batches(), packages).objects.values():
            if (
                isinstance(value, Tensor)
                and id(value) not in own
                and value.is_leaf
                and value.grad is not None
            ):
                raise UserError(
                    f"`{name.replace('._parameters', '').replace('._modules', '')}` gets a gradient, and "
                    "would never learn, since it is outside the model: make it a part of the model, or "
                    "call requires_grad_(False) on it"
                )
        if self._narrowed:
            raise UserError(
                f"a swarm keeps the model in float32, which would round {self._narrowed[0]!r}: call float() "
                "on it if that does no harm, or keep it outside the model"
            )
        if len(self._last_batch._draws) > 1:
            raise UserError(
                "a batch calls `batch.indices` twice, which repeats its draws: call it once and keep the "
                "result, and take any further draws from torch.randint"
            )

    def recompute_activations(self, wanted: bool) -> None:
        """Save memory by activation checkpointing, or stop that, if the task can without changing a bit."""

    def gradient(self, parameters: Vector, seed: bytes, share: float) -> Vector:
        point = self._on_device(parameters)
        wide = self.in_float64 and self._mode is ExactMode
        total = torch.zeros_like(point, dtype=torch.float64) if wide else self._output.zero_()
        self._add_gradient(point, seed, share, list(self._views(total).values()))
        if wide:
            self._output.copy_(total)
        return self._output.cpu().numpy()

    def ordinary_gradients(self, parameters: Vector, seed: bytes, share: float) -> list[Callable[[], None]]:
        def compute(*, bfloat16: bool) -> None:
            out = list(self._views(self._output.zero_()).values())
            arithmetic = in_bfloat16(self.device) if bfloat16 else nullcontext()
            self._add_passes(self._on_device(parameters), seed, share, out, arithmetic)

        # Without its own instructions bfloat16 can take fifty times as long.
        native = torch.cpu._is_avx512_bf16_supported()
        return [partial(compute, bfloat16=each) for each in {False, native}]

    def workspace(self) -> Workspace:
        if type(self).gradient is not TorchTask.gradient:
            return super().workspace()
        self._drop_weights()
        sizes = [entry.size for entry in self._with_role("trained", "averaged")]
        return TorchWorkspace(self._add_gradient, self.device, sizes, self._footprint)

    def _add_gradient(self, point: Tensor, seed: bytes, share: float, out: Sequence[Tensor] | None) -> None:
        """A tensor's gradient leaves the device as soon as it is made, if its part of `out` is not there.

        `out` holds zeros. Without it this takes one pass, and keeps nothing.
        """

        def add(mode: Mode) -> None:
            self._add_passes(point, seed, share, out, mode())

        def add_wide() -> None:
            self._add_passes(point.double(), seed, share, out, self._widening())

        def add_narrow() -> None:
            totals = [part.float() for part in out or ()]
            self._add_passes(point, seed, share, totals, FLOAT64.later())
            for part, total in zip(out or (), totals, strict=True):
                part.copy_(total)

        if not (by := self._yardstick):
            # A kernel's order of adding can depend on the alignment, which in a copy is always the same.
            self._add_passes(point.clone(), seed, share, out, nullcontext())
        elif not out or self._mode is not ExactMode:
            add(self._mode)
        elif by is EXACT:
            require_own_failure(partial(add, self._exact_mode), partial(add, by.later), out, by)
        else:
            require_own_failure(add_wide, add_narrow, out, by)

    def _add_passes(
        self,
        point: Tensor,
        seed: bytes,
        share: float,
        out: Sequence[Tensor] | None,
        arithmetic: AbstractContextManager[object],
    ) -> None:
        entries = self._with_role("trained", "averaged") if out else ()
        gradients = {e.name: part.view(e.shape) for e, part in zip(entries, out or (), strict=True)}
        weights = [(self._slots[e.name].tensor, gradients.get(e.name)) for e in self._with_role("trained")]
        with self._holding(point):
            self._write_buffers_in_place()
            with seeded(seed, self.device), autocast_to_float32(), torch.enable_grad(), arithmetic:
                backward_into(weights, islice(self._loss_parts(seed, share), None if out else 1), is_beside)
            before = self._views(point)
            for entry in self._with_role("averaged") if out else ():
                after = self._slots[entry.name].current()
                if after is None or after.shape != entry.shape:
                    raise HiddenState(f"a batch changed the shape of {entry.name!r}: keep it the same")
                gradients[entry.name].copy_(before[entry.name] - after)

    def loss(self, parameters: Vector) -> float:
        return TorchTask.metrics(self, parameters)["loss"]

    def metrics(self, parameters: Vector) -> dict[str, float]:
        """In plain arithmetic, where a token's scores owe nothing to later ones, not even rounding."""
        with self.model_at(parameters):
            return self._held_out()

    def tensors(self, parameters: Vector) -> dict[str, Vector]:
        """The dense tensors of the `state_dict`, with frozen ones and every name of a tied one."""
        with self.model_at(parameters) as model:
            state = {name: x for name, x in model.state_dict().items() if isinstance(x, Tensor)}
            return {
                name: x.cpu().contiguous().numpy() for name, x in state.items() if x.layout == torch.strided
            }

    def model_at(self, parameters: Vector) -> AbstractContextManager[Model]:
        """The model with these parameters, in evaluation mode and without autograd."""
        point = self._on_device(parameters)
        return self._holding(point.double() if is_widening() else point)

    def _on_device(self, parameters: Vector) -> Tensor:
        self._drop_weights()
        return _share_memory(parameters).to(self.device)

    def _drop_weights(self) -> None:
        """Those that the model was built with make room for the first that it is given."""
        for entry in self._with_role("trained") if self._untouched else ():
            self._slots[entry.name].put(self._slots[entry.name].tensor.new_empty(0))
        self._untouched = False

    @contextmanager
    def _holding(self, point: Tensor) -> Iterator[Model]:
        values = self._views(point)
        for name, built in self._built.items():
            start = values.get(name, built).clone()
            # Rounding noise can push a tiny variance below zero.
            self._slots[name].put(start.clamp_(min=0) if name.endswith("running_var") else start)
        weights = {entry.name: self._slots[entry.name] for entry in self._with_role("trained")}
        for name, slot in weights.items():
            slot.put(values[name])
        expected = {name: slot.fingerprint() for name, slot in weights.items()} | self._fixed
        versions = {name: slot.tensor._version for name, slot in weights.items()}
        frozen = {name: slot.tensor for name, slot in self._slots.items() if name not in weights}
        frozen = {name: tensor for name, tensor in frozen.items() if self._would_step(tensor)}
        for tensor in frozen.values():
            tensor.grad = None
        followers = ((old, values[name]) for name, old in self._first_memory.items() if name in values)
        try:
            with (
                filled(followers) if self._views_follow else nullcontext(),
                torch.no_grad(),
                unfused_attention() if self._exact else nullcontext(),
            ):
                self._model.eval()
                yield self._model
                left_frozen = not self._model.training and not all(x.trainable for x in weights.values())
                if left_frozen and self._has_own_modes and self.revised:
                    self._begin_training()  # It may thaw what `eval()` froze.
        finally:
            written = [name for name in expected if self._slots[name].fingerprint() != expected[name]]
            # A clamp that has yet to bite changes no value, but it will.
            written += [name for name, slot in weights.items() if slot.tensor._version != versions[name]]
            for slot in weights.values():
                slot.tensor.grad = None
                slot.put(slot.tensor.new_empty(0))
            if written:
                raise _unknown_write(written[0], trained=written[0] in weights)
        switched = [name for name, tensor in frozen.items() if tensor.grad is not None]
        switched += [name for name, slot in weights.items() if not slot.trainable]
        if switched and self.revised and not self._is_built_in:
            raise HiddenState(
                f"the task changes `requires_grad` of {switched[0]!r}, and a run cannot change what it "
                "trains: make it trainable throughout, and detach it in the batches that must leave it alone"
            )

    def _write_buffers_in_place(self) -> None:
        """A view of a buffer must also see what a batch writes to it."""
        averaged = {entry.name for entry in self._with_role("averaged")}
        for name in averaged & self._first_memory.keys() if self._strict and self._views_follow else ():
            memory, slot = self._first_memory[name], self._slots[name]
            first = memory.tensor()
            if first is not None and first.dtype == slot.tensor.dtype and memory.is_private:
                slot.put(first.copy_(slot.tensor))

    def _would_step(self, tensor: Tensor) -> bool:
        """Whether the task's author would expect a gradient of this tensor to move it."""
        return isinstance(tensor, nn.Parameter)

    def _ships(self, name: str) -> bool:
        """Whether the run must carry this fixed tensor, for peers whose `build` gives other bytes."""
        return self._slots[name].tensor.layout == torch.strided

    def _describe(self, roles: dict[str, Role]) -> tuple[TensorSpec, ...]:
        hidden = hidden_matrices(self._model, self._slots)
        kinds = kinds_of_hidden(self._slots, hidden, self._trial_batch) if self.revised else {}

        def place(name: str) -> tuple[int, bool]:
            return get_args(Role).index(roles[name]), isinstance(self._slots[name].tensor, nn.Parameter)

        def describe(name: str) -> TensorSpec:
            slot, role = self._slots[name], roles[name]
            shape, dtype, aliases = _form(name, slot)
            # What a cache holds at the start may have been computed, and is overwritten before it is read.
            hashed = role == "fixed" or (role == "scratch" and slot.saved)
            digest = tensor_digest(slot.tensor) if hashed else b""
            shipped = slot.tensor.nbytes if hashed and self._ships(name) else 0
            kind = name in hidden and kinds.get(name, True)
            return TensorSpec(name, shape, role, dtype, aliases, digest, shipped, slot.saved, kind)

        return tuple(map(describe, sorted(roles, key=place)))

    def _settle(self, table: tuple[TensorSpec, ...]) -> None:
        self._table = table
        fixed = [entry.name for entry in self._with_role("fixed")]
        changing = [entry.name for entry in self._with_role("averaged", "scratch")]
        changing += (name for name in fixed if is_fused_zero_point(name, self._slots[name]))
        self._built = {name: self._slots[name].tensor.detach().clone() for name in changing}
        self._fixed = {name: self._slots[name].fingerprint() for name in fixed if name not in self._built}

    def _with_role(self, *roles: Role) -> list[TensorSpec]:
        return [entry for entry in self.table() if entry.role in roles]

    def _begin_training(self) -> None:
        """Each call resets the changing tensors, so `train()` cannot undo in them what `eval()` did."""
        suspect = self._has_own_modes and not (self._model.training or self.lenient)
        names = (self._built if self._table else self._slots) if suspect else ()
        before = {name: self._slots[name].fingerprint() for name in names if self._slots[name].saved}
        self._model.train()
        for name, values in before.items():
            if self._slots[name].fingerprint() != values:
                raise HiddenState(
                    f"the model's train() writes to {name!r}, and peers evaluate at different steps: "
                    "let train() and eval() leave it alone, as merge_weights=False does for LoRA"
                )

    def _training_loss(self, seed: bytes, share: float) -> Tensor | Iterator[Tensor]:
        self._begin_training()
        if self.keeps_modes and self._in_evaluation:
            keep_in_evaluation(self._model, self._in_evaluation, by_method=self.revised)
        self._last_batch = Batch(seed, share, self.device)
        return self._batch_loss(self._model, self._last_batch)

    def _loss_parts(self, seed: bytes, share: float) -> Iterator[Tensor]:
        loss = self._training_loss(seed, share)
        return loss if isinstance(loss, Iterator) else iter([loss])

    def _trial_batch(self, seed: bytes, share: float, *, backward: bool = False) -> Tensor:
        """The last part of the loss. The others get no backward pass, but the task may expect a `grad`."""
        with seeded(seed, self.device), autocast_to_float32(), torch.enable_grad():
            loss = self._training_loss(seed, share)
            for part in loss if isinstance(loss, Iterator) else ():
                last = part
                for slot in self._slots.values():
                    if slot.trainable and slot.tensor.grad is None:
                        slot.tensor.grad = torch.zeros_like(slot.tensor)
            loss = last if isinstance(loss, Iterator) else loss
            if backward:
                torch.autograd.backward(loss)
            return loss

    def _trial_held_out(self) -> float:
        return self._held_out()["loss"]

    def _held_out(self) -> dict[str, float]:
        with seeded(HELD_OUT, self.device), autocast_to_float32(), torch.no_grad():
            self._model.eval()
            found = self._held_out_loss(self._model)
        named = found if isinstance(found, Mapping) else {"loss": found}
        if "loss" not in named:
            raise UserError(f'the task measures {", ".join(named)} on held-out data: add the "loss"')
        return {name: float(value) for name, value in named.items()}

    @property
    def _floats(self) -> int:
        return sum(entry.size for entry in self._with_role("trained", "averaged"))

    @cached_property
    def _output(self) -> Tensor:
        return torch.empty(self._floats, device=self.device)

    def _build_on_cpu(self) -> Model:
        with seeded(self._build_seed, torch.device("cpu")):
            model = self._build()
        self._narrowed = needing_float64(model)
        return model.float()

    def _views(self, vector: Tensor) -> dict[str, Tensor]:
        entries = self._with_role("trained", "averaged")
        parts = torch.split(vector, [entry.size for entry in entries])
        return {entry.name: part.view(entry.shape) for entry, part in zip(entries, parts, strict=True)}


def is_beside(one: Tensor, other: Tensor) -> bool:
    return one.device == other.device


@contextmanager
def unfused_attention() -> Iterator[None]:
    """In evaluation mode PyTorch would take fused operators, which have no exact version."""
    before = torch.backends.mha.get_fastpath_enabled()
    torch.backends.mha.set_fastpath_enabled(False)
    try:
        yield
    finally:
        torch.backends.mha.set_fastpath_enabled(before)


def _form(name: str, slot: Slot) -> tuple[tuple[int, ...], str, tuple[str, ...]]:
    """A tensor's shape, type and other names."""
    dtype = str(slot.tensor.dtype).removeprefix("torch.")
    return tuple(slot.tensor.shape), dtype, tuple(other for other in slot.places if other != name)


def _unknown_write(name: str, *, trained: bool) -> HiddenState:
    if trained:
        return HiddenState(
            f"the task writes to its parameter {name!r}, which only the optimizer may change: "
            "compute with a changed copy of it instead"
        )
    return HiddenState(
        f"the task changed {name!r}, which no batch changed when the run was founded, so the run holds it "
        "fixed: change it in every batch or in none, and found a new run"
    )


def _share_memory(vector: Vector) -> Tensor:
    with warnings.catch_warnings():
        # Torch has no read-only tensors. `model_at` notices a model that writes to its parameters.
        warnings.filterwarnings("ignore", "The given NumPy array is not writable")
        return torch.from_numpy(np.ascontiguousarray(vector))


def open_device(name: str) -> torch.device:
    # Or small tensors would settle in the blocks of large ones, and the next large one would find no room.
    os.environ.setdefault("PYTORCH_CUDA_ALLOC_CONF", "max_split_size_mb:128")
    try:
        device = torch.device(name)
        torch.zeros(1, device=device).cpu()
    except (RuntimeError, AssertionError, ImportError) as error:
        raise UserError(f"torch cannot use the device {name!r} here: choose another, such as cpu") from error
    # By default a GPU rounds convolutions to 10 bits, which an audit would take for a lie.
    torch.backends.cudnn.allow_tf32 = False
    return device
