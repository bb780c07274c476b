"""True gradients of a poisoned batch."""

from typing import Annotated, Any
from unittest.mock import patch

import numpy as np
from msgspec import Meta

from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.synthetic import SyntheticTask

TARGETED_FLOATS = 8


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
