"""Keeps a run by batches at its place in its schedules, when its steps get another size.

The schedules count full steps. Counts that the run file leaves out follow by themselves. Those that it names
must be edited, or the file would no longer say what the run does.
"""

import json
from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path

from swarmgrad.errors import UserError
from swarmgrad.numeric.rates import in_rounds, resized
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.types.run import Run

_COUNTS = "warmup_steps", "decay_steps", "cooldown_steps", "schedule", "momentum_schedule"


@dataclass(frozen=True)
class Resizing:
    path: Path
    earlier: Run
    step_batches: int

    @property
    def warmup_steps(self) -> int:
        return self._resized(self._present("optimizer")).warmup_steps

    def check(self, table: str, keys: Collection[str], given: OptimizerSpec, length: int) -> None:
        """Refuse counts that are still in the old unit. The file counts `length` gradients for each step."""
        present = self._present(table)
        was, fitted, now = (
            _counts(each) for each in (present, self._resized(present), in_rounds(given, length))
        )
        edits = [
            f"{key} = {json.dumps(value)}"
            for key, value in _counts(self._resized(given, length)).items()
            if key.partition("[")[0] in keys and now[key] == was.get(key) != fitted.get(key)
        ]
        if edits:
            raise UserError(
                f"{self.path}: the schedule counts steps, whose batches go from "
                f"{self.earlier.rules.workload.step_batches:,} to {self.step_batches:,}. To keep the run "
                f"at its place in the schedule, set {' and '.join(edits)} under [{table}]"
            )

    def _present(self, table: str) -> OptimizerSpec:
        local = self.earlier.task.local_optimizer
        return local if local and table == "optimizer" else self.earlier.optimizer

    def _resized(self, spec: OptimizerSpec, length: int = 1) -> OptimizerSpec:
        run = self.earlier
        return resized(spec, run.rules.workload.step_batches, self.step_batches, run.epochs_since * length)


def _counts(spec: OptimizerSpec) -> dict[str, object]:
    of_groups = {f"groups[{number}].schedule": group.schedule for number, group in enumerate(spec.groups)}
    return {key: getattr(spec, key) for key in _COUNTS} | of_groups
