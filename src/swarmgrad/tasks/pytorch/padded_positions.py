"""Keeps the values at an encoder's padded positions when a swarm freezes what the optimizer lacks."""

from collections.abc import Set

import torch
from torch import Tensor, nn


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
