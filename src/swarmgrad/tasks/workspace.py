"""Where a round keeps its arrays and computes its gradients."""

from collections.abc import Callable

import numpy as np

from swarmgrad.numeric.codec import Floats
from swarmgrad.numeric.muon import Arithmetic, Array


class Workspace(Arithmetic):
    """For one round. This one is NumPy's, and suits any task. A task with a device has its own."""

    def __init__(self, gradient: Callable[[Array, bytes, float], Array]) -> None:
        self.gradient = gradient
        """As `Task.gradient`, at a point that `load` made. Its parts must be fetched before use."""

    def load(self, vector: Floats) -> Array:
        """A copy on the device."""
        return np.array(vector)

    def unload(self, array: Array) -> Floats:
        """The values on the host. They may share the array's memory."""
        return np.asarray(array)

    def stow(self, array: Array) -> Array:
        """Put something away until the next step: on the host, if the device is short of memory."""
        return array

    def fetch(self, array: Array) -> Array:
        return array
