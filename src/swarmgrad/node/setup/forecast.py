"""What a step will cost on the machines and links that the organizer expects, and what the run is worth."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from math import ceil, inf, log
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct, structs

from swarmgrad.node.settings import Network
from swarmgrad.node.setup import learning, lines
from swarmgrad.node.setup.turnout import Turnout
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.muon import ITERATIONS
from swarmgrad.numeric.specs import Precision, TensorSpec
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.rules.parts.lines import turns
from swarmgrad.protocol.rules.parts.pledges import Account
from swarmgrad.protocol.rules.parts.ways import Way
from swarmgrad.protocol.step.coin import PLEDGE_ROUND_TRIPS
from swarmgrad.protocol.types.run import Rules, TaskSpec
from swarmgrad.tasks.founding.stopwatch import Stopwatch
from swarmgrad.tasks.registry import is_from_scratch

UPLINK_MBIT: dict[Network, float] = {"internet": 20, "private": 1000, "machine": 10_000}
ROUND_TRIP_SECONDS: dict[Network, float] = {"internet": 0.15, "private": 0.002, "machine": 0.002}
ROUND_TRIPS = 5
"""In a step."""
STEP_SECONDS, FLOAT_SECONDS = 0.03, 1.5e-8
"""Of a peer's processor besides its gradients: in any step, and for each float of the vector."""
SHORTEST_GRADIENT_SECONDS = 0.01
MATRIX_SECONDS = 3e-4
"""What Muon takes for each matrix besides its products."""
SHARED_MUON_OPERATIONS = 6e10
"""In a second. In single steps each peer runs Muon on its processor, in float32."""
PLAIN_SHARES = {"exact": 0.75, "float64": 1 / 3}
"""Of a gradient's time, that one machine would take in PyTorch's own arithmetic, if nobody timed it."""
BUSY_SLOWDOWN = 94 / 73
"""A gradient has taken up to so many times as long in a peer at work as when it was timed alone."""
UNCERTAINTY = 1.3
"""The worth is no better than this."""
FEWEST_ROUNDS = 20
FEWEST_TOKENS = 1024
"""In a trainer's batch. With half as many on more trainers, rounds fell far behind single steps."""
MOST_TOKENS_GAIN = 1.5
"""Trainers who take on the others' batches read at most so many times the tokens of all the members."""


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

    def trainers(self, steps: int = FEWEST_ROUNDS) -> int:
        """A longer run has longer lines, and so fewer."""
        return lines.trainers(self.rules, self.peers, steps)

    @property
    def joined(self) -> int:
        """How many of the task's batches make one that is large enough for a local step."""
        return ceil(FEWEST_TOKENS / (self.tokens or FEWEST_TOKENS))

    def with_joined_batches(self) -> "Forecast":
        """Fewer members train on larger batches, and the rest check. The dataset is yet to be regrouped."""
        if (joined := self.joined) == 1:
            return self
        most, seconds = int(MOST_TOKENS_GAIN * self.peers / joined), self.expected.gradient_seconds
        options = self.task.options | {"batch": self.task.options["batch"] * joined}
        return replace(
            self,
            expected=structs.replace(self.expected, gradient_seconds=seconds and seconds * joined),
            rules=structs.replace(self.rules, trainers=most) if most < self.trainers() else self.rules,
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

    def computing_seconds(self, length: int) -> float:
        """Of one gradient or round."""
        seconds = self.gradient_seconds or 0
        if length > 1 and seconds and self._has_muon(length) and not self.expected.gradient_seconds:
            seconds += self._muon_seconds(DEVICES[self.expected.device].operations)
        return (2 if self.peers == 1 else 1) * length * seconds  # A lone peer is its own checker.

    def _authors(self, length: int, steps: int) -> tuple[int, int]:
        """How many send a vector in a step, and how many gradients or rounds each vector holds."""
        if length > 1:
            return self.trainers(steps), 1
        crews = lines.crews(Way(bool(self.rules.few_train), 0), self.rules, self.peers, steps)
        return crews if crews.batches > 1 else (self.peers, 1)

    def upload_bytes(self, length: int, steps: int, precision: Precision) -> int:
        """A peer sends its input, tiles and slices of that size, and its tile's bundle to each attester.

        Where few train, there are no tiles, and a member sends from two vectors among 16 to 4.5 among 1,800.
        """
        size = Codec(self.floats, 1, precision).size
        if length > 1 or self._authors(length, steps)[0] < self.peers:
            return round((size("input") + size("slice")) * (1 + log(self.peers)) * 0.265)
        bundles = lines.length(self.rules, self.peers, steps) * lines.bundle_bytes(
            self.floats, precision, self.peers
        )
        return bundles + (size("input") + size("tile") + size("slice")) * (self.peers - 1) // self.peers

    def step_seconds(self, length: int, steps: int, precision: Precision) -> float:
        """With rounds of this `length`. Others' work is checked during the exchange."""
        authors, each = self._authors(length, steps)
        computing = each * self.computing_seconds(length)
        sending = self.upload_bytes(length, steps, precision) * 8e-6 / self.mbit
        checking = turns(self.peers, authors, steps) * computing
        if length == each == 1:
            late = 1 + Account().lead(self.peers, most_hostile(self.peers, self.rules.hostile_percent))
            checking = min(checking, late * computing + PLEDGE_ROUND_TRIPS * self.round_trip_seconds)
        muon = self._muon_seconds(SHARED_MUON_OPERATIONS) if length == 1 and self._has_muon(1) else 0
        besides = ROUND_TRIPS * self.round_trip_seconds + STEP_SECONDS + FLOAT_SECONDS * self.floats + muon
        return max(computing + sending, checking) + besides

    def worth(self, length: int, steps: int, precision: Precision) -> float:
        """How many times as long one such machine would take to the run's loss, in plain PyTorch."""
        (authors, each), tokens = self._authors(length, steps), self.tokens or FEWEST_TOKENS
        excess = learning.excess_of_rounds(authors, steps) if length > 1 else 1
        if is_from_scratch(self.task) and not self._has_muon(length):
            excess *= learning.ADAMW_EXCESS
        batches = learning.taught(steps * length, authors * each * tokens, excess) / tokens
        share = self.expected.plain_share or PLAIN_SHARES.get(self.task.arithmetic or "exact", 1)
        alone = batches * (self.gradient_seconds or 0) * share
        slowdown = BUSY_SLOWDOWN if self.expected.device == "cpu" else 1
        return alone / (slowdown * steps * self.step_seconds(length, steps, precision))
