"""Turns any `torch.nn.Module` and its loss into a task."""

import math
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property
from typing import Generic, TypeVar

import numpy as np
import torch
from torch import Tensor, nn

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import UserError
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.draws import draw_integers
from swarmgrad.tasks.factory import Setup
from swarmgrad.tasks.torch_random import seeded

Model = TypeVar("Model", bound=nn.Module)


@dataclass(frozen=True)
class Batch:
    """Says which examples a gradient covers."""

    seed: bytes
    share: float
    device: torch.device

    def size(self, full: int) -> int:
        """How many examples this peer takes, where a peer at full speed takes `full`."""
        return math.ceil(full * self.share)

    def indices(self, full: int, population: int) -> Tensor:
        """`size(full)` seeded indices below `population`, drawn with replacement."""
        return torch.from_numpy(draw_integers("batch indices", self.seed, self.size(full), population))


class TorchTask(Task, Generic[Model]):
    """The vector holds the trainable parameters, then the float buffers that training changes.

    Frozen parameters and all other buffers keep the values that `build` gave them. Between calls the model
    holds no trainable weights: during one they are views of the caller's vector.
    """

    def __init__(
        self,
        setup: Setup,
        build: Callable[[], Model],
        batch_loss: Callable[[Model, Batch], Tensor],
        held_out_loss: Callable[[Model], Tensor],
    ) -> None:
        torch.set_num_threads(setup.machine.threads)
        self.device = open_device(setup.machine.device)
        self._build = build
        self._build_seed = derive("build", setup.seed)
        self._batch_loss = batch_loss
        self._held_out_loss = held_out_loss
        self._model = self._build_on_cpu().to(self.device)
        self._untouched = True
        self._weights = {name: p for name, p in self._model.named_parameters() if p.requires_grad}
        if not self._weights:
            raise UserError("the model has no trainable parameters: freeze fewer of them")
        self._buffers = dict(self._model.named_buffers())
        self._built_buffers = {name: buffer.clone() for name, buffer in self._buffers.items()}
        self._statistics = self._find_statistics()
        self._shapes = {name: weight.shape for name, weight in self._weights.items()}
        self._shapes |= {name: self._buffers[name].shape for name in self._statistics}

    @property
    def buffer_floats(self) -> int:
        return sum(self._shapes[name].numel() for name in self._statistics)

    def initial(self) -> Vector:
        # Building again is rare, and saves keeping a copy of the weights for the whole run.
        model = self._model if self._untouched else self._build_on_cpu()
        state = dict(model.named_parameters()) | self._built_buffers
        return torch.cat([state[name].detach().cpu().flatten() for name in self._shapes]).numpy()

    def gradient(self, parameters: Vector, seed: bytes, share: float) -> Vector:
        gradients = self._views(self._output.zero_())
        with self.model_at(parameters) as model, seeded(seed, self.device), torch.enable_grad():
            for name, weight in self._weights.items():
                weight.grad = gradients[name]
            torch.autograd.backward(self._batch_loss(model.train(), Batch(seed, share, self.device)))
            before = self._views(_share_memory(parameters))
            for name in self._statistics:
                gradients[name].copy_(before[name].to(self.device) - model.get_buffer(name).detach())
        return self._output.cpu().numpy()

    def loss(self, parameters: Vector) -> float:
        with self.model_at(parameters) as model, seeded(b"held out", self.device):
            return float(self._held_out_loss(model))

    def tensors(self, parameters: Vector) -> dict[str, Vector]:
        """The model's whole `state_dict`, so frozen parameters and every name of a tied one are there."""
        with self.model_at(parameters) as model:
            state = model.state_dict()
            for name in state.keys() & self._buffers.keys():
                state[name] = state[name].clone()  # The next call overwrites buffers in place.
            return {name: tensor.cpu().contiguous().numpy() for name, tensor in state.items()}

    @contextmanager
    def model_at(self, parameters: Vector) -> Iterator[Model]:
        """The model with these parameters, in evaluation mode and without autograd."""
        self._untouched = False
        values = self._views(_share_memory(parameters).to(self.device))
        for name, weight in self._weights.items():
            weight.data = values[name]
        self._reset_buffers(self._built_buffers | {name: values[name] for name in self._statistics})
        try:
            with torch.no_grad():
                yield self._model.eval()
        finally:
            for weight in self._weights.values():
                weight.grad = None
                weight.data = weight.new_empty(0)

    @cached_property
    def _output(self) -> Tensor:
        return torch.empty(sum(shape.numel() for shape in self._shapes.values()), device=self.device)

    def _build_on_cpu(self) -> Model:
        with seeded(self._build_seed, torch.device("cpu")):
            return self._build().float()

    def _views(self, vector: Tensor) -> dict[str, Tensor]:
        parts = torch.split(vector, [shape.numel() for shape in self._shapes.values()])
        return {
            name: part.view(shape) for (name, shape), part in zip(self._shapes.items(), parts, strict=True)
        }

    def _reset_buffers(self, values: dict[str, Tensor]) -> None:
        for name, buffer in self._buffers.items():
            owner, _, attribute = name.rpartition(".")
            # A module may have replaced the tensor rather than written into it.
            setattr(self._model.get_submodule(owner), attribute, buffer.detach_().copy_(values[name]))
            if attribute == "running_var":
                buffer.clamp_(min=0)  # Rounding noise can push a tiny variance below zero.

    def _find_statistics(self) -> list[str]:
        """The saved float buffers that a batch changes. Masks and position tables stay out of the vector."""
        saved = self._model.state_dict().keys()
        candidates = [name for name, b in self._buffers.items() if name in saved and b.is_floating_point()]
        if not candidates:
            return []
        with seeded(b"probe", self.device):
            self._batch_loss(self._model.train(), Batch(b"probe", 1.0, self.device))
        after = self._model.get_buffer
        return [name for name in candidates if not after(name).equal(self._built_buffers[name])]


def _share_memory(vector: Vector) -> Tensor:
    with warnings.catch_warnings():
        # Torch has no read-only tensors. Calibration refuses a model that writes to its parameters.
        warnings.filterwarnings("ignore", "The given NumPy array is not writable")
        return torch.from_numpy(np.ascontiguousarray(vector))


def open_device(name: str) -> torch.device:
    try:
        device = torch.device(name)
        torch.zeros(1, device=device).cpu()
    except (RuntimeError, AssertionError, ImportError) as error:
        raise UserError(f"torch cannot use the device {name!r} here: choose another, such as cpu") from error
    # By default a GPU rounds convolutions to 10 bits, which an audit would take for a lie.
    torch.backends.cudnn.allow_tf32 = False
    return device
