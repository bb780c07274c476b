"""How far a peer has pruned, so that `verify` can tell pruning from loss."""

from pathlib import Path

from swarmgrad.node.storage.numbers import read_number, write_number

KINDS = "aggregate", "checkpoint"


def pruned_below(database: Path, kind: str) -> int:
    return read_number(database, f"pruned-{kind}")


def mark_pruned(database: Path, kind: str, below: int) -> None:
    """Call before the packs are deleted."""
    if kind in KINDS and below > pruned_below(database, kind):
        write_number(database, f"pruned-{kind}", below)
