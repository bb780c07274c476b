"""The state that all peers share, and the optimizer that advances it to the same bytes everywhere."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.numeric import _kernels, muon, tensors
from swarmgrad.numeric.braking import STRIPE_FLOATS, braking_gains, no_gains, unbraked
from swarmgrad.numeric.codec import Aggregate, Codec, Floats, Lengths, Radii
from swarmgrad.numeric.rates import FULL_STEP, momentum, span_rates
from swarmgrad.numeric.rates import learning_rate as learning_rate
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.numeric.tensors import Skips, Stretch, Tensors
from swarmgrad.numeric.threads import blob_of, threads_for

PIECE_FLOATS = 1 << 16

_RULES = {"sgd": 0, "adamw": 1, "muon": 1, "adam": 2}
"""As native/kernels.h numbers them."""

Spans = tuple[tuple[int, float, float], ...]
Zeros = Callable[[int, type], NDArray[Any]]
"""Makes an array of zeros with this length and type."""


class Update(NamedTuple):
    """One step of the optimizer, as the kernels take it."""

    aggregate: Aggregate
    settings: tuple[int, bool, float, float, float, bytes, int, bytes]
    """The rule, whether SGD looks ahead, momentum, beta2, epsilon, gains, a stripe's size, signed buffers."""
    spans: tuple[tuple[int, float, float, int], ...]
    """Where each stretch of the trained floats stops, with its rate, its weight decay and its skips."""
    step: int
    trainable: int
    before: Floats
    moments: Floats
    after: Floats | None
    moves_moments: bool


class Preview(NamedTuple):
    update: Update
    parameters: Floats
    state_hash: bytes
    checksum: int
    idle: Sequence[Stretch]


class Rotten(Exception):
    """An array of a guarded model has changed by itself. The model is of no further use."""


@dataclass
class _Sums:
    """The checksums of a guarded model's other arrays."""

    moments: int
    average: int
    owed: int = 0
    """That of the parameters from which the owed step began."""


class Hasher:
    """Takes parameters piece by piece, so that their hash and their checksum come of one read of memory."""

    def __init__(self) -> None:
        self._hash, self._floats, self.checksum = blake3(), 0, 0

    @classmethod
    def of(cls, parameters: Floats) -> "Hasher":
        hasher = cls()
        if (threads := threads_for(parameters.nbytes)) > 1:
            hasher._hash = blake3(max_threads=threads)
            hasher.update(parameters.view(np.uint8).data)
            return hasher
        for start in range(0, len(parameters), PIECE_FLOATS):
            hasher.update(parameters[start : start + PIECE_FLOATS].view(np.uint8).data)
        return hasher

    def update(self, piece: memoryview) -> None:
        self.checksum = (self.checksum + _kernels.checksum(piece, self._floats)) % 2**64
        self._hash.update(piece)
        self._floats += len(piece) // 4

    @property
    def state_hash(self) -> bytes:
        return self._hash.digest()


def checksum_of(parameters: Floats) -> int:
    """It finds bad memory five times as fast as the hash, but anybody could forge it."""
    return _kernels.checksum(parameters.data, 0)


