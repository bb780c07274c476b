"""Finds whether a script trains the same once the weights that its optimizer lacks are frozen."""

import math
from collections.abc import Set
from typing import NamedTuple

import torch
from torch import Tensor, nn

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import UserError
from swarmgrad.tasks.pytorch.script_probes import BATCHES, SAME_WHEN_ROUNDED
from swarmgrad.tasks.pytorch.torch_roles import NUDGE, RunBatch
from swarmgrad.tasks.pytorch.torch_state import Slot

_SOME_WEIGHT = 0.1


class _Outcome(NamedTuple):
    """It leaves the loss out, which may count a frozen weight's constant penalty or not."""

    lengths: dict[str, float]
    """Of the gradients that the optimizer would get."""
    written: set[str]


def keep_padded_positions(model: nn.Module, lacked: Set[Tensor]) -> None:
    """Once it is frozen, an encoder in evaluation mode would zero those under autograd too."""
    for module in model.modules():
        if not (isinstance(module, nn.TransformerEncoder) and getattr(module, "use_nested_tensor", False)):
            continue
        if not lacked.isdisjoint(module.layers[:1].parameters()):  # PyTorch looks at no other layer.
            module.register_forward_pre_hook(_nest_without_autograd)
            module.register_forward_hook(_nest_again, always_call=True)


def _nest_without_autograd(encoder: nn.Module, *_: object) -> None:
    vars(encoder)["use_nested_tensor"] = not torch.is_grad_enabled()


def _nest_again(encoder: nn.Module, *_: object) -> None:
    vars(encoder)["use_nested_tensor"] = True


def check_freezing(slots: dict[str, Slot], run: RunBatch, stepped: Set[Tensor], lacked: Set[Tensor]) -> None:
    """The model's tensors are left as they were. Other checks explain batches that fail or do not repeat."""
    names = [name for name, slot in slots.items() if slot.tensor in lacked]

    def outcome(seed: bytes, *, thawed: bool) -> _Outcome | None:
        built = {name: (slot.tensor.detach(), slot.trainable) for name, slot in slots.items()}
        weights = {name: slot.tensor for name, slot in slots.items() if slot.tensor in stepped}
        try:
            for name, (tensor, trainable) in built.items():
                slots[name].put(_moved(tensor) if trainable and name in weights else tensor.clone())
            before = {name: slots[name].fingerprint() for name in names}
            for weight in lacked:
                weight.requires_grad_(thawed)
            run(seed, 1.0, backward=True)
            lengths = {
                name: float(x.grad.to_dense().norm()) for name, x in weights.items() if x.grad is not None
            }
            return _Outcome(lengths, {name for name in names if slots[name].fingerprint() != before[name]})
        except Exception:
            return None
        finally:
            for name, (tensor, trainable) in built.items():
                slots[name].put(tensor)
                slots[name].tensor.requires_grad_(trainable).grad = None

    for seed in (derive("lacked", number) for number in range(BATCHES if names else 0)):
        frozen = outcome(seed, thawed=False)
        name = _differing(frozen, outcome(seed, thawed=True))
        if name and not _differing(frozen, outcome(seed, thawed=False)):
            raise UserError(
                f"{name!r} trains otherwise once the parameters that the optimizer lacks, such as "
                f"{names[0]!r}, are frozen, as in a swarm: give checkpoint() use_reentrant=False, "
                "and let no batch depend on their `requires_grad` or gradients"
            )


def _moved(weight: Tensor) -> Tensor:
    """A weight that starts at zero would hide the gradients of the layers before it."""
    if weight.layout != torch.strided or weight.any():
        return weight * (1 + NUDGE)
    return _SOME_WEIGHT * torch.randn(weight.shape, generator=torch.Generator().manual_seed(0)).to(weight)


def _differing(one: _Outcome | None, other: _Outcome | None) -> str | None:
    if not (one and other):
        return None
    if names := (one.lengths.keys() ^ other.lengths.keys()) | (one.written ^ other.written):
        return min(names)
    gaps = {name: abs(length - other.lengths[name]) for name, length in one.lengths.items()}
    apart = math.hypot(*gaps.values()) > SAME_WHEN_ROUNDED * math.hypot(*one.lengths.values())
    return max(gaps, key=gaps.__getitem__) if apart else None
