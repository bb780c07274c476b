"""Which of a folder's earlier runs may hold steps that would be lost with it."""

from contextlib import closing, suppress

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.storage.packs import numbers_in
from swarmgrad.node.succession.lineage import earlier, held_runs, lineage_of


def owed_runs(home: Home) -> list[Home]:
    """As in the present run, an archive owes every step, and another peer only those that lead to no later.

    No member serves an earlier run, so no receipt can settle these.
    """
    handed_on = {earlier(home, run_id).path: step for run_id, step in lineage_of(home).items()}
    if home.settings_file.exists() and home.settings().archive:
        handed_on.clear()
    return [kept for kept in held_runs(home) if _goes_beyond(kept, handed_on.get(kept.path, 0))]


def _goes_beyond(kept: Home, step: int) -> bool:
    """A voter stores a step before it is committed, so the ledger has the last word if it can be read."""
    last = max(numbers_in(kept.packs, "aggregate") | numbers_in(kept.packs, "checkpoint"), default=0)
    if last == step + 1:
        with suppress(Invalid, UserError, OSError), closing(Reader(kept)) as reader:
            last = reader.view().step
    return last > step
