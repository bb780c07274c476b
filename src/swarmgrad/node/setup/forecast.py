"""What a step will cost on the machines and links that the organizer expects, and what the run is worth."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from math import ceil, inf
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct, structs

from swarmgrad.node.settings import Network
from swarmgrad.node.setup import learning, workload
from swarmgrad.node.setup.turnout import Turnout
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.muon import ITERATIONS
from swarmgrad.numeric.specs import Precision, TensorSpec
from swarmgrad.protocol.rules import filling
from swarmgrad.protocol.types.run import Rules, Run, TaskSpec, Workload
from swarmgrad.tasks.founding.stopwatch import Stopwatch
from swarmgrad.tasks.registry import is_from_scratch

UPLINK_MBIT: dict[Network, float] = {"internet": 20, "private": 1000, "machine": 10_000}
ROUND_TRIP_SECONDS: dict[Network, float] = {"internet": 0.15, "private": 0.002, "machine": 0.002}
ROUND_TRIPS, VOTING_TRIPS = 8, 4
"""In a step, which takes two blocks. During the last few a crew can already compute a short job."""
UPLINK_USE = 0.75
"""The share of an exchange for which a member's uplink is busy."""
STEP_SECONDS, FLOAT_SECONDS = 0.03, 1.5e-8
"""Of a peer's processor besides its gradients: in any step, and for each float of the vector."""
SHORTEST_GRADIENT_SECONDS = 0.01
MATRIX_SECONDS = 3e-4
"""What Muon takes for each matrix besides its products."""
SHARED_MUON_OPERATIONS = 6e10
"""In a second. In single steps each peer runs Muon on its processor, in float32."""
PLAIN_SHARES = {"exact": 0.75, "float64": 1 / 3}
"""Of a gradient's time, that one machine would take in PyTorch's own arithmetic, if nobody timed it."""
BUSY_SLOWDOWN = 1.2
"""A step waits for the slowest of many busy processors, which also measure the held-out loss."""
HELD_OUT_SHARE = 0.5
"""Of a gradient's time, that a held-out batch takes. Every peer measures the loss before its first step."""
UNCERTAINTY = 1.3
"""The worth is no better than this."""
FEWEST_ROUNDS = 20
FEWEST_TOKENS = 1024
"""In a local step's batch. With half as many in more rounds, a run fell far behind single steps."""
MOST_TOKENS_GAIN = 1.5
"""Rounds on joined batches read at most so many times the tokens that single steps would."""


class Device(NamedTuple):
    """Its speed in exact arithmetic."""

    operations: float
    """In a second of matrix products."""
    activations: float
    """In a second of all else: the values that enter or leave a matrix."""


DEVICES = {"cpu": Device(3e11, 3.5e8), "gpu": Device(2e13, inf)}
"""Measured for the one thread that `join` uses, and guessed for a gaming PC."""


class Expectation(Struct, frozen=True, forbid_unknown_fields=True):
    """A run file's `[expect]`. It is not part of the run."""

    peers: Annotated[int, Meta(ge=1, le=100_000)] | None = None
    upload_mbit: Annotated[float, Meta(ge=0.01, le=1e6)] | None = None
    round_trip_ms: Annotated[float, Meta(ge=0.01, le=1e6)] | None = None
    device: Literal["cpu", "gpu"] = "cpu"
    """The default is that of `join`."""
    gradient_seconds: Annotated[float, Meta(ge=1e-6, le=1e6)] | None = None
    """It replaces the estimate from `device`, which only `text` and `hf` have."""
    plain_share: Annotated[float, Meta(ge=1e-3, le=1e3)] | None = None
    """It replaces the guess in `PLAIN_SHARES`."""
    hours_awake: Annotated[float, Meta(ge=0.1, le=24)] | None = None
    daily_swing: Annotated[float, Meta(ge=1, le=1000)] = 1
    """How many times as many are awake at the best hour as at the worst."""

    @property
    def names_links(self) -> bool:
        return bool(self.upload_mbit or self.round_trip_ms)

    def measured(self, stopwatch: Stopwatch) -> "Expectation":
        seconds, share = self.gradient_seconds or stopwatch.seconds, self.plain_share or stopwatch.plain_share
        return structs.replace(self, gradient_seconds=seconds, plain_share=share)

    def turnout(self, rules: Rules) -> Turnout | None:
        if self.hours_awake and self.peers:
            return Turnout(self.peers, rules.hostile_percent, self.hours_awake, self.daily_swing)
        return None

    def check(self, rules: Rules) -> None:
        turnout = self.turnout(rules)
        if turnout is None and (self.hours_awake or self.daily_swing > 1):
            raise ValueError(
                "to plan for volunteers who sleep, give both `peers` and `hours_awake` under [expect]"
            )
        if turnout and not turnout.suffices:
            raise ValueError(
                f"{turnout}, with room for chance. You can {', or '.join(turnout.remedies())}. "
                "To accept pauses that may last for days, leave out `hours_awake`"
            )


