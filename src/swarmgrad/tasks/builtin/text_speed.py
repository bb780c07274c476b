"""How long a device takes for a gradient of the `text` model, in exact arithmetic and in PyTorch's own."""

import math
import time
from contextlib import nullcontext
from typing import NamedTuple

import torch
from torch.nn import functional

from swarmgrad.tasks.builtin.text_model import ByteTransformer
from swarmgrad.tasks.builtin.text_options import TextOptions
from swarmgrad.tasks.exact import ExactMode

ON_PROCESSORS = TextOptions(width=384, layers=2, context=128, batch=2)
ON_GPUS = TextOptions(width=2048, layers=2, context=256, batch=8)
"""Enough to keep a card busy, within about 3 GB."""
PASSES, PATIENCE_SECONDS = 4, 2.0


class Speed(NamedTuple):
    parameters: int
    tokens: int
    seconds: dict[str, float]


def measure(device: torch.device) -> Speed:
    options = ON_PROCESSORS if device.type == "cpu" else ON_GPUS
    model = ByteTransformer(options, 0).to(device)
    weights, tokens = (
        list(model.parameters()),
        torch.randint(256, (options.batch, options.context)).to(device),
    )

    def best_time(kind: str) -> float:
        best = math.inf
        for _ in range(PASSES):
            began = time.perf_counter()
            with ExactMode() if kind == "exact" else nullcontext():
                with torch.autocast(device.type, torch.bfloat16, enabled=kind == "bfloat16"):
                    loss = functional.cross_entropy(model(tokens).flatten(0, 1), tokens.flatten())
                torch.autograd.grad(loss, weights)[0][0, 0].item()  # Waits for a GPU.
            best = min(best, time.perf_counter() - began)
            # A processor without bfloat16 imitates it slowly. A GPU's first pass is slow since it compiles.
            if device.type == "cpu" and best > PATIENCE_SECONDS:
                break
        return best

    seconds = {kind: best_time(kind) for kind in ("exact", "bfloat16", "float32")}
    return Speed(sum(weight.numel() for weight in weights), tokens.numel(), seconds)
