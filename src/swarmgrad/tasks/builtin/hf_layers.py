"""A quicker way through the layers of a Llama and its close kin in exact arithmetic. It changes no bit."""

from functools import partial
from typing import Any

import torch
from torch import Tensor
from torch._C import _DisableTorchDispatch as below_mode
from transformers.integrations.sdpa_attention import sdpa_attention_forward

from swarmgrad.tasks.exact.blocks import RmsNorm, Rotary, SiluGate, add_projection, projections
from swarmgrad.tasks.exact.mode import ExactMode, QuickMode, innermost_mode

ALIKE = "llama", "mistral", "qwen2"
"""Transformers computes the layers of these in the same way."""


def fuse_layers(model: Any) -> None:
    if model.config.model_type in ALIKE and model.config.hidden_act == "silu":
        for layer in model.model.layers:
            layer.forward = partial(_forward, layer)


def _normed(stream: Tensor, norm: Any) -> tuple[Tensor, ...]:
    return RmsNorm.run_for_many(stream, norm.weight, norm.variance_epsilon)


def _forward(layer: Any, stream: Tensor, **given: Any) -> Any:
    mode, attention, mlp = type(innermost_mode()), layer.self_attn, layer.mlp
    if mode not in (ExactMode, QuickMode) or attention.config._attn_implementation != "sdpa":
        return type(layer).forward(layer, stream, **given)
    quick, (cos, sin), features = mode is QuickMode, given["position_embeddings"], attention.head_dim

    stream, x = _normed(stream, layer.input_layernorm)
    query, key, value = projections(x, attention.q_proj, attention.k_proj, attention.v_proj, quick=quick)
    with below_mode():
        sin = torch.cat([-sin[..., : features // 2], sin[..., features // 2 :]], -1)
        query, key = Rotary.run(query, cos, sin), Rotary.run(key, cos, sin)
        query, key, value = (y.view(*y.shape[:-1], -1, features).transpose(1, 2) for y in (query, key, value))
    dropout = attention.attention_dropout if attention.training else 0.0
    x, _ = sdpa_attention_forward(
        attention, query, key, value, given["attention_mask"], dropout=dropout, scaling=attention.scaling
    )
    stream = add_projection(stream, x.flatten(2), attention.o_proj, quick=quick)

    stream, x = _normed(stream, layer.post_attention_layernorm)
    x = SiluGate.run(*projections(x, mlp.gate_proj, mlp.up_proj, quick=quick))
    return add_projection(stream, x, mlp.down_proj, quick=quick)
