"""Fitting a successor into the volunteer's disk limit, beside the runs that the folder keeps."""

from contextlib import closing, suppress

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import stored_view
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup.capacity import amount, history_needed
from swarmgrad.node.storage.shelf import shelved_bytes
from swarmgrad.node.storage.store import EARLIER, earlier_bytes, file_bytes, ledger_bytes
from swarmgrad.node.succession.lineage import held_runs
from swarmgrad.node.succession.source import Opener
from swarmgrad.protocol.types.run import Run
from swarmgrad.terminal import say


def make_room(home: Home, successor: Run, settings: Settings, open_source: Opener) -> None:
    """Prune old steps if the limit calls for it. Every run keeps its ledger and its last step regardless."""

    def excess() -> int:
        taken = ledger_bytes(home.path) + file_bytes(home.packs, "*") + earlier_bytes(home.path)
        return 0 if settings.archive else taken + history_needed(successor, settings) - settings.disk_bytes

    for folder in *held_runs(home), home:
        if excess() > 0:
            # A run that cannot be read may need all of its packs, so it keeps them.
            with suppress(Invalid, UserError), closing(open_source(folder, home)) as source:
                source.prune(successor)
    if (more := excess() + _data_left_behind(home, successor, settings)) > 0:
        say(f"With what it keeps of earlier runs, this folder can exceed its disk limit by {amount(more)}.")
        say(f"Delete those that you no longer need from {home.path / EARLIER}, or raise --disk-gb.")


def _data_left_behind(home: Home, successor: Run, settings: Settings) -> int:
    """It may hold last copies, so it is kept whatever the limit is."""
    view = None if settings.data_bytes is None else stored_view(home)
    if view is None or view.run.task.has_batches_of(successor.task):
        return 0
    return shelved_bytes(home.shards, view.run.task)
