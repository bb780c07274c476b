"""How a task is built from a run file."""

from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar, cast

import msgspec
from msgspec import Struct

from swarmgrad.crypto import merkle
from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES, LOCAL_STEP_BYTES, Dataset
from swarmgrad.tasks.base import Machine, Task
from swarmgrad.tasks.shards import whole_files
from swarmgrad.tasks.sources import Source
from swarmgrad.tasks.suspension import abandon

MICRO_BATCH_TOKENS = 2048

Options = TypeVar("Options", bound=Struct)
Sharder = Callable[[Sequence[Path]], Iterable[bytes]]


@dataclass(frozen=True)
class Setup:
    """All that a factory may build on. Only `machine` differs between peers."""

    options: dict[str, Any]
    """The other keys under `[task]` in the run file."""
    seed: int
    shards: tuple[bytes, ...]
    """The digests of the data's shards."""
    machine: Machine
    dataset: Dataset | None = None
    local_steps: int = 1
    folder: Path = Path()
    """For a training script: where the founder's data files are, each under its own name."""
    decides_in_float32: bool = True
    """As in `TaskSpec`."""
    revised: bool = True
    """Likewise."""
    strict: bool = False
    """Likewise."""
    marks_idle: bool = False
    """Whether a training script's gradient shows which weights its batch has not reached."""
    has_loop: bool = False
    """Whether a training script keeps its own loop, against which its task is tested."""
    whole_batches: bool = False
    """Whether a training script gets a whole batch even where a test asks for a part of one."""
    _leaf: dict[merkle.Part, bytes] = field(default_factory=dict, init=False, repr=False, compare=False)
    """The last one that was read. It is read and checked once for each round, and not for each step."""

    def shard(self, index: int) -> bytes:
        """The content of one shard. Blocks while it is being fetched."""
        return self.machine.read(self.shards[index])

    def batch(self, seed: bytes) -> bytes:
        """The `BatchData` that a gradient's seed names. A peer has it at hand before the gradient begins."""
        if (dataset := self.dataset) is None:
            raise UserError("the task asks for a batch, and its sharder made none: yield BatchData from it")
        batch = dataset.batch(seed)
        # One leaf holds the batches of all local steps. `Rounds` says which is meant.
        parts = max(self.local_steps, dataset.parts)
        step = int.from_bytes(seed[:-BATCH_NUMBER_BYTES][-LOCAL_STEP_BYTES:]) % parts
        if not step or (leaf := self._leaf.get(batch)) is None:
            part = batch if self.machine.content else batch.within(dataset.shard_level)
            leaf = merkle.leaf_of(self.machine.read(part.name), batch.number - (part.number << part.level))
            self._leaf.clear()
            self._leaf[batch] = leaf
        size = len(leaf) // parts
        return leaf[step * size : (step + 1) * size]


class TaskFactory:
    """A function that a run file may name, and the way its data is cut into shards."""

    def __init__(self, build: Callable[[Setup], Task | Iterator[Task]]) -> None:
        self.build = build
        self.cut: Sharder = whole_files
        self.tests_protocol = False
        """Set this for a task that only tests the swarm and whose model nobody wants. It may have rounds."""

    def __call__(self, setup: Setup) -> Task:
        if not isinstance(built := self.build(setup), Generator):
            return cast(Task, built)
        task = next(built, None)
        abandon(built)  # What follows the `yield` is the script's own loop, which no peer runs.
        return cast(Task, task)

    def sharder(self, cut: Sharder) -> Sharder:
        """Mark the function that turns the founder's data files into shards. By default each file is one."""
        self.cut = cut
        return cut


@dataclass(frozen=True)
class BuiltIn:
    """A task that ships with swarmgrad. Its module imports torch only inside these functions."""

    prepare: Callable[[dict[str, Any], Source, int], tuple[Struct, Iterable[bytes]]]
    """From the founder's options, files and seed to the run's options and shards."""
    load: Callable[[Setup], Task]
    optimizer: Callable[[dict[str, Any], int], OptimizerSpec]
    """From the run's options and its number of steps."""
    least_floats: Callable[[dict[str, Any]], int] = lambda options: 0
    """A lower bound on the vector's length, known before the model is built."""
    from_scratch: Callable[[dict[str, Any]], bool] = lambda options: False
    """Whether it trains a language model from random weights."""
    for_rounds: Callable[[OptimizerSpec], OptimizerSpec] = lambda adamw: adamw
    """If so, the rates of Muon's rounds, from those of AdamW."""


def task_factory(build: Callable[[Setup], Task]) -> TaskFactory:
    """Mark a top-level function as one that a stranger's run file may call."""
    return TaskFactory(build)


def training_script(build: Callable[[Setup], Task | Iterator[Task]]) -> TaskFactory:
    """The same for a function that finds its data in `setup.folder`, and may choose the run's optimizer.

    It may yield its task and go on with its own loop, against which `init` then tests the task.
    """
    return TaskFactory(build)


BUILDING: ContextVar[Setup] = ContextVar("the setup of the training script that is being imported")


def script_setup() -> Setup:
    """The `Setup`, for a training script's top level. Outside a swarm its folder is the current one."""
    return BUILDING.get(Setup({}, 0, (), Machine(lambda digest: Path(digest.hex()))))


def read_options(options: dict[str, Any], kind: type[Options]) -> Options:
    """Check `options` against the fields of `kind`, and fill in its defaults."""
    known = kind.__struct_fields__
    for key in options:
        if key not in known:
            raise UserError(f"the task has no option {key!r}: choose from {', '.join(known)}")
    try:
        return msgspec.convert(options, kind)
    except msgspec.ValidationError as error:
        raise UserError(f"fix the task's options: {error}".replace("`$.", "`")) from error


def micro_batch(batch: int, context: int) -> int:
    """How many of a batch's windows a small machine can hold the activations of at once."""
    return min(batch, max(1, MICRO_BATCH_TOKENS // context))
