"""The parameters that a peer holds in memory: the model's, and those of the step before or after."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple, TypeVar

import numpy as np

from swarmgrad.crypto.hashing import Blob
from swarmgrad.node.compute.history import History
from swarmgrad.numeric.bounded import BoundedModel, NextStep
from swarmgrad.numeric.codec import Floats
from swarmgrad.numeric.model import Hasher, checksum_of
from swarmgrad.numeric.radii import Radii
from swarmgrad.protocol.containment import Damaged
from swarmgrad.protocol.types.blocks import StepRecord
from swarmgrad.protocol.types.run import Run

MOST_LOADS = 4
Lack = TypeVar("Lack")
"""What a load gives if the store lacks something."""


class Version(NamedTuple):
    step: int
    state_hash: bytes
    parameters: Floats
    checksum: int
    radii: Radii

    def is_intact(self) -> bool:
        """Whether memory still holds the parameters that were hashed."""
        return checksum_of(self.parameters) == self.checksum


class _Prepared(NamedTuple):
    work: StepRecord
    step: NextStep
    version: Version


class Versions:
    """Each step is written over the parameters of two steps before, so keeping the last takes no copy."""

    def __init__(self, model: BoundedModel, history: History) -> None:
        self.model, self._history, self._mapper = model, history, history.mapper
        hasher = Hasher.of(model.parameters)
        model.guard(hasher.checksum)
        self.current = Version(model.step, hasher.state_hash, model.parameters, hasher.checksum, model.radii)
        self._previous: Version | None = None
        self._next: _Prepared | None = None
        """It takes the place of the previous version, whose trials are over by then."""
        self._is_lent = False

    @property
    def fingerprint(self) -> object:
        """Of the model's whole state."""
        return self.current.state_hash, self.model.sums, self.model.radii.digest, self.model.skips

    @contextmanager
    def lending(self) -> Iterator[None]:
        """No step that is applied meanwhile writes to the versions that are held now."""
        self._is_lent = True
        try:
            yield
        finally:
            self._is_lent = False

    def held(self, step: int) -> Version | None:
        versions = self.current, self._previous, self._next.version if self._next else None
        return next((each for each in versions if each and each.step == step), None)

    def prepare(self, work: StepRecord, held: Sequence[Blob | None]) -> _Prepared | None:
        """Compute the next version and leave the model as it is. None if a slice is not `held` or on disk."""
        if (slices := self._history.slices_of(work, held)) is None:
            return None
        step = self.model.prepare_step(self._history.tune(self.model, work), slices, self._free_buffer())
        made = step.preview
        version = Version(work.number, made.state_hash, made.parameters, made.checksum, step.radii)
        self._next = _Prepared(work, step, version)
        return self._next

    def apply(self, work: StepRecord, held: Sequence[Blob | None]) -> bool:
        """False if a slice is neither `held` nor intact on disk."""
        # A failed try may have prepared the same slices, before an amendment changed the rates.
        rates = self.model.spec
        self._history.tune(self.model, work)
        # A task that waits in the middle of a call may have written to the parameters that it was given.
        is_ready = self._next and self._next.work == work and self.model.spec == rates and not self._is_lent
        if (prepared := self._next if is_ready else self.prepare(work, held)) is None:
            return False
        self.model.finish_step(prepared.step)
        self._previous, self.current, self._next = self.current, prepared.version, None
        return True

    def _free_buffer(self) -> Floats:
        spare = self._next.version if self._next else self._previous
        self._previous = self._next = None
        if spare and not self._is_lent:
            return spare.parameters
        return self._mapper.zeros(len(self.model.parameters), np.float32)


def loaded_steadily(load: Callable[[], BoundedModel | Lack], history: History, run: Run) -> Versions | Lack:
    """No checksum guards a model while it is loaded, so two loads in a row must agree."""
    earlier: object = None
    for _ in range(MOST_LOADS):
        if not isinstance(model := load(), BoundedModel):
            return model
        versions = Versions(model, history)
        if _is_untrained(versions, run) if model.step == 0 else versions.fingerprint == earlier:
            return versions
        earlier = versions.fingerprint
        del model, versions  # Their room is needed.
    raise Damaged("the model keeps changing while this peer loads it: check the machine")


def _is_untrained(versions: Versions, run: Run) -> bool:
    """A second build of the first parameters could take long, and the run file has their hash."""
    parameters, moments, *averages = versions.model.arrays
    # A stored start has no average. The first step makes it the parameters.
    are_starts = (not x.any() or np.array_equal(x, parameters[: len(x)]) for x in averages)
    are_fresh = not moments.any() and all(are_starts)
    return are_fresh and versions.current.state_hash == run.calibration.initial_digest
