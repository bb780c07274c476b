"""What a migration needs of a run of an earlier format."""

from abc import abstractmethod
from collections.abc import Iterator
from math import inf, isfinite

from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.formats.damage import Damage
from swarmgrad.node.formats.hand_on import Roll
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import last_logged_step
from swarmgrad.node.succession.origin import with_places
from swarmgrad.node.succession.source import Source
from swarmgrad.protocol.types.run import Rules, Run
from swarmgrad.tasks.base import Task, Vector

REVISION = 2
"""The rules under which a migrated run begins. Revision 1 does not count the invited from the first block."""
FOLLOW = "follow a member who has migrated, with `swarmgrad join` and its line"


class OldRun(Source):
    """Opening one checks every certificate of its ledger."""

    format: int
    steps: int
    """The ledger's last step."""
    blocks: int
    has_rounds: bool
    damage: Damage | None
    """If there is some, all else that is known comes from the blocks before it."""

    @abstractmethod
    def successor(self, at_step: int | None = None) -> tuple[Run, list[Blob]]:
        """The run that continues it, and the first checkpoint if that must be stored.

        `at_step` is the owner's choice, where a loss that has blown up leaves one.
        """

    def end_of_rounds(self, successor: Run) -> Iterator[str]:
        if self.has_rounds and not successor.task.has_rounds:
            yield f"it goes on without local rounds, in single steps up to step {successor.steps:,}"

    def may_prune_for(self, successor: Run) -> bool:
        """A run that is damaged, or that has later steps than its successor, may need its older ones."""
        return not self.damage and successor.start >= self.steps


def saved_step(home: Home, steps: int, damage: Damage | None) -> int:
    return max(steps, damage.saved if damage else 0, last_logged_step(home))


def rules_after(rules: Rules, step: int, roll: Roll) -> Rules:
    """Only a run's very first step waits for the organizer's number of peers."""
    return with_places(replace(rules, min_peers=1, planned_peers=1) if step else rules, roll)


def measure_first_loss(task: Task, untrained: Vector | None) -> float:
    """Format 3 recorded none. Members must agree on it, so it has two digits, and must repeat."""
    loss, again = (task.loss(task.initial() if untrained is None else untrained) for _ in range(2))
    return float(f"{loss:.2g}") if isfinite(loss) and loss == again else inf


class ModelIsBehind(UserError):
    pass


def check_reached(home: Home, held: int | None, saved: int) -> None:
    """A successor that started from an earlier model would lose the later steps for good."""
    saved = max(saved, last_logged_step(home))
    if held != saved:
        model = "holds no model" if held is None else f"holds the model only up to step {held:,}"
        raise ModelIsBehind(
            f"{home.path} {model}, and has saved step {saved:,}: {FOLLOW}, "
            "or first catch up with the earlier release"
        )
