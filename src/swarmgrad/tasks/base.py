"""What the swarm needs from the thing that it trains."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.errors import Inexact, UserError
from swarmgrad.numeric.specs import OptimizerSpec, TensorSpec
from swarmgrad.numeric.vectors import add_to_mean
from swarmgrad.protocol.types.run import FULL_EFFORT
from swarmgrad.tasks.workspace import Workspace

Vector = NDArray[np.float32]
HELD_OUT = b"held out"
"""The seed of whatever is random in the held-out loss."""


class HiddenState(UserError):
    """A task changes or draws on something that other peers cannot know, so its peer must sign nothing."""


class DamagedData(HiddenState):
    """Files that the task reads by itself have changed, so it must be built anew from sound ones."""

    def __init__(self, name: str, remedy: str = "check the disk, and that the task does not write there"):
        super().__init__(f"{name} changed while in use: {remedy}")


class Unfaithful(Inexact):
    """Widened to float64, a task does not train as it does in PyTorch."""

    def __init__(self, obstacle: str, remedy: str = 'avoid that, or found a run with arithmetic = "plain"'):
        super().__init__(obstacle, remedy)

    def __str__(self) -> str:
        return f"the task's gradients cannot be computed in float64, because {self.obstacle}: {self._remedy}"


@dataclass(frozen=True)
class Machine:
    """What one volunteer offers a task. None of it may change a gradient by more than rounding error."""

    shard: Callable[[bytes], Path]
    """Returns the verified file with this digest, and blocks while it is being fetched.

    Read it at once: a peer that runs short of disk drops it again.
    """
    threads: int = 1
    device: str = "cpu"
    content: Callable[[bytes], bytes] | None = None
    """The same without a file, on a peer. It can also give a single batch of the dataset."""
    files: Path | None = None
    """Where a training script's data is unpacked. By default, in a temporary folder."""
    times: Path | None = None
    """Where a peer notes when its task has run, and so may have written files."""

    def read(self, name: bytes) -> bytes:
        return self.content(name) if self.content else self.shard(name).read_bytes()


