"""The promises about each step's numbers, held against the archives and the witness task's parameters."""

from contextlib import suppress
from math import hypot, isclose

import numpy as np
from witness import Bowl

from checker.gradients import Notes
from checker.history import HOLDING, History
from checker.swarm import Swarm
from checker.verdict import Verdict
from swarmgrad.errors import Invalid
from swarmgrad.lab.records import StepRecord, open_records
from swarmgrad.node.compute import updates
from swarmgrad.protocol.rules.order import seeds
from swarmgrad.protocol.types.run import FULL_EFFORT
from swarmgrad.tasks.rounds.rounds import Rounds

ROUNDING = 1 + 1e-4
RADIUS_FACTOR, RADIUS_FLOOR, RADIUS_CAP = 1.25, 1e-9, 1e12
WEIGHT_ERROR = 0.03
"""Rounding is unbiased, so it hardly changes how far a slice reaches along the true sum."""


def _true_updates(step: StepRecord) -> list[np.ndarray]:
    run, found = step.view.run, []
    task = Bowl(run.calibration.floats)
    task.gradient = lambda parameters, seed, share, bowl=task: bowl.slope(parameters, seed)
    if run.task.has_rounds:
        task = Rounds(task, run.task.local_steps, run.task.local_optimizer)
    for job in (update.job for update in step.plan.updates):
        scheduled = updates.scheduled_step(run, job)
        each = [task.contribution(step.parameters, seed, FULL_EFFORT, scheduled) for seed in seeds(run, job)]
        found.append(sum(each[1:], each[0]) / np.float32(len(each)))
    return found


def _divisors_of_rounds(step: StepRecord) -> list[int]:
    """Rounds are averaged over the crews that a try's members can form, whichever of those then fail.

    Only in a shuffled ring can gaps make those crews fewer.
    """
    workload, attempt = step.view.run.rules.workload, step.view.state.training.current
    most = max(1, sum(map(len, attempt.crews)) // max(attempt.least, attempt.ring.need(0)))
    counts = range(len(attempt.crews) if attempt.ring.allowance else most, most + 1)
    return [min(workload.step_batches, crews * workload.job_batches) for crews in counts]


class Audit:
    """Computes every step of a run again."""

    def __init__(self, history: History) -> None:
        names = "signs-its-gradient", "slice-audit", "one-weight", "shift", "radius", "contributors"
        self.verdicts = {name: Verdict(name) for name in names}
        self._attackers, self._radii = history.attackers, None
        self._bans = {event["peer"]: event["height"] for _, event in history.of("banned")}
        self._logged = {event["step"]: event["radius"] for _, event in history.of(*HOLDING)}

    def add(self, step: StepRecord) -> None:
        true = _true_updates(step)
        self._check_bytes(step, true)
        self._check_sum(step, true)
        self._check_radii(step)
        self._check_signers(step)

    def _check_bytes(self, step: StepRecord, true: list[np.ndarray]) -> None:
        """Each certified root, an attacker's too, is that of the true update, and each slice follows."""
        run, run_id, plan, packed = step.view.run, step.view.domain.run_id, step.plan, []
        for update, values in zip(plan.updates, true, strict=True):
            packed.append(updates.packed(run, values, update.job.name(run_id), plan.columns))
            self.verdicts["signs-its-gradient"].expect(
                packed[-1].root == update.root, f"step {step.step} has a wrong update: {update.job}"
            )
        for column, name in enumerate(plan.slice_names(run_id)):
            inputs = [each.inputs[column] for each in packed]
            made = updates.slice_of(run, step.piece_radii, plan, name, column, inputs)
            self.verdicts["slice-audit"].expect(
                bytes(made.data) == bytes(step.slices[column].packed),
                f"step {step.step}, slice {column} is not what the true inputs give",
            )

    def _check_sum(self, step: StepRecord, true: list[np.ndarray]) -> None:
        """This sum is in plain arithmetic, with every batch at one weight however many the step has."""
        sizes, shift = [len(update.job.batches) for update in step.plan.updates], self.verdicts["shift"]
        divisor = step.view.run.rules.workload.step_batches
        if step.view.run.task.has_rounds:
            divisor = step.plan.divisor
            shift.expect(divisor in _divisors_of_rounds(step), f"step {step.step} has a wrong divisor")
        total = np.float32(np.dot(sizes, true) / divisor)
        is_logged = isclose(hypot(*step.radii), self._logged[step.step])
        shift.expect(is_logged, f"step {step.step} logged another radius")
        for column, radius in enumerate(step.radii):
            where = f"step {step.step}, slice {column}"
            used, due = (step.codec.take(column, each).astype(np.float64) for each in (step.aggregate, total))
            length = np.linalg.norm(used) / radius
            if length < 0.49:
                weight = used @ due / (due @ due)
                self.verdicts["one-weight"].expect(
                    abs(weight - 1) < WEIGHT_ERROR, f"{where} has {weight:.2f} times its batches' weight"
                )
            distance = np.linalg.norm(used - due * min(1, radius / 2 / np.linalg.norm(due))) / radius
            shift.expect(
                length <= ROUNDING / 2 and distance <= ROUNDING,
                f"{where} is {length:.2f} radii long, and {distance:.2f} from the honest result",
            )

    def _check_radii(self, step: StepRecord) -> None:
        before, radii = self._radii, step.piece_radii.present
        self._radii, shares = radii, radii / step.piece_radii.first
        change = 1 if before is None else np.maximum(radii / before, before / radii).max()
        is_within = shares.min() >= RADIUS_FLOOR / ROUNDING and shares.max() <= RADIUS_CAP * ROUNDING
        self.verdicts["radius"].expect(
            change <= RADIUS_FACTOR * ROUNDING and is_within,
            f"a radius changed {change:.2f} times at step {step.step}, or left its bounds",
        )

    def _check_signers(self, step: StepRecord) -> None:
        """An honest peer has signed each update and each slice, and no banned one has."""
        banned = {peer for peer, height in self._bans.items() if height < step.view.opened}
        groups = [update.signers for update in step.updates]
        for signers in map(set, groups + [part.result.signed.signers for part in step.slices]):
            self.verdicts["contributors"].expect(
                signers - self._attackers and not signers & banned,
                f"step {step.step} has a result that was signed by {sorted(signers)}",
            )


def audit(swarm: Swarm, history: History) -> list[Verdict]:
    found = Audit(history)
    # The verdict `verify` reports a ledger that breaks the rules.
    with open_records(swarm.directory) as records, suppress(Invalid):
        for step in records.steps():
            found.add(step)
    return list(found.verdicts.values())


def moves(swarm: Swarm, history: History, rate: float) -> Verdict:
    """With plain SGD at this rate, the parameters that the task is handed show what each step has applied."""
    verdict, hashes = Verdict("moves"), Notes(swarm, history).hashes
    radii = {event["step"]: event["radius"] for _, event in history.of(*HOLDING)}
    for step in range(1, history.last_step):
        before, after = (np.fromfile(swarm.states / hashes[at], np.float32) for at in (step - 1, step))
        length = np.linalg.norm(after.astype(np.float64) - before) / rate / radii[step]
        verdict.expect(length <= ROUNDING / 2, f"step {step} moved the model by {length:.2f} radii")
    return verdict
