"""Gathers what the model card of an export says from a peer's folder."""

from argparse import Namespace
from contextlib import suppress

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute.figures import figures
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.numeric.model import Model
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
    earned = ((peer, each) for peer, each in state.workers.credit.items() if peer not in state.roll.banned)
    return state.training.step, [Contributor(n, state.roll.profiles[n].name, x) for n, x in sorted(earned)]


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
