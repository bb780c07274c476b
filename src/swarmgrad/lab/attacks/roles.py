"""Abuse of a duty: owning a tile, recomputing a slice, auditing, judging or leading."""

from typing import Any

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.gradients import Size, drift_direction
from swarmgrad.numeric.codec import Clipped
from swarmgrad.protocol import evidence
from swarmgrad.protocol.jobs import Clipping, ClipSlice, ClipTile, Job
from swarmgrad.protocol.view import View


def _invented_tile(view: View, column: int, scale: float) -> Clipped:
    codec = view.codec()
    push = codec.encode(drift_direction(view.run) * (scale * view.state.radius), b"invented")[column]
    return codec.tile(column, [push], scale * view.radius, b"invented")


def _swap(result: Clipping, invented: Clipped) -> Clipping:
    outcome = evidence.outcome_of(invented)
    return Clipping(Blob(outcome.digest, invented.data), outcome, result.parts)


class BadTile(Attack):
    """Signs a tile that does not follow from its inputs."""

    scale: Size = 1.0
    """The false tile's length, in radii."""

    def result(self, job: Job[Any], result: Any) -> Any:
        if isinstance(job, ClipTile):
            return _swap(result, _invented_tile(job.view, job.column, self.scale))
        return result


class BadSlice(Attack):
    """Claims, and serves along its row, a slice that does not follow from the planned tiles."""

    def result(self, job: Job[Any], result: Any) -> Any:
        if not isinstance(job, ClipSlice):
            return result
        view, column = job.view, job.recipe.column
        tile = _invented_tile(view, column, 1).data
        return _swap(result, view.codec().slice(column, [tile], [1], view.radius, b"invented"))
