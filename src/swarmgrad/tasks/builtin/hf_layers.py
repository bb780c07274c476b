"""A quicker way through the layers of a Llama and its close kin in exact arithmetic. It changes no bit."""

from collections.abc import Sequence
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch._C import _DisableTorchDispatch as below_mode
from transformers.integrations.sdpa_attention import sdpa_attention_forward

from swarmgrad.tasks.exact.blocks import AddScaled, RmsNorm, Rotary, SiluGate, linear
from swarmgrad.tasks.exact.mode import ExactMode, QuickMode, innermost_mode

ALIKE = "llama", "mistral", "qwen2"
"""Transformers computes the layers of these in the same way."""
ADAPTER = "default"


def fuse_layers(model: Any) -> None:
    if model.config.model_type in ALIKE and model.config.hidden_act == "silu":
        for layer in model.model.layers:
            layer.forward = partial(_forward, layer)


def _normed(stream: Tensor, norm: Any) -> tuple[Tensor, ...]:
    return RmsNorm.run_for_many(stream, norm.weight, norm.variance_epsilon)


def _is_adapted(layer: Any) -> bool:
    """By LoRA, without dropout."""
    return (
        type(getattr(layer, "base_layer", None)) is nn.Linear
        and type(layer.lora_dropout[ADAPTER]) is nn.Identity
    )


def _projections(x: Tensor, *layers: Any, quick: bool) -> Sequence[Tensor]:
    if all(type(layer) is nn.Linear for layer in layers):
        return linear(x, *layers, quick=quick)
    if not all(map(_is_adapted, layers)):
        return [layer(x) for layer in layers]
    ys = linear(
        x, *(part for layer in layers for part in (layer.base_layer, layer.lora_A[ADAPTER])), quick=quick
    )
    return [
        AddScaled.run(y, *linear(narrow, layer.lora_B[ADAPTER], quick=quick), layer.scaling[ADAPTER])
        for layer, y, narrow in zip(layers, ys[::2], ys[1::2], strict=True)
    ]


def _add_projection(stream: Tensor, x: Tensor, layer: Any, *, quick: bool) -> Tensor:
    if type(layer) is nn.Linear and layer.bias is None:
        return linear(x, layer, quick=quick, stream=stream)[0]
    return stream + _projections(x, layer, quick=quick)[0]


def _forward(layer: Any, stream: Tensor, **given: Any) -> Any:
    mode, attention, mlp = type(innermost_mode()), layer.self_attn, layer.mlp
    if mode not in (ExactMode, QuickMode) or attention.config._attn_implementation != "sdpa":
        return type(layer).forward(layer, stream, **given)
    quick, (cos, sin), features = mode is QuickMode, given["position_embeddings"], attention.head_dim

    stream, x = _normed(stream, layer.input_layernorm)
    query, key, value = _projections(x, attention.q_proj, attention.k_proj, attention.v_proj, quick=quick)
    with below_mode():
        sin = torch.cat([-sin[..., : features // 2], sin[..., features // 2 :]], -1)
        query, key = Rotary.run(query, cos, sin), Rotary.run(key, cos, sin)
        query, key, value = (y.view(*y.shape[:-1], -1, features).transpose(1, 2) for y in (query, key, value))
    dropout = attention.attention_dropout if attention.training else 0.0
    x, _ = sdpa_attention_forward(
        attention, query, key, value, given["attention_mask"], dropout=dropout, scaling=attention.scaling
    )
    stream = _add_projection(stream, x.flatten(2), attention.o_proj, quick=quick)

    stream, x = _normed(stream, layer.post_attention_layernorm)
    x = SiluGate.run(*_projections(x, mlp.gate_proj, mlp.up_proj, quick=quick))
    return _add_projection(stream, x, mlp.down_proj, quick=quick)
