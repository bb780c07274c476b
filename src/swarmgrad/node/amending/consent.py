"""Whether an amendment stays within what a peer's owner has agreed to."""

from contextlib import suppress

from swarmgrad.errors import UserError
from swarmgrad.node.amending.answers import Answers, read_answers
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import capacity
from swarmgrad.node.succession.changes import replaces_model
from swarmgrad.protocol.rules import amending
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.amendments import Amended
from swarmgrad.protocol.types.run import Run


def excess(settings: Settings, old: Run, new: Run) -> str:
    """What the `new` settings ask of this volunteer beyond the `old`, if anything."""
    if new.task.batch_bytes != old.task.batch_bytes:
        return "its batches have another size, which changes the upload"
    if replaces_model(old.task, new.task):
        return "it replaces files that may hold the model"
    least = capacity.least_disk(new, settings)
    if not settings.archive and least > max(settings.disk_limit, capacity.least_disk(old, settings)):
        return f"it needs {capacity.amount(least)} of disk, which is over --disk-gb"
    return ""


def objection(home: Home, settings: Settings, answers: Answers, view: View) -> str:
    """Why this peer does not consent to the pending amendment, if it does not."""
    pending = view.state.amendments.pending
    if pending is None or answers.accepted == pending.motion.number:
        return ""
    if answers.refused == pending.motion.number:
        return "you have refused it"
    old, new = view.run, amending.proposed(view, pending.motion)
    added = 0 if new.task.has_data_of(old.task) else new.task.disk_bytes
    if settings.archive and added > capacity.free_disk(home.path):
        return f"its data takes {capacity.amount(added)}, and less is free"
    return excess(settings, old, new) or "you joined with --ask" * settings.ask


def reason_to_sit_out(home: Home, settings: Settings, key: bytes, view: View) -> str:
    """There is one while an amendment is in effect that needs the owner's consent, and lacks it."""
    if not view.state.amendments.editions or key == view.run.inviter:
        return ""
    answers = read_answers(home, view.domain.run_id)
    for new in view.run.versions:
        if not isinstance(new, Amended) or (number := new.edition.number) <= answers.accepted:
            break
        old = new.before
        if (new.task, new.optimizer) == (old.task, old.optimizer) and new.steps <= old.steps:
            continue
        refusal = "you have refused it" * (answers.refused == number)
        if reason := refusal or excess(settings, old, new) or "you joined with --ask" * settings.ask:
            return f"amendment {number} is in effect, and {reason}: `swarmgrad amend --accept` agrees to it"
    return ""


def reshared(settings: Settings, run: Run) -> Settings:
    """The same limit on the disk, divided to suit the run as amended."""
    if isinstance(run, Amended) and settings.ledger_bytes:
        with suppress(UserError):
            return capacity.with_disk_limit(settings, run, settings.disk_limit)
    return settings
