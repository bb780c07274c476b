"""How far hostile peers moved each slice, measured from outside."""

from collections.abc import Collection
from dataclasses import dataclass

import numpy as np

from swarmgrad.lab.records import StepRecord, UpdateRecord
from swarmgrad.tasks.base import Vector


@dataclass(frozen=True)
class Shift:
    step: int
    column: int
    radius: float
    distance: float
    """Between the committed slice and the one that honest peers would have made."""
    spread: float
    """The median distance of the true inputs from their mean."""
    hostile_inputs: int
    """Those that only hostile peers have signed."""


def _vouched(record: StepRecord, hostile: Collection[int]) -> list[UpdateRecord]:
    return [update for update in record.updates if not set(update.signers).issubset(hostile)]


def honest_aggregate(record: StepRecord, hostile: Collection[int]) -> Vector:
    """The step computed again, without any update that only hostile peers have signed."""
    if not (kept := _vouched(record, hostile)):
        return np.zeros_like(record.aggregate)
    return record.codec.aggregate([part.repeat(kept) for part in record.slices], record.radii)


def shifts(record: StepRecord, hostile: Collection[int]) -> list[Shift]:
    moved = record.aggregate - honest_aggregate(record, hostile)
    captured, found = len(record.updates) - len(_vouched(record, hostile)), []
    for part in record.slices:
        true = np.stack([given.values for given in part.inputs])
        spread = float(np.median(np.linalg.norm(true - true.mean(axis=0), axis=1)))
        distance = float(np.linalg.norm(record.codec.take(part.column, moved)))
        found.append(Shift(record.step, part.column, record.radii[part.column], distance, spread, captured))
    return found
