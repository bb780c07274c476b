"""Where a round keeps its arrays and computes its gradients."""

from collections.abc import Callable, Sequence

import numpy as np

from swarmgrad.numeric.codec import Floats
from swarmgrad.numeric.muon import Arithmetic, Array


class Workspace(Arithmetic):
    """For one round. This one is NumPy's, and suits any task. A task with a device has its own."""

    def __init__(self, gradient: Callable[[Array, bytes, float], Array]) -> None:
        self._compute = gradient

    def gradient(self, point: Array, seed: bytes, share: float) -> Array:
        """As `Task.gradient`, at a point that `load` made. It is to be read with `part`."""
        return self._compute(point, seed, share)

    def part(self, gradient: Array, span: slice) -> Array:
        """One tensor's stretch of a gradient, on the device."""
        return gradient[..., span]

    def load(self, vector: Floats) -> Array:
        """A copy on the device."""
        return np.array(vector)

    def unload(self, array: Array) -> Floats:
        """The values on the host. They may share the array's memory."""
        return np.asarray(array)

    def evaluate(
        self, formula: Callable[..., Sequence[Array]], *arrays: Array, into: Sequence[Array] = ()
    ) -> Sequence[Array]:
        """The results of an elementwise formula, in one pass if possible. The first are written `into` these.

        The first array has the shape of the results.
        """
        results = formula(*arrays)
        for out, result in zip(into, results, strict=False):
            out[...] = result
        return [*into, *results[len(into) :]]

    def stow(self, array: Array, earlier: Array | None, *, short: bool = False) -> Array:
        """Put something away in place of `earlier`: on the host, if the device has no room.

        If it may be `short`, a kind of workspace keeps it in 16 bits either on all machines or on none.
        """
        return array

    def fetch(self, array: Array) -> Array:
        """Something that was put away, on the device and for `evaluate`."""
        return array
