"""What a starting peer has found on its disk."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from swarmgrad.protocol.core_jobs import WalRecord
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.sync.gaps import Gaps
from swarmgrad.protocol.types.commits import Commit


@dataclass(frozen=True)
class Memory:
    view: View
    tail: Sequence[Commit]
    """The commits since the first step of the last published checkpoint, and at least the last one."""
    record: WalRecord | None
    blank: bool
    """The disk was lost or damaged."""
    gaps: Gaps = field(default_factory=Gaps)
    unproven: bool = False
    """Nothing outside the disk shows that it is not an old copy."""
    copied: bool = False
    """It is unproven, and its files are not those that I wrote, as after a restore from a backup."""
    owners_word: bool = False
    """My owner says that no other copy has run, and that nobody has a later block."""
    pruned: bool = False
    """My unbroken ledger begins after the first block."""
    age: float = 0.0
    """The seconds since my invitation was made or I was last abreast, by this machine's wall clock."""
    elapsed: Callable[[], float] | None = None
    """How far that clock has moved since `age` was read. By default it keeps the protocol's time."""
    spare_steps: int = 0
    """The blocks of so many steps would fit, beyond those that I always keep."""
