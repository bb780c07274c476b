"""When each part of a checkpoint is taken.

A stripe is one range of the parameters, with the same range of the optimizer's moments. AdamW and SGD
never mix ranges, so a stripe from any step can be brought forward with the aggregates alone. A large
checkpoint is therefore taken a few stripes a step, in the steps that lead up to it, and no step waits for all
of it.
"""

from math import ceil

from swarmgrad.protocol.core_jobs import CHUNK_BYTES
from swarmgrad.protocol.types.run import Run

SPREAD = 4
"""A checkpoint is taken within this fraction of its interval, since loading it replays those steps."""
DELAY_STEPS = 8


def cut(floats: int) -> list[slice]:
    """Each stripe's range."""
    width = CHUNK_BYTES // 4
    return [slice(start, start + width) for start in range(0, floats, width)]


def _aggregate_bytes(run: Run) -> int:
    return ceil(run.calibration.floats * run.precision.slice_bits / 8)


def pieces_at_once(run: Run) -> int:
    """How many to ask for together. Aggregates queue behind them, and must not fall far behind."""
    piece_bytes = min(CHUNK_BYTES, 4 * run.calibration.floats)
    return max(2, min(8, DELAY_STEPS * _aggregate_bytes(run) // piece_bytes))


def aggregates_at_once(run: Run) -> int:
    """A piece's worth. A small model may take many steps while one request travels."""
    return max(4, min(64, CHUNK_BYTES // _aggregate_bytes(run)))


def _count(run: Run) -> int:
    return ceil(4 * run.calibration.floats / CHUNK_BYTES)


def are_independent(run: Run) -> bool:
    """Muon moves a whole matrix at once, so its stripes are of use only together, and from one step."""
    return run.optimizer.name != "muon"


def _per_step(run: Run) -> int:
    if not are_independent(run):
        return _count(run)
    return ceil(_count(run) / ceil(run.rules.checkpoint_steps / SPREAD))


def first_step(run: Run, checkpoint: int) -> int:
    """The step of a checkpoint's oldest stripes. Loading it takes the aggregates of all later steps."""
    return max(run.start, checkpoint + 1 - ceil(_count(run) / _per_step(run)))


def next_checkpoint(run: Run, step: int) -> int:
    """The first at or after a step."""
    return step + (run.start - step) % run.rules.checkpoint_steps


def due(run: Run, step: int) -> range:
    """The stripes that are taken once this step is applied. The run's start has them all."""
    if step == run.start:
        return range(_count(run))
    start = (step - first_step(run, next_checkpoint(run, step))) * _per_step(run)
    return range(start, min(start + _per_step(run), _count(run))) if start >= 0 else range(0)
