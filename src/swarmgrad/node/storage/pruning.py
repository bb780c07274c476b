"""How far a peer has pruned, so that `verify` can tell pruning from loss.

The number is in the name of an empty file, since pruning must work on a full disk. The file is named after
the database, and goes wherever that goes.
"""

from pathlib import Path

from swarmgrad.node.storage.files import sync_directory

KINDS = "aggregate", "checkpoint"


def _marks(database: Path, kind: str) -> dict[int, Path]:
    paths = database.parent.glob(f"{database.name}.pruned-{kind}.*")
    return {int(path.suffix[1:]): path for path in paths if path.suffix[1:].isdecimal()}


def pruned_below(database: Path, kind: str) -> int:
    return max(_marks(database, kind), default=0)


def mark_pruned(database: Path, kind: str, below: int) -> None:
    """Call before the packs are deleted."""
    if kind in KINDS and below > max(marks := _marks(database, kind), default=0):
        path = database.with_name(f"{database.name}.pruned-{kind}.{below}")
        if marks:
            marks[max(marks)].rename(path)
        else:
            path.touch()
        sync_directory(database.parent)
