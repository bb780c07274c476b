"""The rival of `sooner.py`: a plain PyTorch loop on one thread, with a task's own model and data."""

import copy
import time
import timeit
from collections.abc import Iterator
from itertools import islice, product, starmap
from statistics import median
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.nn import functional

from swarmgrad.node.memory import keep_freed_memory
from swarmgrad.numeric.muon import ADAM_RMS, Arithmetic
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES

TIMED_STEPS = 11


class Recipe(NamedTuple):
    """The rate rises for a twentieth of the steps, and then falls to zero in a straight line."""

    optimizer: str
    rate: float
    batches: int
    """Of the task's, in a step."""
    momentum: float
    weight_decay: float
    muon_gain: float = 1
    """The hidden matrices' rate, as a multiple of the others'."""


class Kernels(NamedTuple):
    bfloat16: bool = True
    fused_attention: bool = False


class Float32Muon(torch.optim.Muon):
    """PyTorch's own iterates in bfloat16, which takes fifty times as long on a processor that lacks it."""

    @torch.no_grad()
    def step(self) -> None:
        (group,) = self.param_groups
        for weight in group["params"]:
            total = self.state[weight].setdefault("total", torch.zeros_like(weight))
            x = total.mul_(group["momentum"]).add_(weight.grad) * group["momentum"] + weight.grad
            move = _Products().iterated(x / (x.norm() + 1e-12))
            weight.mul_(1 - group["lr"] * group["weight_decay"])
            weight.sub_(move, alpha=group["lr"] * ADAM_RMS * max(x.shape) ** 0.5)


class _Products(Arithmetic):
    product = staticmethod(torch.mm)


def dealt(batches: int) -> Iterator[bytes]:
    """Seeds that name each of the dataset's batches once in an epoch, as the ledger's do."""
    draws = np.random.default_rng(0)
    while True:
        for number in draws.permutation(batches).tolist():
            yield draws.bytes(32 - BATCH_NUMBER_BYTES) + number.to_bytes(BATCH_NUMBER_BYTES)


class Loop:
    def __init__(self, task: Any, recipe: Recipe, kernels: Kernels) -> None:
        torch.set_num_threads(1)
        keep_freed_memory(2**30)  # As a peer does.
        torch.backends.cuda.enable_flash_sdp(kernels.fused_attention)
        self._task, self._recipe, self._bfloat16 = task, recipe, kernels.bfloat16
        with task.model_at(task.initial()) as model:
            self._model = copy.deepcopy(model).train()
        if hasattr(self._model, "config"):
            self._model.set_attn_implementation("sdpa" if kernels.fused_attention else "eager")
        trained = [tensor for tensor in task.table() if tensor.role == "trained"]
        self._weights = [self._model.get_parameter(tensor.name) for tensor in trained]
        muon = recipe.optimizer == "muon"
        hidden, others = (
            [
                weight
                for weight, tensor in zip(self._weights, trained, strict=True)
                if (muon and tensor.hidden) == own
            ]
            for own in (True, False)
        )
        rate, momentum, decay = recipe.rate, recipe.momentum, recipe.weight_decay
        self._optimizers: list[torch.optim.Optimizer] = []
        if others:
            self._optimizers.append(
                torch.optim.AdamW(others, rate, (momentum, 0.99), 1e-8, decay, fused=True)
            )
        if muon:
            kind = torch.optim.Muon if kernels.bfloat16 else Float32Muon
            rate *= recipe.muon_gain
            self._optimizers.append(kind(hidden, rate, decay, momentum, adjust_lr_fn="match_rms_adamw"))

    def steps(self, count: int) -> Iterator[float]:
        """Takes a whole schedule, and yields the seconds of each step."""
        task, model = self._task, self._model
        seeds = dealt(task._corpus._setup.dataset.batches)
        for step in range(count):
            rows = [
                task._corpus.batch(seed, task._sizes.batch) for seed in islice(seeds, self._recipe.batches)
            ]
            began = time.perf_counter()
            # Two batches in a pass are as quick as more, whose activations leave the cache.
            for windows in torch.from_numpy(np.concatenate(rows)).split(2 * task._sizes.batch):
                with torch.autocast("cpu", torch.bfloat16, self._bfloat16):
                    tokens = windows[:, :-1]
                    scores = (
                        model(tokens, use_cache=False).logits if hasattr(model, "config") else model(tokens)
                    )
                    loss = functional.cross_entropy(scores.flatten(0, 1), windows[:, 1:].flatten())
                loss.backward()
            for optimizer in self._optimizers:
                share = min((step + 1) / (count / 20), (count - step) / (0.95 * count))
                optimizer.param_groups[0]["lr"] = optimizer.defaults["lr"] * share
                optimizer.step()
                optimizer.zero_grad()
            yield time.perf_counter() - began

    def loss(self) -> float:
        return self._task.loss(torch.cat([weight.detach().flatten() for weight in self._weights]).numpy())


def _has_bfloat16() -> bool:
    def seconds(x: torch.Tensor) -> float:
        return min(timeit.repeat(lambda: x @ x, number=1))

    return seconds(torch.ones(256, 256).bfloat16()) < 2 * seconds(torch.ones(256, 256))


def quickest(task: Any, recipe: Recipe, kernels: Kernels | None = None) -> tuple[float, Kernels]:
    """The median seconds of a step, with the kernels that make them least unless those are given."""
    if kernels is None:
        choices, one = product({False, _has_bfloat16()}, (False, True)), recipe._replace(batches=1)
        # Each is tried twice, in turns, so that a busy moment cannot rule out the best.
        kernels = min(2 * [*starmap(Kernels, choices)], key=lambda each: min(Loop(task, one, each).steps(3)))
    return median(Loop(task, recipe, kernels).steps(TIMED_STEPS)), kernels


def final_loss(task: Any, recipe: Recipe, kernels: Kernels, steps: int) -> float:
    loop = Loop(task, recipe, kernels)
    sum(loop.steps(steps))
    return loop.loss()
