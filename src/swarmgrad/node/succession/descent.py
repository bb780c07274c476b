"""Whether each run in a folder begins with the model, members and bans of the kept run that it continues."""

from contextlib import closing
from typing import NamedTuple

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.succession.following import starts_with
from swarmgrad.node.succession.lineage import held_runs
from swarmgrad.node.succession.source import Current, Opener, Source
from swarmgrad.node.succession.swap import is_current
from swarmgrad.protocol.types.run import Origin, Run


class Handover(NamedTuple):
    run_id: bytes
    origin: Origin
    is_checked: bool
    """False if the folder lacks the earlier run, or its model of that step cannot be computed here."""


def check_descent(home: Home, open_source: Opener) -> list[Handover]:
    """Raises `Invalid` if a successor of today's format contradicts its source."""
    held = {folder.run_blob().digest: folder for folder in (*held_runs(home), home)}
    found = []
    for run_id, folder in held.items():
        if is_current(folder) and (origin := (run := folder.run()).origin):
            is_checked = False
            if origin.run_id in held:
                with closing(open_source(held[origin.run_id], home)) as source:
                    is_checked = _compare(run, origin, source, f"run {run_id.hex()[:12]}")
            found.append(Handover(run_id, origin, is_checked))
    return found


def _compare(run: Run, origin: Origin, source: Source, name: str) -> bool:
    """Either may have more members, since a follower can be behind and an earlier run can be resumed."""
    pairs = zip(run.founders, source.members, strict=False)
    if any((new.key, new.bls_key) != (old.key, old.bls_key) for new, old in pairs):
        raise Invalid(f"{name} has other members than the run that it continues")
    if isinstance(source, Current) and (then := source.view_after(origin.step)):
        # Later blocks with the same last step may have come after the founding.
        stepped_at, banned = then.state.training.stepped_at, then.state.roll.banned
        if any(height <= stepped_at and peer not in origin.banned for peer, height in banned.items()):
            raise Invalid(f"{name} lacks a ban of the run that it continues")
    try:
        model = source.first_model(run)
    except UserError:  # Its first parameters come from a task that does not load here.
        return False
    if model and not starts_with(run, origin, model):
        raise Invalid(f"{name} does not begin with step {origin.step} of the run that it continues")
    return model is not None
