"""A run's way of training: who trains in a step, and on how many batches (journal/crews.md)."""

from fractions import Fraction
from typing import NamedTuple, Self

from swarmgrad.protocol.rules.parts.lines import trainer_count
from swarmgrad.protocol.types.run import Rules, TaskSpec
from swarmgrad.protocol.types.statements import MAX_BATCHES


class Crews(NamedTuple):
    trainers: int
    batches: int
    """Of each. A local round counts as one."""


class Way(NamedTuple):
    """The ledger and every forecast ask this."""

    shares_lines: bool
    """In single steps, one member of each line trains for all of it."""
    most_rounds: int
    """In a step. It is 0 for single steps."""

    @classmethod
    def of(cls, task: TaskSpec, rules: Rules) -> Self:
        return cls(False, rules.trainers) if task.has_rounds else cls(bool(rules.few_train), 0)

    def crews(self, members: int, hostile: int, odds: Fraction, spares: int = 0, reserves: int = 0) -> Crews:
        """A single step holds about as many batches as `members`, and no more than with the `reserves`."""
        if self.most_rounds:
            return Crews(trainer_count(members, hostile, self.most_rounds, odds, spares), 1)
        if not self.shares_lines:
            return Crews(members, 1)
        count = trainer_count(members, hostile, members, odds, spares)
        each = min((members + count // 2) // count, (members + reserves) // count, MAX_BATCHES)
        return Crews(count, max(each, 1))

    def draws_trainers(self, members: int, hostile: int, odds: Fraction) -> bool:
        return bool(self.most_rounds) or self.crews(members, hostile, odds).batches > 1
