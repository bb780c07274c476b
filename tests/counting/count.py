"""Counts from a model of the `tally` task what became of each batch, and compares that with the run's word.

It reads only exported weights and the `usage` of `status --json` or `report.json`. It knows no rule of the
ledger.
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
        """Where the weights disagree with the run's account of its batches, after an epoch at most."""
        left_out = set(usage["left_out_numbers"])
        checks = {
            f"{self.times.sum()} batches counted": self.times.sum() == usage["used"],
            f"{self.repeated} counted more than once": not self.repeated,
            f"{self.in_part} counted in part": not self.in_part,
            f"{self.at_another_weight} counted at another weight": not self.at_another_weight,
            f"{left_out - self.never} counted, and were not left out": left_out <= self.never,
        }
        if usage["ended"] and not usage["gave_up"] and usage["wanted"] == len(self.times):
            checks[f"{self.never - left_out} are missing"] = self.never <= left_out
        return [truth for truth, agrees in checks.items() if not agrees]


def _numbers(chosen):
    return set(np.flatnonzero(chosen).tolist())
