"""How far hostile peers moved each slice, measured from outside."""

from collections.abc import Collection
from dataclasses import dataclass

import numpy as np

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.lab.records import SliceRecord, StepRecord
from swarmgrad.tasks.base import Vector


@dataclass(frozen=True)
class Shift:
    step: int
    column: int
    radius: float
    distance: float
    """Between the committed slice and the one that its honest inputs alone would have made."""
    spread: float
    """The median distance of the honest inputs from their mean."""
    hostile_inputs: int


def honest_aggregate(record: StepRecord, hostile: Collection[int]) -> Vector:
    """The same rule, radius and rounding seeds, without the hostile peers' inputs and false tiles."""
    slices = [_honest_slice(record, part, hostile) for part in record.slices]
    return record.codec.aggregate(slices, record.radii)


def _honest_slice(record: StepRecord, part: SliceRecord, hostile: Collection[int]) -> Buffer:
    tiles = [] if part.tiles else [given.packed for given in part.inputs if given.peer not in hostile]
    weights = [1] * len(tiles)
    for tile in part.tiles:
        if inputs := [given for given in tile.inputs if given.peer not in hostile]:
            tiles.append(tile.clip(inputs).data)
            weights.append(len(inputs))
    # The divisor shrinks with the inputs, or leaving some out would count as a shift.
    divisor = record.view.divisor(len(part.inputs)) * (sum(weights) / len(part.inputs))
    return record.codec.slice(
        part.column,
        tiles,
        weights,
        record.view.reaches[part.column],
        part.result.recipe,
        part.carry,
        divisor=divisor,
        parts="tile" if part.tiles else "input",
    ).data


def shifts(record: StepRecord, hostile: Collection[int]) -> list[Shift]:
    moved = record.aggregate - honest_aggregate(record, hostile)
    found = []
    for part in record.slices:
        honest = np.stack([given.values for given in part.inputs if given.peer not in hostile])
        spread = float(np.median(np.linalg.norm(honest - honest.mean(axis=0), axis=1)))
        distance = float(np.linalg.norm(record.codec.take(part.column, moved)))
        lies = len(part.inputs) - len(honest)
        found.append(Shift(record.step, part.column, record.radii[part.column], distance, spread, lies))
    return found
