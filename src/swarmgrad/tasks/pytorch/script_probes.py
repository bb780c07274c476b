"""Finds what a script's batches depend on in its own loop, and would silently lack in a swarm."""

from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor, nn

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import UserError
from swarmgrad.tasks.pytorch.curricula import changes_examples, parts_with_epochs
from swarmgrad.tasks.pytorch.torch_roles import RunBatch
from swarmgrad.tasks.pytorch.torch_state import Slot

BATCHES = 2
SAME = 1e-4
SAME_WHEN_ROUNDED = 1e-2


class Probe:
    """Compares trial batches before and after a change. The model's tensors are left as they were."""

    def __init__(self, slots: dict[str, Slot], run: RunBatch) -> None:
        self._slots, self._run = slots, run
        self._weights = [slot.tensor for slot in slots.values() if slot.trainable]
        """Listed once, since the model's `train()` may thaw others."""
        self._first = self._outcome({})
        self.always_fails = all(part is None for part in self._first)

    def check_scheduler(self) -> None:
        """It has run to its end since the first trial."""
        if self._differs({}, SAME):
            raise UserError(
                "the loss depends on the scheduler or its rates, and a swarm does not step it: "
                "use a constant there"
            )

    def check_epochs(self, dataset: object, last: int) -> None:
        for part in parts_with_epochs(dataset):
            part.set_epoch(last)
            if self._differs({}, SAME):
                raise changes_examples(part)

    def check_evaluation(self, model: nn.Module) -> None:
        """The model has yet to be evaluated."""
        if self._differs({}, SAME):
            return  # Its first batches set something up.
        run = self._run

        def after_evaluation(*arguments: Any, **named: Any) -> Tensor:
            with torch.no_grad():
                model.eval()
            return run(*arguments, **named)

        self._run = after_evaluation
        if self._differs({}, SAME):
            raise UserError(
                "the model trains otherwise once its eval() has been called, as peers do before each batch: "
                "let train() undo whatever eval() or train(False) sets"
            )

    def check_rounding(self, doubles: Mapping[str, Tensor]) -> None:
        """`doubles` are buffers as the script built them."""
        if doubles and self._differs(doubles, SAME_WHEN_ROUNDED):
            raise UserError(
                f"the loss needs buffers such as {next(iter(doubles))!r} in float64, and a swarm rounds them "
                "to float32: do that part of the work in the dataset"
            )

    def _differs(self, buffers: Mapping[str, Tensor], share: float) -> bool:
        """Other checks explain batches that fail, or that do not even repeat themselves."""
        if not _apart(self._first, changed := self._outcome(buffers), share):
            return False
        return not _apart(changed, self._outcome(buffers), share)

    def _outcome(self, buffers: Mapping[str, Tensor]) -> list[Tensor | None]:
        return [part for number in range(BATCHES) for part in self._trial(derive("loop", number), buffers)]

    def _trial(self, seed: bytes, buffers: Mapping[str, Tensor]) -> tuple[Tensor | None, Tensor | None]:
        """The loss, and the length of each weight's gradient."""
        weights = self._weights
        for weight in weights:
            weight.grad = None
        built = {name: slot.tensor.detach() for name, slot in self._slots.items() if not slot.trainable}
        for name, tensor in built.items():
            self._slots[name].put(buffers.get(name, tensor).to(tensor.device, copy=True))
        try:
            loss = self._run(seed, 1.0, backward=True)
            lengths = [0.0 if weight.grad is None else float(weight.grad.norm()) for weight in weights]
            return torch.tensor(loss.item()), torch.tensor(lengths)
        except Exception:
            return None, None
        finally:
            for weight in weights:
                weight.grad = None
            for name, tensor in built.items():
                self._slots[name].put(tensor)


def has_own_evaluation(module: nn.Module) -> bool:
    return any(
        name in vars(module) or getattr(type(module), name) is not getattr(nn.Module, name)
        for name in ("train", "eval")
    )


def _apart(ones: list[Tensor | None], others: list[Tensor | None], share: float) -> bool:
    pairs = ((a, b) for a, b in zip(ones, others, strict=True) if a is not None and b is not None)
    return any(torch.dist(a, b) > share * torch.linalg.vector_norm(a) for a, b in pairs)
