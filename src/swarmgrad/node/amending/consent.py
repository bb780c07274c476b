"""Whether an amendment stays within what a peer's owner has agreed to."""

from contextlib import suppress

from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.amending.answers import Answers, read_answers
from swarmgrad.node.amending.mildness import is_mild, shifts_to_higher_rates
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import capacity
from swarmgrad.node.succession.changes import replaces_model
from swarmgrad.protocol.rules import amending, filling
from swarmgrad.protocol.rules.state import Training
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.amendments import Amended
from swarmgrad.protocol.types.run import Run


def excess(settings: Settings, old: Run, new: Run) -> str:
    """What the `new` settings ask of this volunteer beyond the `old`, if anything."""
    if new.task.batch_bytes != old.task.batch_bytes:
        return "its batches have another size, which changes the upload"
    if replaces_model(old.task, new.task):
        return "it replaces files that may hold the model"
    if (held := capacity.job_bytes(new)) > max(filling.JOB_BYTES, capacity.job_bytes(old)):
        return f"its larger jobs take {capacity.amount(held)} of memory"
    least = capacity.least_disk(new, settings)
    if not settings.archive and least > max(settings.disk_limit, capacity.least_disk(old, settings)):
        return f"it needs {capacity.amount(least)} of disk, which is over --disk-gb"
    return ""


def reason_to_ask(settings: Settings, new: Amended, training: Training | None = None) -> str:
    """Why the last amendment of `new` needs the owner's word, even if it fits this machine.

    `training` is how far the run has come, if the amendment is still to take effect.
    """
    old = new.before
    if settings.ask:
        return "you joined with --ask"
    if settings.watching:
        return ""
    if not (settings.any_data or new.task.has_data_of(old.task)):
        return "new data needs your word"
    rises = training is not None and shifts_to_higher_rates(old, new, training)
    if not settings.any_rates and (rises or not is_mild(old, new, new.edition.after)):
        return "a higher rate or another change of the optimizer needs your word"
    if not settings.any_rates and new.rules.workload.step_batches < old.rules.workload.step_batches:
        return "fewer batches in a step need your word"
    return ""


def objection(home: Home, settings: Settings, answers: Answers, view: View) -> str:
    """Why this peer does not consent to the pending amendment, if it does not."""
    pending = view.state.amendments.pending
    if pending is None or answers.accepted == pending.motion.number:
        return ""
    if answers.refused == pending.motion.number:
        return "you have refused it"
    old, new = view.run, amending.proposed(view.run, view.state, pending.motion)
    added = 0 if new.task.has_data_of(old.task) else new.task.disk_bytes
    if settings.archive and added > capacity.free_disk(home.path):
        return f"its data takes {capacity.amount(added)}, and less is free"
    return excess(settings, old, new) or reason_to_ask(settings, new, view.state.training)


def _as_agreed(settings: Settings, answers: Answers, number: int) -> Settings:
    """To join a run is to agree to the data and the rates that its earlier amendments have given it."""
    if answers.joined_after is None or number <= answers.joined_after:
        settings = replace(settings, any_data=True)
    if answers.rates_after is None or number <= answers.rates_after:
        settings = replace(settings, any_rates=True)
    return settings


def unaccepted(settings: Settings, answers: Answers, run: Run) -> dict[int, str]:
    """The run's amendments that need the owner's consent and lack it, the latest first, with the reasons."""
    found = {}
    for new in run.versions:
        if not isinstance(new, Amended) or (number := new.edition.number) <= answers.accepted:
            break
        old = new.before
        if number in (answers.refused, *answers.refused_before):
            found[number] = "you have refused it"
        elif (new.task, new.optimizer, new.rules) != (
            old.task,
            old.optimizer,
            old.rules,
        ) or new.steps > old.steps:
            agreed = _as_agreed(settings, answers, number)
            found[number] = excess(settings, old, new) or reason_to_ask(agreed, new)
    return {number: reason for number, reason in found.items() if reason}


def as_accepted(home: Home, settings: Settings, run: Run, run_id: bytes) -> Run:
    """The run before the first amendment that lacks the owner's consent."""
    if home.identity().key == run.inviter:
        return run
    answers = read_answers(home, run_id)
    return next(version for version in run.versions if not unaccepted(settings, answers, version))


def reason_to_sit_out(home: Home, settings: Settings, key: bytes, view: View) -> str:
    """There is one while an amendment is in effect that needs the owner's consent, and lacks it."""
    if view.state.amendments.editions and key != view.run.inviter and not view.state.training.ending:
        for number, reason in unaccepted(settings, read_answers(home, view.domain.run_id), view.run).items():
            return f"amendment {number} is in effect, and {reason}: `swarmgrad amend --accept` agrees to it"
    return ""


def reshared(settings: Settings, run: Run, shelved: int = 0) -> Settings:
    """The same limit on the disk, divided to suit the run as amended and the data that is `shelved`."""
    is_outgrown = settings.data_bytes is not None and shelved > settings.data_bytes
    if (isinstance(run, Amended) or is_outgrown) and settings.ledger_bytes:
        with suppress(UserError):
            return capacity.with_disk_limit(settings, run, settings.disk_limit, shelved=shelved)
    return settings
