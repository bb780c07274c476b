"""What a step will cost on the machines and links that the organizer expects, and how long a round pays."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from math import ceil
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct, structs

from swarmgrad.node.settings import Network
from swarmgrad.node.setup import capacity, lines
from swarmgrad.node.setup.turnout import Turnout
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.muon import ITERATIONS
from swarmgrad.numeric.specs import FITTED_BITS, Precision, TensorSpec
from swarmgrad.protocol.rules.parts.grid import most_hostile
from swarmgrad.protocol.rules.parts.lines import FEWEST_TRAINERS, turns
from swarmgrad.protocol.rules.parts.pledges import Account
from swarmgrad.protocol.step.registrar import PLEDGE_ROUND_TRIPS
from swarmgrad.protocol.types.run import MAX_BATCH_BYTES, MAX_LOCAL_STEPS, Rules, TaskSpec
from swarmgrad.tasks.base import Machine
from swarmgrad.tasks.founding.arithmetic import may_be_exact
from swarmgrad.tasks.registry import founding_threads, least_floats, load_task
from swarmgrad.terminal import stages

UPLINK_MBIT: dict[Network, float] = {"internet": 20, "private": 1000, "machine": 10_000}
ROUND_TRIP_SECONDS: dict[Network, float] = {"internet": 0.15, "private": 0.002, "machine": 0.002}
ROUND_TRIPS = 6
"""In a step."""
OPERATIONS_PER_SECOND = {"cpu": 1.5e11, "gpu": 2e13}
"""In exact arithmetic: measured for the one thread that `join` uses, and guessed for a gaming PC."""
SHORTEST_GRADIENT_SECONDS = 0.02
LEAST_SENDING_SECONDS = 2.0
"""A model that is sent faster than this is better off with exact steps than with rounds."""
LONGEST_CHOSEN_ROUND = 64
FEWEST_ROUNDS = 20
"""These stay near what has been measured (journal/local-steps.md)."""
FEWEST_TOKENS = 1024
"""In a trainer's batch. With half as many on more trainers, rounds fell far behind single steps."""
MOST_TOKENS_GAIN = 1.5
"""Trainers who take on the others' batches read at most so many times the tokens of all the members."""
LEAST_GAIN = 3.0
"""Rounds need up to 1.5 times the gradients, so they are chosen only if each takes this much less time."""


