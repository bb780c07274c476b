"""Gathers what the model card of an export says from a peer's folder."""

from argparse import Namespace
from contextlib import suppress

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute.figures import figures
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.rules.training import credit
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.model_card import Contributor, ModelCard

Credits = tuple[int, list[Contributor]]
"""The ledger's last step, and each member's work up to it."""
NO_CREDITS: Credits = 0, []


def credits_in(reader: Reader) -> Credits:
    try:
        state = reader.despite_damage(reader.view).state
    except Invalid:
        return NO_CREDITS
    members, names, training = len(state.membership.members), state.membership.names, state.training
    batches = credit.batches(training.credit, members) + credit.batches(training.checked, members)
    return training.step, [Contributor(n, names.get(PeerId(n), ""), x) for n, x in enumerate(batches)]


def card_of(
    reader: Reader, run_id: bytes, model: Model, weights: Vector, credits: Credits, arguments: Namespace
) -> ModelCard:
    """`weights` are what the export holds of `model`."""
    run, loss = reader.run, None
    with suppress(UserError):  # The held-out data may be gone.
        loss = figures(reader.task, weights).get("loss")
    return ModelCard(
        run.name,
        run_id.hex(),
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
