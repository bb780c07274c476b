"""Which steps a run held when its folder left it. For the present run, the event log says that."""

from contextlib import suppress

import msgspec

from swarmgrad.errors import Invalid
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import Milestone, milestones_of_kept
from swarmgrad.node.sectors import read_whole
from swarmgrad.node.storage.files import write_durably
from swarmgrad.node.storage.packs import numbers_in
from swarmgrad.node.storage.pruning import KINDS, pruned_below
from swarmgrad.node.storage.store import DATABASE, EARLIER

FILE = f"{DATABASE}.held"
"""It goes wherever the database goes."""


def is_kept(folder: Home) -> bool:
    """Whether it is a run that a peer's folder has left."""
    is_left = (folder.path / FILE).exists() or folder.path.resolve().parent.name == EARLIER
    return is_left and not folder.events_file.exists()


def log_in_its_place(folder: Home) -> list[Milestone]:
    """Release 0.5.0 took no inventory, so the runs that it has left are held to their peer's log."""
    return [] if (folder.path / FILE).exists() else milestones_of_kept(folder)


def take(folder: Home) -> None:
    """A full disk must not keep a folder from leaving its run, which then has no inventory."""
    (folder.path / FILE).unlink(missing_ok=True)
    held = {kind: sorted(numbers_in(folder.packs, kind)) for kind in KINDS}
    with suppress(OSError):
        write_durably(folder.path / FILE, msgspec.json.encode(held))


def check(folder: Home) -> None:
    """Raises `Invalid` if a pack has gone since, unless it was pruned."""
    try:
        held = msgspec.json.decode(read_whole(folder.path / FILE), type=dict[str, set[int]])
    except FileNotFoundError:
        return
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Invalid(f"{folder.path / FILE} is damaged: `swarmgrad join --repair` writes it anew") from error
    for kind in KINDS:
        lacking = held.get(kind, set()) - numbers_in(folder.packs, kind)
        first = pruned_below(folder.path / DATABASE, kind)
        if lost := sorted(step for step in lacking if step >= first):
            raise Invalid(
                f"the {kind} of step {lost[0]} is missing, and {len(lost)} in all: "
                "restore its packs, or give them up with `swarmgrad join --repair`"
            )