class Expectation(Struct, frozen=True, forbid_unknown_fields=True):
    """A run file's `[expect]`. It is not part of the run."""

    peers: Annotated[int, Meta(ge=1, le=100_000)] | None = None
    upload_mbit: Annotated[float, Meta(ge=0.01, le=1e6)] | None = None
    device: Literal["cpu", "gpu"] = "cpu"
    """The default is that of `join`."""
    gradient_seconds: Annotated[float, Meta(ge=1e-6, le=1e6)] | None = None
    """It replaces the estimate from `device`, which only `text` and `hf` have."""
    hours_awake: Annotated[float, Meta(ge=0.1, le=24)] | None = None
    daily_swing: Annotated[float, Meta(ge=1, le=1000)] = 1
    """How many times as many are awake at the best hour as at the worst."""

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

    @property
    def peers(self) -> int:
        return self.expected.peers or max(self.rules.min_peers, self.rules.planned_peers, 2)

    @property
    def mbit(self) -> float:
        return self.expected.upload_mbit or UPLINK_MBIT[self.network]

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
        weights = sum(tensor.size for tensor in self.tensors if tensor.saved)
        operations = 6 * weights * self.tokens
        return max(operations / OPERATIONS_PER_SECOND[self.expected.device], SHORTEST_GRADIENT_SECONDS)

    def computing_seconds(self, length: int) -> float:
        """Of one contribution. With small batches, Muon's products take as long as a round's gradients."""
        local = self.task.local_optimizer
        muon = length > 1 and self.tokens and (local is None or local.name == "muon")
        sides = (
            sorted((t.shape[0], t.size // t.shape[0]))
            for t in self.tensors
            if muon and t.hidden and t.shape and t.size
        )
        operations = sum(ITERATIONS * 2 * short**2 * (2 * long + short) for short, long in sides)
        own = (
            0 if self.expected.gradient_seconds else operations / OPERATIONS_PER_SECOND[self.expected.device]
        )
        passes = 2 if self.peers == 1 and self.task.arithmetic != "plain" else 1  # It is its own checker.
        return passes * length * ((self.gradient_seconds or 0) + own)

    def upload_bytes(self, length: int, steps: int, precision: Precision) -> int:
        """A peer sends its input, tiles and slices of that size, and its tile's bundle to each attester.

        With rounds few members train, so that comes to about one more input.
        """
        floats = sum(tensor.size for tensor in self.tensors if tensor.role in ("trained", "averaged"))
        size = Codec(floats, 1, precision).size
        bundles = (
            lines.length(self.rules, self.peers, steps) * lines.bundle_bytes(floats, precision, self.peers)
            if length == 1
            else size("input")
        )
        return size("input") + bundles + size("tile") + size("slice")

    def sending_seconds(self, length: int, steps: int, precision: Precision) -> float:
        return self.upload_bytes(length, steps, precision) * 8e-6 / self.mbit

    def _exchange_seconds(self, length: int, steps: int, precision: Precision) -> float:
        return self.sending_seconds(length, steps, precision) + ROUND_TRIPS * ROUND_TRIP_SECONDS[self.network]

    def step_seconds(self, length: int, steps: int, precision: Precision) -> float:
        """With rounds of this `length`. Others' work is checked during the exchange."""
        computing, exchange = self.computing_seconds(length), self._exchange_seconds(length, steps, precision)
        repeats = turns(self.peers, self.trainers(steps) if length > 1 else self.peers, steps)
        checking = repeats * computing
        if length == 1 and self.task.arithmetic != "plain":
            late = 1 + Account().lead(self.peers, most_hostile(self.peers, self.rules.hostile_percent))
            checking = min(checking, late * computing + PLEDGE_ROUND_TRIPS * ROUND_TRIP_SECONDS[self.network])
        return max(computing + exchange, checking)

    def best_length(self, gradients: int) -> int:
        """For a run in which each peer computes so many. It is 1 unless rounds are clearly faster.

        Longer rounds learn less from each gradient, so this is the shortest whose exchange adds a tenth.
        """
        longest, rounds = min(LONGEST_CHOSEN_ROUND, gradients // FEWEST_ROUNDS), self.with_joined_batches()
        if self.task.dataset:
            longest = min(longest, MAX_BATCH_BYTES // (self.joined * self.task.dataset.batch_bytes))
        if (
            longest < 2
            or not self.gradient_seconds
            or (self.joined > 1 and rounds.trainers() < FEWEST_TRAINERS)
            or self.sending_seconds(1, gradients, Precision()) < LEAST_SENDING_SECONDS
        ):
            return 1
        fitted = Precision(FITTED_BITS, FITTED_BITS, FITTED_BITS)

        def pace(length: int) -> float:
            return rounds.step_seconds(length, gradients // length or 1, fitted) / length

        length = next((n for n in range(2, longest) if pace(n) <= 1.1 * pace(MAX_LOCAL_STEPS)), longest)
        # Rounds also need fewer checks, but only because fewer members train. That is no gain.
        single = self.computing_seconds(1) + self._exchange_seconds(1, gradients, Precision())
        return length if LEAST_GAIN * pace(length) <= single else 1


def choose_length(forecast: Forecast, shards: Path, gradients: int) -> int:
    """The length of a round for a task that has none yet. This builds the model, unless links are fast."""
    spec, fast = forecast.task, forecast.network != "internet" and not forecast.expected.upload_mbit
    if fast or not forecast.gradient_seconds:
        return 1
    capacity.check_founders_memory(least_floats(spec))
    with stages() as tell:
        tell("choosing the length of a round")
        task = load_task(spec, Machine(Shelf(shards).path, founding_threads(spec)))
        length = replace(forecast, tensors=task.table()).best_length(gradients)
        return length if length > 1 and may_be_exact(spec, task, shards) else 1
