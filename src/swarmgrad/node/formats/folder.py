"""What the reader of every released format offers."""

from abc import ABC, abstractmethod
from pathlib import Path
from typing import Any

from swarmgrad.node.formats.damage import Damage, height_reached
from swarmgrad.node.formats.hand_on import HandOn, Roll
from swarmgrad.node.formats.records import require
from swarmgrad.node.storage.store import DATABASE


class OldFolder(ABC):
    """It changes nothing. Opening one checks every certificate, and raises `Invalid` if one is wrong."""

    path: Path
    run_id: bytes
    fields: dict[str, Any]
    """The whole run file as plain values."""
    format: int
    blocks: int
    steps: int
    """The ledger's last step."""
    damage: Damage | None
    """The damaged block that ends the ledger early, if any. All else comes from the blocks before it."""

    @abstractmethod
    def close(self) -> None: ...

    @abstractmethod
    def roll(self) -> Roll: ...

    @abstractmethod
    def hand_on(self, step: int) -> HandOn:
        """What a new run takes over if it starts after this step."""

    def check_ledger(self) -> None:
        """Raises `Invalid` for the damage that opening has passed over."""
        damaged = self.damage.block if self.damage else 0
        require(not damaged, f"block {damaged:,} of the ledger in {self.path} is damaged")
        reached = height_reached(self.path) if (self.path / DATABASE).exists() else 0
        require(
            reached <= self.blocks,
            f"the ledger in {self.path} ends at block {self.blocks:,}, but had reached block {reached:,}",
        )
