"""What a migration needs of a run of an earlier format."""

from abc import ABC, abstractmethod
from collections.abc import Iterable
from typing import ClassVar

from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import last_logged_step
from swarmgrad.node.migration.damage import Damage
from swarmgrad.node.succession.checks import Knowledge
from swarmgrad.protocol.types.run import Rules, Run


class OldRun(ABC):
    """Opening one checks every certificate of its ledger, and changes nothing."""

    format: ClassVar[int]
    steps: int
    """The ledger's last step."""
    blocks: int
    damage: Damage | None
    """If there is some, all else that is known comes from the blocks before it."""

    @abstractmethod
    def successor(self) -> tuple[Run, list[Blob]]:
        """The run that continues it, and the first checkpoint if that must be stored."""

    @abstractmethod
    def knowledge(self, successor: Run) -> Knowledge:
        """What the folder has to check another member's successor against."""

    @abstractmethod
    def changes(self, successor: Run) -> Iterable[str]:
        """Whatever `successor` changes that a migration would not, in words."""

    @abstractmethod
    def close(self) -> None: ...


def rules_after(rules: Rules, step: int) -> Rules:
    """Only a run's very first step waits for a number of peers, and unused invitations lapse."""
    return replace(rules, min_peers=1, planned_peers=1) if step else rules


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
