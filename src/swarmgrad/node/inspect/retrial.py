"""Trying a ban again, offline, from the exhibits that a peer has stored."""

from dataclasses import dataclass, replace

from swarmgrad.errors import UserError, describe
from swarmgrad.node.compute.calculator import Calculator
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.jobs import Unsteady
from swarmgrad.protocol.rules.state.state import LedgerEvent, State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.trials import cases, claims, evidence
from swarmgrad.protocol.rules.trials.claims import Claim
from swarmgrad.protocol.types.blocks import Finding
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.statements import Charge, Input
from swarmgrad.tasks.founding.calibrate import self_test


@dataclass
class Ban:
    news: LedgerEvent
    height: int
    state: State
    """As the jury knew it, before that block."""
    finding: Finding | None = None
    """This machine's own, if it has computed the disputed work."""
    obstacle: str = ""
    """Why it could not, in which case the ban rests on the jury's certificate."""

    @property
    def disputed_input(self) -> Input | None:
        case = self.news.case
        if case is None or case.charge is not Charge.GRADIENT:
            return None
        return gradients.disputed(cases.accusation_of(case))[1]

    @property
    def needs_step(self) -> int | None:
        """The step whose parameters a retrial needs."""
        return given.step - 1 if (given := self.disputed_input) else None


def retry(ban: Ban, reader: Reader, view: View, model: Model | None) -> None:
    """Fill in the finding or the obstacle. `model` is at `ban.needs_step`, if that step is held.

    A ban without a case is for two signed versions of a message, which its block holds and proves.
    """
    case = ban.news.case
    if case is None:
        return
    view = replace(view, state=ban.state)
    accusation, given = cases.accusation_of(case), ban.disputed_input
    wanted = evidence.exhibits(view, accusation)
    blobs = [blob for name, size in wanted if (blob := reader.store.read(name)) and blob.size == size]
    if len(blobs) < len(wanted):
        ban.obstacle = "this peer does not hold the exhibits"
        return
    claim = Claim(view, accusation, blobs)
    if given is None:
        ban.finding = claims.check(claim)
    elif model is None or model.state_hash() != given.state_hash:
        ban.obstacle = f"this peer does not hold the parameters from before step {given.step}"
        return
    else:
        try:
            ban.finding = _judge_gradient(claim, reader, model)
        except UserError as error:
            ban.obstacle = str(error)
            return
    opposite = Finding.GUILTY if ban.news.reason == "false accusation" else Finding.INNOCENT
    require(
        ban.finding is not opposite,
        f"the evidence does not support the ban of peer {ban.news.peer} in block {ban.height}",
    )


def _judge_gradient(claim: Claim, reader: Reader, model: Model) -> Finding:
    """As a juror does. Raises `UserError` if this machine cannot be trusted to."""
    run, task = reader.run.founded, reader.task_at(reader.run.start)
    if run.start_is_prunable:
        self_test(task, None, run.calibration, run.seed)
    elif first := reader.history.checkpoint(run.start):
        self_test(task, first.parameters, run.calibration, run.seed)
    task = reader.task_at(model.step + 1)
    calculator = Calculator(
        run,
        lambda at, seed: task.gradient(at, seed, 1.0),
        lambda at, spec: task.mean(at, spec.batch_seeds, spec.effort, spec.step),
    )
    result = calculator.judge(model.parameters, claim)
    if result is None:
        raise UserError(describe(MemoryError()))
    if isinstance(result, Unsteady):
        raise UserError(result.reason)
    return result