def _checksum_of_moments(moments: NDArray[Any]) -> int:
    """As native/update.h takes it."""
    whole = len(moments) - len(moments) % (4 // moments.itemsize)
    return (checksum_of(moments[:whole].view(np.float32)) + int(moments[whole:].sum())) % 2**64


def _require_sum(found: int, *parts: int) -> None:
    if (found - sum(parts)) % 2**64:
        raise Rotten


def state_arrays(spec: OptimizerSpec) -> int:
    """How many arrays the state has. All but the first have one item for each trained float."""
    return 3 if spec.average_decay else 2


def _moment_type(spec: OptimizerSpec) -> type:
    return np.uint16 if spec.name == "sgd" and spec.short_momentum else np.float32


def moment_bytes(spec: OptimizerSpec) -> int:
    """For each trained float, in all arrays but the first."""
    return np.dtype(_moment_type(spec)).itemsize + 4 * (state_arrays(spec) - 2)


def resident_zeros(length: int, kind: type) -> NDArray[Any]:
    """`np.zeros` would leave the system to find these pages during the first step, while others wait."""
    return np.full(length, 0, kind)


class Model:
    """The first `trainable` floats follow the optimizer. The rest are buffers, which move by `-gradient`."""

    def __init__(
        self,
        spec: OptimizerSpec,
        trainable: int,
        parameters: Floats,
        step: int = 0,
        zeros: Zeros = resident_zeros,
    ) -> None:
        """Takes ownership of `parameters`. `zeros` makes the other arrays."""
        if parameters.ndim != 1 or not 0 <= trainable <= len(parameters):
            raise ValueError(f"cannot train {trainable} floats of an array of shape {parameters.shape}")
        self.spec = spec
        self.trainable = trainable
        self.step = step
        self.lag: float = 0
        """How many steps the schedule is behind. Short steps hold it back in a run that ends by batches."""
        self.size = FULL_STEP
        """That of the next step."""
        self.tensors = Tensors()
        """Those that the next step tells apart."""
        self.kept = 1.0
        """The least share of a slice that the last step's projection has kept."""
        self.skips: Skips = {}
        """A part of the state, since Adam counts each weight's steps. It follows from the slices alone."""
        self.parameters: Floats = np.require(parameters, np.float32, ["C", "A", "W"])
        self._moments = zeros(trainable, _moment_type(spec))
        """SGD's momentum, or both of AdamW's moments in 16 bits each."""
        self._average = zeros(trainable * bool(spec.average_decay), np.float32)
        """The moving average of the trained floats, up to the step before the last."""
        self._average[:] = self.parameters[: len(self._average)]
        self._owed: tuple[Update, ...] = ()
        """An adopted step that the moments have yet to take. They take it in the next pass over them."""
        self.checksum = 0
        """Of the parameters as the last step left them."""
        self._sums: _Sums | None = None

    def guard(self, checksum: int) -> None:
        """From now on it steps only by `preview` and `adopt`, which raise `Rotten` if its state changes."""
        self.settle()
        self.checksum = checksum
        self._sums = _Sums(_checksum_of_moments(self._moments), checksum_of(self._average))

    @property
    def sums(self) -> tuple[int, int] | None:
        """The checksums of a guarded model's moments and moving average."""
        return (self._sums.moments, self._sums.average) if self._sums else None

    def require_intact(self) -> None:
        if sums := self._sums:
            _require_sum(checksum_of(self.parameters), self.checksum)
            _require_sum(_checksum_of_moments(self._moments), sums.moments)
            _require_sum(checksum_of(self._average), sums.average)

    @property
    def position(self) -> float:
        return self.step - self.lag

    @property
    def arrays(self) -> list[Floats]:
        """The complete state, writable: the parameters, the optimizer's moments, and any moving average."""
        self.settle()
        return [self.parameters, self._moments, self._average][: state_arrays(self.spec)]

    def averaged(self) -> Floats:
        """The parameters to export: their moving average, if the run keeps one."""
        if not self.spec.average_decay:
            return self.parameters
        result = np.concatenate([self._average, self.parameters[self.trainable :]])
        self._fold_into(result[: self.trainable], 1.0)
        return result

    def _fold_into(self, average: Floats, stride: float) -> None:
        """As in PyTorch, the average begins with the parameters after the first step.

        The parameters count for the `stride` of the step that starts from them.
        """
        share = np.float32((1 - self.spec.average_decay) * stride if self.step > 1 else 1)
        sums, read, left = self._sums if average is self._average and len(average) else None, 0, 0
        for start in range(0, len(average), PIECE_FLOATS):
            piece = average[start : start + PIECE_FLOATS]
            weights = self.parameters[start : start + len(piece)]
            if sums:
                read += _kernels.checksum(piece.data, start) + _kernels.checksum(weights.data, start)
            with np.errstate(all="ignore"):
                piece += (weights - piece) * share
            muon.flushed(piece)
            if sums:
                left += _kernels.checksum(piece.data, start)
        if sums:
            buffers = _kernels.checksum(self.parameters[len(average) :].data, len(average))
            _require_sum(read + buffers, sums.average, self.checksum)
            sums.average = left

    def apply(self, codec: Codec, slices: Sequence[Buffer], radii: Radii, lengths: Lengths = None) -> bytes:
        """Take one step with the committed aggregate, in place, and return the new state hash."""
        aggregate = unbraked(self.spec, codec, slices, radii, lengths)
        self._fold_into(self._average, self.size.stride)
        made = self._update(codec, aggregate, lengths, self.parameters, moves_moments=True)
        self._count(made)
        return made.state_hash

    def preview(
        self, codec: Codec, slices: Sequence[Buffer], radii: Radii, out: Floats, lengths: Lengths = None
    ) -> Preview:
        """Write into `out` the parameters that `apply` would give, and leave the model as it is."""
        aggregate = unbraked(self.spec, codec, slices, radii, lengths)
        return self._update(codec, aggregate, lengths, out, moves_moments=False)

    def adopt(self, preview: Preview) -> None:
        """Take a previewed step at no cost. The old parameters may change only as the next `out`."""
        if preview.update.step != self.step + 1 or preview.update.before is not self.parameters:
            raise ValueError("this preview is of another model or step")
        self._fold_into(self._average, self.size.stride)
        self._owed = (preview.update._replace(after=None, moves_moments=True),)
        if self._sums:
            self._sums.owed = self.checksum
        self.parameters = preview.parameters
        self._count(preview)

    def _count(self, taken: Preview) -> None:
        self.step, self.checksum = self.step + 1, taken.checksum
        self.kept = float(np.frombuffer(taken.update.aggregate.factors).min())
        self.skips = self.skips | {start: self.skips.get(start, 0) + 1 for start, _ in taken.idle}

    def settle(self) -> None:
        """Bring the moments up to date, which lets go of the old parameters."""
        if self._owed:
            self._run((), None)

    def _run(self, updates: tuple[Update, ...], on_piece: Callable[[memoryview], object] | None) -> int:
        """After any that is owed. Returns the kernel's checksum of what it has written."""
        owed, self._owed, sums = self._owed, (), self._sums
        read, left, written = _kernels.update((*owed, *updates), on_piece, sums is not None)
        if sums:
            _require_sum(read, sums.moments, *[sums.owed] * len(owed), *[self.checksum] * len(updates))
            sums.moments = left
        return written

    def _update(
        self, codec: Codec, aggregate: Aggregate, lengths: Lengths, out: Floats, *, moves_moments: bool
    ) -> Preview:
        spec, gain, gains = self.spec, 1.0, no_gains(codec)
        if spec.brakes and np.frombuffer(aggregate.factors).min() < 1:
            gains = braking_gains(codec, aggregate, self._velocity(), momentum(spec, self.position))
        if spec.clip_norm and (length := self._trained_length(aggregate, lengths)):
            most = spec.clip_norm * self.size.weight / length
            gain, gains = min(1.0, most), np.minimum(gains, most)
        kind = _RULES[spec.name], spec.nesterov
        settings = (
            *kind,
            momentum(spec, self.position),
            spec.beta2,
            spec.epsilon * math.sqrt(self.size.stride),
            gains.tobytes(),
            STRIPE_FLOATS,
            tensors.signed_edges(self.parameters, self.tensors.buffers),
        )
        state = self.step + 1, self.trainable, self.parameters, self._moments
        spans = span_rates(spec, self.trainable, self.position, self.size)
        flags = [(slice(*span), self.parameters[slice(*span)].copy()) for span in spec.flags]
        has_matrices, rates = spec.name == "muon" and any(span.rows for span in spec.spans), spans
        if has_matrices:
            self.settle()
            # The kernel keeps their momentum, and at a rate of 0 leaves their weights.
            pairs = zip(spec.spans, spans, strict=True)
            spans = tuple((span.stop, 0.0, 0.0) if span.rows else own for span, own in pairs)
        weights = () if has_matrices else self.tensors.weights
        idle = tensors.marked(aggregate, weights)
        skipping = tensors.with_skips(spans, weights, idle, self.skips if weights else {})
        update, hasher = Update(aggregate, settings, skipping, *state, out, moves_moments), Hasher()
        # Muon needs the old momentum, and the kernel must not write over the weights that Muon has moved.
        if has_matrices and moves_moments:
            self._move_matrices(aggregate, gain, rates, out)
        in_one_pass = not (has_matrices or flags or threads_for(out.nbytes) > 1)
        written = self._run((update,), hasher.update if in_one_pass else None)
        if has_matrices and not moves_moments:
            self._move_matrices(aggregate, gain, rates, out)
        for place, before in flags:
            _round_flags(before, out[place])
        hasher = hasher if in_one_pass else Hasher.of(out)
        if self._sums and has_matrices:
            self.require_intact()
        elif self._sums and not (in_one_pass or flags):
            _require_sum(hasher.checksum, written)
        return Preview(update, out, hasher.state_hash, hasher.checksum, idle)

    def _trained_length(self, aggregate: Aggregate, lengths: Lengths) -> float:
        """The slices' lengths save a pass, unless the vector has buffers."""
        if lengths is None or self.trainable < len(self.parameters):
            return _kernels.length(aggregate, self.trainable)
        return math.sqrt(math.fsum(np.square(np.frombuffer(aggregate.factors) * lengths).tolist()))

    def _velocity(self) -> Floats:
        """SGD's momentum."""
        moments = self.arrays[1]
        return (moments.astype(np.uint32) << 16).view(np.float32) if self.spec.short_momentum else moments

    def _move_matrices(self, aggregate: Aggregate, gain: float, rates: Spans, out: Floats) -> None:
        """Write the new weights of one hidden matrix after another, so that little more memory is needed."""
        spec, start, share = self.spec, 0, momentum(self.spec, self.position)
        for span, (stop, rate, decay) in zip(spec.spans, rates, strict=False):
            if span.rows:
                arrays = self.parameters[start:stop], self._moments[start:stop], aggregate.values(start, stop)
                weights, moments, gradient = (array.reshape(span.rows, -1) for array in arrays)
                move = muon.Move(
                    weights, moments, gradient, share, gain, 1 - rate * decay, rate * spec.muon_gain
                )
                muon.mover(move, out[start:stop].reshape(span.rows, -1))
            start = stop

    def state_hash(self) -> bytes:
        return blob_of(self.parameters.view(np.uint8).data).digest


def _round_flags(before: Floats, after: Floats) -> None:
    """A step that takes a flag past one half takes it all the way. Smaller steps add up.

    A value that goes on beyond zero or one was no flag after all, and nothing holds it back.
    """
    after[(after < before) & (before > 0) & (np.abs(after) < 0.5)] = 0
    after[(after > before) & (before < 1) & (np.abs(after - 1) < 0.5)] = 1
