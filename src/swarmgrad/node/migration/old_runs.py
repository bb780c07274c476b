"""What a migration needs of a run of an earlier format."""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from math import inf, isfinite

from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import last_logged_step
from swarmgrad.node.migration.damage import Damage
from swarmgrad.node.succession.checks import Knowledge
from swarmgrad.protocol.types.run import Member, Rules, Run
from swarmgrad.tasks.base import Task, Vector


class OldRun(ABC):
    """Opening one checks every certificate of its ledger, and changes nothing."""

    format: int
    steps: int
    """The ledger's last step."""
    blocks: int
    floats: int
    has_rounds: bool
    members: Sequence[Member]
    """All but the banned."""
    voters: set[bytes]
    """The keys of those with seats after the last block."""
    damage: Damage | None
    """If there is some, all else that is known comes from the blocks before it."""
    doubts: Sequence[str] = ()
    """What `changes` could not compare, in words."""

    @abstractmethod
    def successor(self, at_step: int | None = None) -> tuple[Run, list[Blob]]:
        """The run that continues it, and the first checkpoint if that must be stored.

        `at_step` is the owner's choice, where a loss that has blown up leaves one.
        """

    @abstractmethod
    def accept(self, record: bytes) -> tuple[int, Sequence[bytes]]:
        """Check the certificates of a further block. Returns its step, and the digests of its slices."""

    @abstractmethod
    def knowledge(self, successor: Run) -> Knowledge:
        """What the folder has to check another member's successor against."""

    @abstractmethod
    def changes(self, successor: Run) -> Iterable[str]:
        """The settings that `successor` changes and a migration would not, in words."""

    @abstractmethod
    def prune(self, first_loss: float) -> None:
        """If the last step is good, delete the history before the last checkpoint that replays to it."""

    @abstractmethod
    def close(self) -> None: ...


def rules_after(rules: Rules, step: int) -> Rules:
    """Only a run's very first step waits for a number of peers."""
    return replace(rules, min_peers=1, planned_peers=1) if step else rules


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
            f"{home.path} {model}, and has saved step {saved:,}: add --follow with the run.bin of a "
            "migrated member, or first catch up with the earlier release"
        )
