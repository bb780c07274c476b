"""The versions of the parameters that a peer holds in memory: the model's, and at most two others."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np

from swarmgrad.crypto.hashing import Blob
from swarmgrad.node.compute.history import History
from swarmgrad.numeric.codec import Codec, Floats
from swarmgrad.numeric.model import Hasher, Model, Preview, checksum_of
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.types.blocks import Work

PINNED_STEPS = 5


class Version(NamedTuple):
    step: int
    state_hash: bytes
    parameters: Floats
    checksum: int

    @classmethod
    def of(cls, model: Model) -> "Version":
        hasher = Hasher.of(model.parameters)
        return cls(model.step, hasher.state_hash, model.parameters, hasher.checksum)

    def is_intact(self) -> bool:
        """Whether memory still holds the parameters that were hashed."""
        return checksum_of(self.parameters) == self.checksum


class Versions:
    """One spare buffer holds the next step's parameters once they are previewed, and until then the last's.

    A trial may pin one more. Anything older is replayed from the disk. A peer that is so short of memory
    that it maps its model from files has no spare, and previews nothing.
    """

    def __init__(self, model: Model, history: History, precision: Precision) -> None:
        self.model, self._history, self._precision = model, history, precision
        self.current = Version.of(model)
        self._mapper = history.mapper
        self._spare: Version | None = None if self._mapper.limit else self._copy_of(self.current)
        self._pinned: Version | None = None
        self._preview: tuple[tuple[bytes, ...], tuple[float, ...], Preview] | None = None
        self._lent: Version | None = None

    @contextmanager
    def lending(self) -> Iterator[None]:
        """No step that is applied meanwhile writes to the versions that are held now. A preview would."""
        self._lent = self.current
        try:
            yield
        finally:
            self._lent = None

    def _copy_of(self, version: Version) -> Version:
        parameters = self._mapper.zeros(len(version.parameters), np.float32)
        parameters[:] = version.parameters
        return version._replace(parameters=parameters)

    def held(self, step: int) -> Version | None:
        """Only parameters that the ledger has committed, and never those of a preview."""
        versions = (self.current, self._spare, self._pinned) if step <= self.model.step else ()
        return next((version for version in versions if version and version.step == step), None)

    def pin(self, step: int) -> None:
        if version := self.held(step):
            self._pinned = version

    def recall(self, step: int) -> Version | None:
        """The parameters after a step, if this peer holds them or can replay them."""
        if step <= self.model.step and not self.held(step):
            # A replay needs a whole model's memory, so everything else makes way.
            self.model.settle()
            self._pinned = self._spare = self._preview = None
            if past := self._history.model_at(step):
                self._pinned = Version.of(past)
        return self.held(step)

    def preview(self, work: Work, slices: Sequence[Blob]) -> None:
        if self._mapper.limit or self._previewed(work):
            return
        model, spare = self.model, self._spare
        self._spare = self._preview = None
        out = spare.parameters if spare and spare is not self._pinned else np.empty_like(model.parameters)
        codec = Codec(len(out), len(slices), self._precision)
        self._history.tune(model)
        preview = model.preview(codec, [blob.data for blob in slices], work.radii, out)
        self._spare = Version(model.step + 1, preview.state_hash, out, preview.checksum)
        self._preview = work.digests, work.radii, preview

    def apply(self, work: Work, slices: Sequence[Blob | None]) -> bool:
        """False if a slice is neither given nor intact on disk."""
        model, last = self.model, self.current
        if preview := self._previewed(work):
            model.adopt(preview)
            state_hash, self._spare = preview.state_hash, last
        else:
            if self._lent is last:
                model.settle()
                self._spare = self._preview = None  # The copy takes its room.
                self.current, self._lent = self._copy_of(last), None
                model.parameters = self.current.parameters
            elif self._pinned is last:
                self._pinned = self._copy_of(last)
            if (applied := self._history.advance(model, work, slices)) is None:
                return False
            state_hash = applied
            if self._preview:
                self._spare = None
        self.current, self._preview = Version(model.step, state_hash, model.parameters, model.checksum), None
        if self._pinned and self._pinned.step < model.step - PINNED_STEPS:
            self._pinned = None
        return True

    def _previewed(self, work: Work) -> Preview | None:
        return self._preview[2] if self._preview and self._preview[:2] == (work.digests, work.radii) else None