class Task(ABC):
    """A model as one flat vector. A peer calls one method at a time."""

    bit_reproducible: bool = False
    """True promises the same gradient bytes on every machine. Local rounds need that."""
    in_float64: bool = False
    """True promises that only a gradient's last rounding is to float32. Unlike machines can then join."""
    portable_initial: bool = False
    """True promises the same bytes from `initial` on every machine, so that nobody need store them."""
    lenient: bool = False
    """Set for a migrated task, as in `TaskSpec`."""
    keeps_modes: bool = True
    """Cleared for a migrated task, as in `TaskSpec`."""
    between_steps: Callable[[], None] = staticmethod(lambda: None)
    """Called before each of several batches. A peer may replace it, and raise to abandon the others."""
    check_files: Callable[[], None] = staticmethod(lambda: None)
    """Hashes all of a training script's files, and raises `DamagedData` if one has changed."""
    built_table_digests: Mapping[str, str] = {}
    """What `digests_of_tables` gave just after the build, if a founding or a newcomer's test needs that."""
    founders_table_digests: Mapping[str, str] = {}
    _mean_buffer: Vector | None = None

    @abstractmethod
    def initial(self) -> Vector:
        """The parameters before the first step. A peer that gets other bytes fetches the founder's."""

    @abstractmethod
    def gradient(self, parameters: Vector, seed: bytes, share: float) -> Vector:
        """The mean gradient on `share` of the batch that `seed` fixes. Only tests take less than all.

        The result may be a buffer that the next call overwrites.
        """

    def contribution(self, parameters: Vector, seed: bytes, effort: int, step: int = 1) -> Vector:
        """What a peer sends at the swarm's `step`.

        A part of a batch counts for that part, or its noise would outweigh its use.
        """
        share = effort / FULL_EFFORT
        gradient = self.gradient(parameters, seed, share)
        return gradient if share == 1 else gradient * np.float32(share)

    def mean(
        self,
        parameters: Vector,
        seeds: Sequence[bytes],
        effort: int,
        step: int,
        reach: Callable[[int | None], None] = lambda _: None,
    ) -> Vector:
        """Of the contributions for several batches. They are added in order, which gives the same bytes.

        It ends at the first that is not finite. `reach` is told each one's place, and None after the last.
        The result may be a buffer that the next call overwrites.
        """
        if len(seeds) == 1:
            return self.contribution(parameters, seeds[0], effort, step)
        if self._mean_buffer is None or self._mean_buffer.shape != parameters.shape:
            self._mean_buffer = np.empty_like(parameters)
        for place, seed in enumerate(seeds):
            self.between_steps()
            reach(place)
            part = self.contribution(parameters, seed, effort, step)
            if not add_to_mean(self._mean_buffer, part, place, len(seeds)):
                return part
        reach(None)
        return self._mean_buffer

    def examples_digest(self, seed: bytes) -> bytes:
        """Of the examples in the batch that `seed` fixes, if the task can make them without a gradient."""
        return b""

    def row_digests(self, most: int | None = None) -> Iterator[str]:
        """Of each row that a training script trains or validates on, or of some that are evenly spread."""
        return iter(())

    def digests_of_tables(self, packages: Collection[str]) -> dict[str, str]:
        """By name, of the arrays outside the model that batches can read. `packages` are the task's own."""
        return {}

    def row_uses(self, seeds: Sequence[bytes]) -> dict[str, NDArray[np.int64]]:
        """For each matrix that has a row for each token: how often these batches hold that token."""
        return {}

    def workspace(self) -> Workspace:
        """Where a round of local steps is to run."""
        return Workspace(self.gradient)

    @abstractmethod
    def loss(self, parameters: Vector) -> float:
        """The loss on held-out data."""

    def evaluating(self) -> AbstractContextManager[object]:
        """Within this, `loss` and `metrics` leave nothing in a cache that could change a later gradient."""
        return nullcontext()

    def refuse_stale_views(self) -> None:  # noqa: B027
        """Raise if the task keeps a view of a weight that cannot be made to follow training."""

    def refuse_omissions(self, packages: Collection[str]) -> None:  # noqa: B027
        """Raise if the last gradient shows that the task trains otherwise than its own code means to."""

    def metrics(self, parameters: Vector) -> dict[str, float]:
        """The held-out loss under "loss", and any other figures to show, such as an accuracy."""
        return {"loss": self.loss(parameters)}

    @property
    def buffer_floats(self) -> int:
        """How many floats at the vector's end bypass the optimizer: a step subtracts their aggregate."""
        return 0

    def optimizer(self) -> OptimizerSpec | None:
        """What a training script asks for, with its own length in `decay_steps`."""
        return None

    def settle_batch_size(self) -> bool:
        """Whether a training script needs whole batches, even in tests. If so, it now takes them."""
        return False

    def batches_to_deal(self) -> int:
        """How many batches a training script takes in all its epochs, if each is to be used once."""
        return 0

    def remarks(self) -> list[str]:
        """Sentences for the founder, on what a training script leaves out."""
        return []

    def table(self) -> tuple[TensorSpec, ...]:
        """Every tensor of the model. The founder's table goes in the run file."""
        averaged = TensorSpec("buffers", (self.buffer_floats,), "averaged")
        trained = TensorSpec("parameters", (len(self.initial()) - averaged.size,), "trained")
        return (trained, averaged) if averaged.size else (trained,)

    def fixed_bytes(self) -> Iterator[Buffer]:
        """The bytes of the table's shipped tensors."""
        return iter(())

    def adopt(self, table: tuple[TensorSpec, ...], founders_bytes: Callable[[TensorSpec], bytes]) -> None:  # noqa: B027
        """Take the run's table, and the founder's bytes of any fixed tensor that differs here."""

    def set_arithmetic(self, *, exact: bool) -> None:  # noqa: B027
        """Switch to exact arithmetic or back, if the task has both, and set `bit_reproducible` to match."""

    def widen(self) -> None:  # noqa: B027
        """Compute in float64 from now on, if the task can, and set `in_float64`."""

    def test_device(self) -> None:  # noqa: B027
        """Raise UserError if this machine gets hard cases of the task's arithmetic wrong."""

    def test_accuracy(self, parameters: Vector) -> None:  # noqa: B027
        """Raise Inexact if the run's arithmetic is too far from PyTorch's own at these parameters."""

    def timed_share(self, seed: bytes) -> float:
        """A share of this batch whose gradient takes that share of the whole one's time."""
        return 1.0

    def ordinary_gradients(self, parameters: Vector, seed: bytes, share: float) -> list[Callable[[], None]]:
        """The ways in which a lone machine might compute a gradient, if they are not this task's own.

        They are only for timing, and may spoil the task's caches.
        """
        return []

    def inaccuracy(self, parameters: Vector, seeds: Sequence[bytes]) -> str | None:
        """How the run's arithmetic has come to differ from PyTorch's own at these parameters, if it has."""
        return None

    def tensors(self, parameters: Vector) -> dict[str, Vector]:
        """The parameters by name, for `swarmgrad export`."""
        return {"parameters": parameters}

    def sample(self, parameters: Vector) -> str | None:
        """Something to show a person, such as generated text."""
        return None

    def merge_adapter(self) -> None:
        """From now on, `tensors` and `export` give a whole model, with any adapter added to its weights."""
        raise UserError("this task has no adapter that swarmgrad can merge: leave out --merge")

    @property
    def exports_folder(self) -> bool:
        return type(self).export is not Task.export

    def export(self, parameters: Vector, folder: Path) -> None:
        """Write the model as a folder that its own library loads."""
        raise UserError("this task has no model folder to write: export to a .safetensors file instead")
