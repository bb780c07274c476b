"""Where few train, trainers and leaders who leave out the true gradients that they dislike."""

from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from unittest.mock import patch

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.jobs import Contribution
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.step.intake import Intake
from swarmgrad.protocol.step.planner import Planner
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import TileList
from swarmgrad.tasks.base import Task, Vector


def leans(task: Task, parameters: Vector, direction: Vector, view: View, peer: PeerId) -> dict[str, float]:
    """How far a trainer's input goes along a direction, by each tactic's measure."""
    spec, codec = gradients.due(view, peer, b""), view.codec()
    true = task.mean(parameters, spec.batch_seeds, spec.effort, spec.step)
    packed = enumerate(codec.encode(true, spec.rounding_key))
    sent = sum(float(codec.decode("input", c, own) @ codec.take(c, direction)) for c, own in packed)
    batches = float(true @ direction)
    return {"calm": 0, "batches": batches, "rounding": sent - batches, "all": sent}


@contextmanager
def choosing(allies: Collection[int], lean: Callable[[Stage, PeerId], float]) -> Iterator[None]:
    """The allies leave out each gradient with a negative `lean`, as far as the ledger lets them."""
    contributed, plan = Intake.contributed, Planner.plan

    def withhold(intake: Intake, own: Contribution | None) -> None:
        stage = intake._stage
        unwanted = own and stage.ctx.me in allies and lean(stage, stage.ctx.me) < 0
        contributed(intake, None if unwanted else own)

    def pick(planner: Planner) -> tuple[TileList, ...] | None:
        columns, stage = plan(planner), planner._stage
        if not columns or stage.ctx.me not in allies:
            return columns
        ranked = sorted(((lean(stage, PeerId(part[0])), part) for part in columns[0]), reverse=True)
        fewest = stage.view.min_contributors
        kept = (part for place, (worth, part) in enumerate(ranked) if worth >= 0 or place < fewest)
        return (tuple(sorted(kept)),) * len(columns)

    with patch.object(Intake, "contributed", withhold), patch.object(Planner, "plan", pick):
        yield
