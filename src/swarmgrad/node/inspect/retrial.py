"""Trying a ban again, offline, from the exhibits that a peer has stored."""

from dataclasses import dataclass, replace

from swarmgrad.errors import UserError
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.rules import cases, evidence, gradients
from swarmgrad.protocol.rules.state import News, State
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import Finding, require
from swarmgrad.protocol.types.statements import Charge, Input, read_as
from swarmgrad.tasks.calibrate import self_test


@dataclass
class Ban:
    news: News
    height: int
    state: State
    """As the jury knew it, before that block."""
    gap: float | None = None
    """How wrong the disputed work is, if this machine measured it."""
    obstacle: str = ""
    """Why it could not, in which case the ban rests on the jury's certificate."""

    @property
    def disputed_input(self) -> Input | None:
        case = self.news.case
        if case is None or case.charge is not Charge.GRADIENT:
            return None
        return read_as(cases.accusation_of(case).statement, Input)

    @property
    def needs_step(self) -> int | None:
        """The step whose parameters a retrial needs."""
        return given.step - 1 if (given := self.disputed_input) else None


def retry(ban: Ban, reader: Reader, view: View, model: Model | None) -> None:
    """Fill in the gap or the obstacle. `model` is at `ban.needs_step`, if that step is held.

    A ban without a case is for two signed versions of a message, which its block holds and proves.
    """
    case, run = ban.news.case, reader.run
    if case is None:
        return
    view = replace(view, state=ban.state)
    accusation, given = cases.accusation_of(case), ban.disputed_input
    wanted = evidence.exhibits(view, accusation)
    blobs = [blob for name, size in wanted if (blob := reader.store.read(name)) and blob.size == size]
    if len(blobs) < len(wanted):
        ban.obstacle = "this peer does not hold the exhibits"
        return
    gradient = None
    if given:
        if model is None or model.state_hash() != given.state_hash:
            ban.obstacle = f"this peer does not hold the parameters from before step {given.step}"
            return
        try:
            if first := reader.history.checkpoint(run.start):
                self_test(reader.task, first.parameters, run.calibration, run.seed)
            spec = gradients.signed(view, accusation.statement)
            whole = reader.task.contribution(model.parameters, spec.batch_seed, spec.effort)
            gradient = view.codec(given.columns).take(given.column, whole)
        except UserError as error:
            ban.obstacle = str(error)
            return
    ban.gap = evidence.measure(view, accusation, blobs, gradient)
    # Machines differ, so only the opposite finding refutes a jury. Exact arithmetic has no other.
    opposite = Finding.GUILTY if ban.news.reason == "false accusation" else Finding.INNOCENT
    require(
        evidence.finding_for(ban.gap, run.calibration) is not opposite,
        f"the evidence does not support the ban of peer {ban.news.peer} in block {ban.height}",
    )
