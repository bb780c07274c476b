"""The whole model state as verified pieces, so that it can be fetched from many peers at once."""

from collections.abc import Callable, Mapping, Sequence
from itertools import chain, islice

import msgspec
import numpy as np

from swarmgrad.crypto.hashing import Blob
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.numeric.model import state_arrays
from swarmgrad.numeric.radii import Radii
from swarmgrad.numeric.tensors import Skips
from swarmgrad.protocol.sync import stripes
from swarmgrad.protocol.types.records import Digest, Record, parse
from swarmgrad.protocol.types.run import Run
from swarmgrad.tasks.base import Vector

FORMAT = 2


class Manifest(Record, frozen=True):
    format: int
    step: int
    pieces: tuple[Digest, ...]
    """Stripe by stripe, the arrays of the model's state. Step 0 has only parameters."""
    radii: bytes = b""
    """As they were when the first stripe was taken. Those of a run's start follow from its run file."""
    skips: tuple[tuple[int, int], ...] = ()
    """The items of `Model.skips`, likewise."""

    def blob(self) -> Blob:
        """The ledger publishes its digest. Without skips it has the bytes that release 0.5.0 gave it."""
        fields = msgspec.structs.astuple(self)
        return Blob.of(msgspec.msgpack.encode(fields if self.skips else fields[:-1]))


_MANIFEST = msgspec.msgpack.Decoder(Manifest)


def first_radii(run: Run) -> Radii:
    floats = run.calibration.floats
    if inherited := run.origin and run.origin.radii:
        return Radii.from_bytes(floats, inherited)
    return Radii.initial(floats, run.calibration.radius)


def _pieces(arrays: Sequence[Vector], stripe: slice) -> list[memoryview]:
    return [array[stripe].view(np.uint8).data for array in arrays if len(array) > stripe.start]


def initial(
    parameters: Vector, step: int = 0, moments: Sequence[Vector] = (), skips: Mapping[int, int] = {}
) -> list[Blob]:
    """The manifest of a run's start, and then its pieces, which are views of the arrays."""
    arrays = [parameters, *moments] if step else [parameters]
    pieces = [Blob.of(piece) for stripe in stripes.cut(len(parameters)) for piece in _pieces(arrays, stripe)]
    digests = tuple(piece.digest for piece in pieces)
    return [Manifest(FORMAT, step, digests, skips=tuple(sorted(skips.items()))).blob(), *pieces]


class Cutter:
    """Takes the checkpoints of one model, which it must be shown after every step since the last of them."""

    def __init__(self, run: Run) -> None:
        self._run, self._ranges = run, stripes.cut(run.calibration.floats)
        self._digests: list[bytes] = []
        self._radii, self._skips = b"", Skips()

    def take(self, model: BoundedModel) -> dict[int, list[Blob]]:
        """The pieces of each stripe that is due. They are views, so the next step spoils them."""
        due = stripes.due(self._run, model.step)
        taken = {number: list(map(Blob.of, _pieces(model.arrays, self._ranges[number]))) for number in due}
        if due:
            model.require_intact()  # Only now, so that it vouches for what was hashed.
        if 0 in due:
            self._digests, self._skips = [], model.skips
            self._radii = model.radii.to_bytes() if model.step > self._run.start else b""
        self._digests += [piece.digest for pieces in taken.values() for piece in pieces]
        return taken

    def manifest(self, step: int) -> Blob:
        skips = tuple(sorted(self._skips.items()))
        return Manifest(FORMAT, step, tuple(self._digests), self._radii, skips).blob()


class Checkpoint:
    """What a store holds of one published checkpoint."""

    def __init__(self, store: Store, run: Run, step: int, manifest: bytes) -> None:
        self._store, self._run, self.step, self.manifest = store, run, step, manifest
        self._ranges = stripes.cut(run.calibration.floats)
        self._stripes: list[list[bytes]] = []
        self.radii: Radii | None = None if step > run.start else first_radii(run)
        """Those after `stripes.first_step`, unless the manifest is missing."""
        self._skips = Skips()
        if blob := store.read(manifest):
            content = parse(_MANIFEST, bytes(blob.data))
            self.radii = self.radii or Radii.from_bytes(run.calibration.floats, content.radii)
            digests, self._skips = iter(content.pieces), dict(content.skips)
            for stripe in self._ranges:
                count = (
                    state_arrays(run.optimizer) if step and stripe.start < run.calibration.trainable else 1
                )
                self._stripes.append(list(islice(digests, count)))

    @property
    def digests(self) -> list[bytes]:
        """Its manifest's, and then its pieces' in an order that completes one stripe after another."""
        return list(dict.fromkeys([self.manifest, *chain.from_iterable(self._stripes)]))

    def missing(self) -> list[bytes]:
        if not self._stripes:
            return [self.manifest]
        return [digest for digest in self.digests[1:] if not self._store.has(digest)]

    def held(self) -> set[int]:
        return {number for number, stripe in enumerate(self._stripes) if all(map(self._store.has, stripe))}

    def assemble(self, advance: Callable[[BoundedModel], bool]) -> tuple[BoundedModel, set[int]]:
        """A model, and the stripes in which it is right. `advance` applies its next step, if it can."""
        run, right, zeros = self._run, set[int](), self._store.mapper.zeros
        first, parameters = stripes.first_step(run, self.step), zeros(run.calibration.floats, np.float32)
        radii = self.radii or first_radii(run)
        model = BoundedModel(run.optimizer, run.calibration.trainable, parameters, radii, first, zeros)
        model.skips = self._skips
        for step in range(first, self.step + 1):
            # The radii follow every step, so no later stripe is of use once one step is missing.
            if step > first and not (self.radii and advance(model)):
                model.step = self.step
                return model, set()
            right.update(number for number in stripes.due(run, step) if self._fill(model, number))
        return model, right

    def load(self, advance: Callable[[BoundedModel], bool]) -> BoundedModel | None:
        if self.missing():
            return None
        model, right = self.assemble(advance)
        return model if len(right) == len(self._ranges) else None

    def _fill(self, model: BoundedModel, number: int) -> bool:
        if not self._stripes:
            return False
        places = _pieces(model.arrays, self._ranges[number])
        for digest, place in zip(self._stripes[number], places, strict=False):
            if (piece := self._store.read(digest)) is None:
                return False
            place[:] = piece.data
        return True
