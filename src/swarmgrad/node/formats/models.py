"""The models in a folder of format 4, 5 or 6, replayed from its checkpoints and aggregates."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from math import ceil, inf
from typing import Any, NamedTuple

import numpy as np

from swarmgrad.node.formats.records import Calibration, Manifest, decode, require
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.codec import Codec, Floats
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.specs import OptimizerSpec

STRIPE_FLOATS = 1 << 20
STRIPE_SPREAD = 4
"""A checkpoint's stripes were taken within this fraction of the steps since the one before."""
Initializer = Callable[[dict[str, Any]], Floats]
"""Computes a run's initial parameters from the `task` of its run file. No reader can load a task itself."""


class Aggregate(NamedTuple):
    radii: Sequence[float]
    slices: Sequence[bytes]
    """Their digests."""


@dataclass
class Published:
    """What the run file and the certified blocks say of each step, by its number."""

    hashes: dict[int, bytes]
    manifests: dict[int, bytes]
    aggregates: dict[int, Aggregate] = field(default_factory=dict)

    def add(
        self, step: int, aggregate: Aggregate | None, state_hash: bytes | None, manifest: bytes | None
    ) -> None:
        """Takes one block. Its hash and its manifest are those of the model before the block."""
        before = step - 1 if aggregate else step
        if aggregate:
            self.aggregates[step] = aggregate
        if state_hash:
            agreed = self.hashes.setdefault(before, state_hash) == state_hash
            require(agreed, f"the ledger publishes a second hash for step {before}")
        if manifest:
            self.manifests[before] = manifest


@dataclass(frozen=True, kw_only=True)
class Models:
    """Every model that it returns has its published hash.

    Only the last step before the end of the blocks has no hash yet. It is one certified aggregate away from
    a step that has.
    """

    store: Store
    published: Published
    start: int
    """The number of steps that were taken before the ledger's first block."""
    sizes: Calibration
    checkpoint_interval: int
    optimizer_of: Callable[[int], OptimizerSpec]
    """Gives the settings with which a step was taken."""
    codec_for: Callable[[int], Codec]
    """It is given the number of slices."""
    initial: Callable[[], Floats] | None
    """Computes the initial parameters with the run's task. It is called only if they are not stored."""

    def checkpoint_steps(self) -> list[int]:
        """Ascending, and beginning with the run's start. Some of them may be damaged or incomplete."""
        stored = (step for step, _ in self.store.packs("checkpoint") if step in self.published.manifests)
        return sorted({self.start, *stored})

    def latest(self, up_to: float = inf) -> Model | None:
        """The last model up to that step which the stored files reach."""
        steps = (step for step in reversed(self.checkpoint_steps()) if step <= up_to)
        model = next(filter(None, map(self.checkpoint, steps)), None)
        while model and model.step < up_to and self.advance(model):
            pass
        return model

    def models_from(self, step: int) -> Iterator[Model]:
        """One model, at this step and then at each later one, as far as the stored files reach."""
        if (model := self.latest(step)) and model.step == step:
            yield model
            while self.advance(model):
                yield model

    def advance(self, model: Model) -> bool:
        """Applies the next step, if its block and its aggregate are stored."""
        if (state_hash := self._apply(model)) is None:
            return False
        right = self.published.hashes.get(model.step, state_hash) == state_hash
        require(right, f"step {model.step} does not have its published state hash")
        return True

    def checkpoint(self, step: int) -> Model | None:
        """None if it is not whole. In format 4 a large one under Muon also fails to have its hash."""
        manifest = self.store.read(self.published.manifests[step])
        if manifest:
            model = self._assemble(step, iter(decode(bytes(manifest.data), Manifest).pieces))
        else:
            model = None if step else self._computed_start()
        return model if model and model.state_hash() == self.published.hashes[step] else None

    def first_stripe_step(self, checkpoint: int) -> int:
        """Loading a checkpoint takes the aggregates of all its steps after this one."""
        return checkpoint + 1 - len(self._stripes(checkpoint))

    def _new_model(self, step: int, parameters: Floats) -> Model:
        return Model(self.optimizer_of(step + 1), self.sizes.trainable, parameters, step)

    def _computed_start(self) -> Model | None:
        parameters = np.array(self.initial() if self.initial else (), np.float32)
        return self._new_model(0, parameters) if len(parameters) == self.sizes.floats else None

    def _apply(self, model: Model) -> bytes | None:
        if (aggregate := self.published.aggregates.get(model.step + 1)) is None:
            return None
        slices = [blob.data for blob in map(self.store.read, aggregate.slices) if blob]
        if len(slices) < len(aggregate.slices):
            return None
        model.spec = self.optimizer_of(model.step + 1)
        return model.apply(self.codec_for(len(slices)), slices, aggregate.radii)

    def _stripes(self, checkpoint: int) -> list[range]:
        """For each step in which a part of the checkpoint was taken, where that part's stripes begin."""
        starts = range(0, self.sizes.floats, STRIPE_FLOATS)
        if checkpoint == self.start or self.optimizer_of(checkpoint).name == "muon":
            return [starts]
        each = ceil(len(starts) / ceil(self.checkpoint_interval / STRIPE_SPREAD))
        return [starts[first : first + each] for first in range(0, len(starts), each)]

    def _assemble(self, step: int, pieces: Iterator[bytes]) -> Model | None:
        """The optimizer never mixes stripes, so the earlier ones are brought forward with the aggregates."""
        model = self._new_model(self.first_stripe_step(step), np.zeros(self.sizes.floats, np.float32))
        for turn, starts in enumerate(self._stripes(step)):
            if turn and self._apply(model) is None:
                return None
            for start in starts:
                # Step 0 stores only its parameters, and buffers have no optimizer state.
                for array in model.arrays if step and start < model.trainable else [model.parameters]:
                    if (piece := self.store.read(next(pieces))) is None:
                        return None
                    array[start : start + STRIPE_FLOATS].view(np.uint8).data[:] = piece.data
        return model
