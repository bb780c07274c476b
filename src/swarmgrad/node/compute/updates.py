"""The arithmetic of a try's jobs. A peer, and anybody who repeats its work later, calls these functions."""

import math
from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from swarmgrad.crypto.hashing import Blob
from swarmgrad.numeric import tensors
from swarmgrad.numeric.aggregation import rule_named
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.inputs import PackedUpdate, pack_update
from swarmgrad.numeric.radii import Radii
from swarmgrad.numeric.slices import compute_slice
from swarmgrad.protocol.rules.order import seeds
from swarmgrad.protocol.types.jobs import Plan, UpdateJob
from swarmgrad.protocol.types.run import FULL_EFFORT, Run
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.rounds.rounds import retune

FINEST_GRAIN, COARSEST_GRAIN = 2.0**-42, 2.0**-32
SHARE_OF_EPSILON, SHARE_OF_TYPICAL = 2.0**-5, 2.0**-10
"""A grain is too small for the optimizer to notice, and small beside the values of the first gradients."""
SHARE_OF_LARGEST = 2.0**-40

_codec = lru_cache(maxsize=8)(Codec)


def codec_of(run: Run, columns: int) -> Codec:
    """With the run's robust rule."""
    rule = rule_named(run.rules.aggregation, run.rules.aggregation_digest)
    return _codec(run.calibration.floats, columns, run.precision, rule)


def tensors_of(run: Run) -> tensors.Tensors:
    return tensors.Tensors.of(run.task.tensors, skips_idle=run.task.skips_idle is True)


def compute_update(
    run: Run, task: Task, parameters: Vector, job: UpdateJob, name: bytes, columns: int = 1
) -> PackedUpdate:
    """`task` must have the data of the job's step. The root is the same for any number of columns."""
    task = retune(task, run.at(job.step + 1).task)
    update = task.mean(parameters, seeds(run, job), FULL_EFFORT, scheduled_step(run, job))
    return packed(run, update, name, columns)


def scheduled_step(run: Run, job: UpdateJob) -> int:
    """The step whose rates a local round takes, counting from 1."""
    return job.step + 1 - job.lag // run.at(job.step + 1).rules.workload.step_batches


def packed(run: Run, update: Vector, name: bytes, columns: int) -> PackedUpdate:
    idle = tensors.unreached(update, tensors_of(run).weights)
    return pack_update(codec_of(run, columns), name, tensors.with_marks(settled(run, update), idle))


def slice_of(run: Run, radii: Radii, plan: Plan, name: bytes, column: int, inputs: Sequence[Blob]) -> Blob:
    """`radii` are those of the model from which the plan's updates start."""
    batches = [len(update.job.batches) for update in plan.updates]
    return compute_slice(codec_of(run, plan.columns), radii, name, column, inputs, batches, plan.divisor)


def settled(run: Run, update: Vector) -> Vector:
    """Round an update in float64 to whole grains, so that unlike machines pack it to the same bytes.

    They differ by about 1e-16 of the terms that a value was made of, however small the value itself is. So a
    true zero, as for a bias before a norm, would be sent as noise. journal/one-check.md has the measurements.
    """
    if run.task.arithmetic != "float64":
        return update
    trained = update[: run.calibration.trainable]
    largest, typical = max(trained.max(), -trained.min()), run.calibration.radius / math.sqrt(len(update))
    wanted = min(COARSEST_GRAIN, SHARE_OF_EPSILON * run.optimizer.epsilon, SHARE_OF_TYPICAL * typical)
    _, exponent = math.frexp(max(wanted, FINEST_GRAIN, SHARE_OF_LARGEST * float(largest)))
    grains: Vector = np.rint(update / (grain := np.float32(2.0 ** (exponent - 1))))
    grains *= grain
    return grains