@dataclass(frozen=True)
class Forecast:
    """For a calm swarm whose members are alike and can link to each other."""

    expected: Expectation
    network: Network
    rules: Rules
    task: TaskSpec
    tensors: Sequence[TensorSpec]
    optimizer: str = "adamw"
    """That of single steps."""
    step_batches: int = 0
    job_batches: int = 0
    """These two are chosen for the expected members if they are 0."""

    @classmethod
    def of(cls, run: Run, expected: Expectation, network: Network) -> "Forecast":
        sizes = run.rules.workload.step_batches, run.rules.workload.job_batches
        return cls(expected, network, run.rules, run.task, run.task.tensors, run.optimizer.name, *sizes)

    @property
    def peers(self) -> int:
        return self.expected.peers or max(self.rules.min_peers, self.rules.planned_peers, 2)

    @property
    def mbit(self) -> float:
        return self.expected.upload_mbit or UPLINK_MBIT[self.network]

    @property
    def round_trip_seconds(self) -> float:
        return (self.expected.round_trip_ms or 0) / 1000 or ROUND_TRIP_SECONDS[self.network]

    @property
    def floats(self) -> int:
        return sum(tensor.size for tensor in self.tensors if tensor.role in ("trained", "averaged"))

    @property
    def tokens(self) -> int | None:
        """In a batch, if the task is known to have any."""
        options = self.task.options
        return options["batch"] * options["context"] if self.task.name in ("text", "hf") else None

    def workload(self, length: int) -> Workload:
        """For rounds of this `length`, or for single steps if it is 1."""
        turnout = self.expected.turnout(self.rules)
        plan = workload.of_rounds if length > 1 else workload.of_single_steps
        awake = max(1, int(turnout.awake)) if turnout else None
        crews = workload.crews(self.rules, self.peers, awake or self.peers)
        batches = self.step_batches or (crews if length == 1 and self._has_short_exchanges else 0)
        chosen = plan(self.rules, self.peers, awake, batches)
        return structs.replace(chosen, job_batches=self.job_batches or chosen.job_batches)

    @property
    def _has_short_exchanges(self) -> bool:
        """An adapter is sent far sooner than a processor computes its gradient.

        A second batch for each crew would then nearly double a step's time, and teach far less than a second
        step. So such a run gets one batch for each crew, if it says how many will come (journal/worth.md).
        """
        is_adapter = self.task.name == "hf" and self.task.options.get("lora") is not None
        return is_adapter and self.expected.device == "cpu" and bool(self.expected.peers)

    @property
    def crews(self) -> int:
        return workload.crews(self.rules, self.peers, self.peers)

    @property
    def joined(self) -> int:
        """How many of the task's batches make one that is large enough for a local step."""
        return ceil(FEWEST_TOKENS / (self.tokens or FEWEST_TOKENS))

    def with_joined_batches(self) -> "Forecast":
        """A step then has fewer rounds, on larger batches. The dataset is yet to be regrouped."""
        if (joined := self.joined) == 1:
            return self
        most, seconds = int(MOST_TOKENS_GAIN * self.peers / joined), self.expected.gradient_seconds
        rounds = min(max(most, 1), self.workload(2).step_batches)
        options = self.task.options | {"batch": self.task.options["batch"] * joined}
        return replace(
            self,
            expected=structs.replace(self.expected, gradient_seconds=seconds and seconds * joined),
            step_batches=self.step_batches or rounds,
            task=structs.replace(self.task, options=options),
        )

    @property
    def gradient_seconds(self) -> float | None:
        if self.expected.gradient_seconds or not self.tokens:
            return self.expected.gradient_seconds
        device, matrices = DEVICES[self.expected.device], [t for t in self.tensors if t.saved and t.shape[1:]]
        each = sum(6 * t.size / device.operations + sum(t.shape) / device.activations for t in matrices)
        return SHORTEST_GRADIENT_SECONDS + self.tokens * each

    def _muon_seconds(self, operations_per_second: float) -> float:
        stacks = (tensor.matrices for tensor in self.tensors if tensor.hidden and tensor.size)
        sides = [sorted(each) for count, *each in stacks for _ in range(count)]
        operations = sum(ITERATIONS * 2 * short**2 * (2 * long + short) for short, long in sides)
        return operations / operations_per_second + len(sides) * MATRIX_SECONDS

    def _has_muon(self, length: int) -> bool:
        local = self.task.local_optimizer
        return (self.optimizer if length == 1 else local.name if local else "muon") == "muon"

    @property
    def _knee(self) -> float:
        local = self.task.local_optimizer
        is_tuned = local.tuned_rounds if local else is_from_scratch(self.task)
        return learning.TUNED_KNEE if is_tuned else learning.PLAIN_KNEE

    def computing_seconds(self, length: int) -> float:
        """Of one gradient or round."""
        seconds = self.gradient_seconds or 0
        if length > 1 and seconds and self._has_muon(length) and not self.expected.gradient_seconds:
            seconds += self._muon_seconds(DEVICES[self.expected.device].operations)
        return length * seconds

    def _job_batches(self, length: int) -> int:
        sizes = self.workload(length)
        return min(ceil(sizes.step_batches / self.crews), filling.room(self.task, sizes))

    def counted_batches(self, length: int) -> int:
        """In a step. They are fewer than a full step's if the crews cannot take so many."""
        return min(self.workload(length).step_batches, self.crews * self._job_batches(length))

    def upload_bytes(self, length: int, precision: Precision) -> int:
        """A member passes on as much as it gets: other crews' inputs to its column, and their slices.

        A lone crew exchanges nothing, but sends each step to the members whom it does not need to wait for.
        """
        size, jobs = Codec(self.floats, 1, precision).size, min(self.crews, self.counted_batches(length))
        if self.crews == 1:
            needed = workload.crew_size(self.rules, self.peers, self.peers)
            return round(size("slice") * (self.peers - needed) / needed)
        return round((size("input") * jobs / self.crews + size("slice")) * (1 - 1 / self.crews))

    def step_seconds(self, length: int, precision: Precision) -> float:
        slowdown = BUSY_SLOWDOWN if self.expected.device == "cpu" else 1
        computing = slowdown * self._job_batches(length) * self.computing_seconds(length)
        sending = self.upload_bytes(length, precision) * 8e-6 / (UPLINK_USE * self.mbit)
        muon = self._muon_seconds(SHARED_MUON_OPERATIONS) if length == 1 and self._has_muon(1) else 0
        besides = ROUND_TRIPS * self.round_trip_seconds + STEP_SECONDS + FLOAT_SECONDS * self.floats + muon
        ahead = min(computing, VOTING_TRIPS * self.round_trip_seconds) if length == 1 else 0
        return computing - ahead + sending + besides

    def run_seconds(self, length: int, steps: int, precision: Precision) -> float:
        held_out = self.task.options.get("validation_batches", 0) if self.tokens else 0
        first_loss: float = HELD_OUT_SHARE * held_out * (self.gradient_seconds or 0)
        return first_loss + steps * self.step_seconds(length, precision)

    def taught(self, length: int, steps: int) -> float:
        """How many batches one machine would need to reach the run's loss."""
        counted, tokens = self.counted_batches(length), self.tokens or FEWEST_TOKENS
        excess = learning.excess_of_rounds(counted, steps, self._knee) if length > 1 else 1
        if is_from_scratch(self.task) and not self._has_muon(length):
            excess *= learning.ADAMW_EXCESS
        return learning.taught(steps * length, counted, tokens, excess)

    def worth(self, length: int, steps: int, precision: Precision) -> float:
        """How many times as long one such machine would take to the run's loss, in plain PyTorch."""
        share = self.expected.plain_share or PLAIN_SHARES.get(self.task.arithmetic or "exact", 1)
        alone = self.taught(length, steps) * (self.gradient_seconds or 0) * share
        return alone / self.run_seconds(length, steps, precision)
