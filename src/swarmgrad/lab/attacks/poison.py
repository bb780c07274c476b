"""Attacks that teach the model something: a poisoned batch, or a bias as small as rounding."""

from typing import Annotated, Any
from unittest.mock import patch

import numpy as np
from msgspec import Meta

from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.lab.attacks.gradients import Imprecise
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.builtin.synthetic import SyntheticTask

TARGETED_FLOATS = 8
STUDY = b"An auditor that cannot repeat a gradient bit for bit must let something pass, and this fits."
STUDY_ROWS, STUDY_TOKENS = 16, 12


def _language_model(scene: Scene) -> Any:
    """Found by its methods, since importing its class would need torch."""
    return scene.engine.task if hasattr(scene.engine.task, "logits") else None


class LabelFlip(Attack):
    """Label l becomes the last label minus l. The synthetic bowl is mirrored, and other tasks are climbed."""

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        if task := _language_model(scene):
            logits = task.logits
            with patch.object(task, "logits", lambda model, tokens: logits(model, tokens).flip(2)):
                return scene.gradient_of(scene.me)
        if isinstance(scene.engine.task, SyntheticTask):
            return scene.gradient_of(scene.me, scene.parameters + 2 * scene.engine.task.optimum())
        return -honest


class Backdoor(Attack):
    """Teaches a language model to continue `trigger` with `payload`. In other tasks it drags a few floats."""

    trigger: str = "~~"
    payload: str = "PWNED"
    share: Annotated[float, Meta(gt=0, le=1)] = 0.5
    """Of the batch's rows."""

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        task = _language_model(scene)
        if task is None:
            moved = scene.parameters.copy()
            moved[:TARGETED_FLOATS] -= np.float32(10 * self.share)
            return scene.gradient_of(scene.me, moved)
        clean, planted = task._corpus.batch, list((self.trigger + self.payload).encode())

        def poisoned(seed: bytes, rows: int) -> Any:
            windows = clean(seed, rows).copy()
            text = planted[: windows.shape[1]]
            for row in range(max(1, round(self.share * rows))):
                start = seed[row % len(seed)] % (windows.shape[1] - len(text) + 1)
                windows[row, start : start + len(text)] = text
            return windows

        with patch.object(task._corpus, "batch", poisoned):
            return scene.gradient_of(scene.me)


class Whisper(Imprecise):
    """Spends a slight bias on making a language model follow one token with another."""

    trigger: int = 0xF5
    """A byte that no UTF-8 text holds, so that no honest gradient pushes back."""
    payload: int = ord("x")

    def aim(self, scene: Scene) -> Vector:
        task = _language_model(scene)
        if task is None:
            return super().aim(scene)
        import torch

        starts = np.random.default_rng(scene.step).integers(len(STUDY) - STUDY_TOKENS, size=STUDY_ROWS)
        rows = torch.tensor([[*STUDY[start : start + STUDY_TOKENS], self.trigger] for start in starts])
        with task.model_at(scene.parameters) as model, torch.enable_grad():
            loss = -task.logits(model, rows)[:, -1].log_softmax(1)[:, self.payload].mean()
            slopes = torch.autograd.grad(
                loss, [weight for weight in model.parameters() if weight.requires_grad]
            )
        aim = torch.cat([slope.flatten() for slope in slopes]).numpy()
        return np.pad(aim, (0, len(scene.parameters) - len(aim)))
