"""Gathers what the model card of an export says from a peer's folder."""

from argparse import Namespace
from contextlib import suppress

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute.figures import figures
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.migration.last_good import Held, Stored
from swarmgrad.protocol.rules import inheritance
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.model_card import Contributor, ModelCard

Credits = tuple[int, list[Contributor]]
"""The ledger's last step, and each member's work up to it."""
NO_CREDITS: Credits = 0, []


def credits_in(reader: Stored) -> Credits:
    if isinstance(reader, Reader):
        try:
            view = reader.despite_damage(reader.view)
        except Invalid:
            return NO_CREDITS
        record = inheritance.bequest(view.run, reader.run_id, view.state)
    else:
        record = reader.origin(reader.steps, reader.run.task, reader.run.seed)
    each = reader.run.task.local_steps
    earned = ((peer, count * each) for peer, count in record.credit.items() if peer not in record.banned)
    return record.step, [
        Contributor(peer, record.names.get(peer, ("", ""))[0], count) for peer, count in earned
    ]


def card_of(
    held: Held, judge: Task | None, weights: Vector, credits: Credits, arguments: Namespace
) -> ModelCard:
    """`weights` are what the export holds of the model, and `judge` has its step's held-out data."""
    run, model, loss = held.run, held.model, None
    with suppress(UserError):  # The held-out data may be gone.
        loss = figures(judge, weights).get("loss") if judge else None
    return ModelCard(
        run.name,
        held.reader.run_id.hex(),
        model.step,
        model.state_hash().hex(),
        loss,
        run.calibration.initial_loss,
        credited_step=credits[0],
        contributors=credits[1],
        base_model=run.task.options.get("model", "") if run.task.name == "hf" else "",
        is_average=weights is not model.parameters,
        options=[f"--{name}" for name in ("merge", "last") if getattr(arguments, name)],
    )
