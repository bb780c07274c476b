"""The parameters that a peer holds in memory: the model's, and those of the step before for a trial."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np

from swarmgrad.crypto.hashing import Blob
from swarmgrad.node.compute.history import History
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.numeric.codec import Floats
from swarmgrad.numeric.model import Hasher, checksum_of
from swarmgrad.numeric.radii import Radii
from swarmgrad.protocol.types.blocks import StepRecord


class Version(NamedTuple):
    step: int
    state_hash: bytes
    parameters: Floats
    checksum: int
    radii: Radii

    def is_intact(self) -> bool:
        """Whether memory still holds the parameters that were hashed."""
        return checksum_of(self.parameters) == self.checksum


class Versions:
    """Each step is written over the parameters of two steps before, so keeping the last takes no copy."""

    def __init__(self, model: BoundedModel, history: History) -> None:
        self.model, self._history, self._mapper = model, history, history.mapper
        hasher = Hasher.of(model.parameters)
        self.current = Version(model.step, hasher.state_hash, model.parameters, hasher.checksum, model.radii)
        self._previous: Version | None = None
        self._is_lent = False

    @contextmanager
    def lending(self) -> Iterator[None]:
        """No step that is applied meanwhile writes to the versions that are held now."""
        self._is_lent = True
        try:
            yield
        finally:
            self._is_lent = False

    def held(self, step: int) -> Version | None:
        return next((each for each in (self.current, self._previous) if each and each.step == step), None)

    def apply(self, work: StepRecord, held: Sequence[Blob | None]) -> bool:
        """False if a slice is neither `held` nor intact on disk."""
        model, last = self.model, self.current
        if (slices := self._history.slices_of(work, held)) is None:
            return False
        prepared = model.prepare_step(self._history.tune(model, work), slices, self._free_buffer())
        model.finish_step(prepared)
        state_hash, self._previous = prepared.preview.state_hash, last
        self.current = Version(model.step, state_hash, model.parameters, model.checksum, model.radii)
        return True

    def _free_buffer(self) -> Floats:
        previous, self._previous = self._previous, None
        if previous and not self._is_lent:
            return previous.parameters
        return self._mapper.zeros(len(self.model.parameters), np.float32)
