"""Counts from a model of the `tally` task what became of each batch, and compares that with the run's word.

It reads only exported weights and the `usage` of `status --json` or `report.json`. It knows no rule of the
ledger, so it serves every run format.
"""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

from tests.counting.tally import COPIES, SLOTS

FOLDER = Path(__file__).parent
"""For PYTHONPATH, so that a run can name `tally:make`."""
OPTIMIZER = {"name": "sgd", "learning_rate": 1, "momentum": 0, "weight_decay": 0}
OPTIMIZER |= {"warmup_steps": 0, "decay_steps": 0}
FAINT = 0.1
"""Less than this share of the usual mark is a rounding error."""
NOISE = 0.05
"""Rounding moves the mean of a batch's copies by less than this share."""
SLICE_ERROR = 4 / COPIES
"""A slice holds a whole number of copies, so the count of a batch that lacks slices is only this exact."""


@dataclass(frozen=True)
class Count:
    """Each array has one entry for each batch."""

    times: np.ndarray
    amounts: np.ndarray
    """One for a whole batch that counted once."""
    weights: np.ndarray
    """As a multiple of the usual weight, where the batch counted."""

    @classmethod
    def of(cls, parameters):
        scaled, plain = np.moveaxis(parameters.reshape(COPIES, -1, SLOTS, 2).astype(float), -1, 0)
        marked = plain > FAINT * np.median(plain[plain > FAINT * plain.max()])
        times, copies = marked.sum(2).max(0), marked.any(2).sum(0)
        scaled, plain = (scaled * marked).sum((0, 2)), (plain * marked).sum((0, 2))
        shares = np.round(8 * np.divide(scaled, plain, np.zeros_like(plain), where=times > 0)) / 8
        weights = plain / np.maximum(copies * times, 1)
        return cls(times, times * shares * copies / COPIES, weights / np.median(weights[times > 0]))

    @classmethod
    def of_export(cls, path):
        (parameters,) = load_file(path).values()
        return cls.of(parameters)

    @property
    def never(self):
        return _numbers(self.times == 0)

    @property
    def repeated(self):
        return _numbers(self.times > 1)

    @property
    def in_part(self):
        return _numbers(self.amounts < self.times)

    @property
    def at_another_weight(self):
        return _numbers((self.times > 0) & (abs(self.weights - 1) > NOISE))

    def false_figures(self, usage):
        """Where the run's account of its batches disagrees with the weights."""
        slack, parts = 0.01 + SLICE_ERROR * len(self.in_part), (self.times - self.amounts).sum()
        checks = {
            f"{self.amounts.sum():.2f} batches counted": abs(self.amounts.sum() - usage["used"]) <= slack,
            f"parts that add up to {parts:.2f} were dropped": parts <= usage["dropped"] + slack,
            "some batches counted only in part": usage["dropped"] > 0 or not self.in_part,
            "a failed batch counted": self.never >= set(usage["failed_numbers"]),
        }
        if usage["wanted"] == len(self.times):
            missing, named = np.maximum(1 - self.amounts, 0).sum(), usage["unreached"] + usage["dropped"]
            checks[f"{missing:.2f} batches are missing"] = abs(missing - named) <= slack
        return [truth for truth, agrees in checks.items() if not agrees]

    def unnamed(self, usage):
        """After one epoch, the batches that neither counted once, whole and at one weight, nor were named."""
        flawed = self.never | self.repeated | self.in_part | self.at_another_weight
        return flawed - set(usage["failed_numbers"])


def _numbers(chosen):
    return set(np.flatnonzero(chosen).tolist())
