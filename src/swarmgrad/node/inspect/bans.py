"""Checking a ban offline, by computing the job whose result the member got wrong."""

from dataclasses import dataclass, field

from swarmgrad.errors import UserError, describe
from swarmgrad.node.compute.updates import compute_update, slice_of
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.protocol.rules import evidence
from swarmgrad.protocol.rules.events import Conviction
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.amendments import as_of
from swarmgrad.protocol.types.jobs import Plan, UpdateJob
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.tasks.founding.calibrate import self_test


@dataclass(frozen=True)
class Dispute:
    """What the rules knew of a ban. Its job is either an update, or one column's slice of a plan."""

    conviction: Conviction
    work: UpdateJob | Plan
    column: int = 0

    @classmethod
    def of(cls, conviction: Conviction, before: View, after: View) -> "Dispute":
        for attempt in *evidence.open_tries(before.state), *evidence.open_tries(after.state):
            for work in attempt.works:
                if work.name == conviction.job:
                    return cls(conviction, work.job)
            if attempt.plan and conviction.job in (names := attempt.plan.slice_names(after.domain.run_id)):
                return cls(conviction, attempt.plan, names.index(conviction.job))
        raise AssertionError("the rules convict only over the jobs of open tries")

    @property
    def step(self) -> int:
        """That of the model from which the job starts."""
        return (self.work.updates[0].job if isinstance(self.work, Plan) else self.work).step


@dataclass
class Ban:
    peer: PeerId
    height: int
    dispute: Dispute | None = None
    """It is None if the folder lacks the state before the ban's block."""
    obstacle: str = "this peer lacks the ledger's state from before the ban"
    """Why this machine could not compute the job. It is empty once it has, and has got the certified root."""
    earlier: list["Ban"] = field(default_factory=list)
    """The two convictions before a third, if the folder has their blocks. Each is checked like a ban."""


def recompute(ban: Ban, reader: Reader, model: BoundedModel | None) -> None:
    """`model` is at the dispute's step, if that step is held. Raises `Invalid` if the member was right."""
    if (dispute := ban.dispute) is None:
        return
    if model is None:
        ban.obstacle = f"this peer does not hold the model of step {dispute.step}"
        return
    try:
        root = _root(dispute, reader, model)
    except Exception as error:  # The task is anybody's code, and its data may be gone.
        ban.obstacle = describe(error)
        return
    fate = "banned" if dispute.conviction.banned else "convicted"
    require(
        root != dispute.conviction.signed_root,
        f"peer {ban.peer} was {fate} in block {ban.height} for a result that this machine gets too",
    )
    is_certified = root == dispute.conviction.certified_root
    ban.obstacle = "" if is_certified else "this machine gets a third result, so try another one"


def _root(dispute: Dispute, reader: Reader, model: BoundedModel) -> bytes:
    _test_machine(reader)
    plan = dispute.work
    if isinstance(plan, UpdateJob):
        run = as_of(reader.run, plan.edition)
        return compute_update(run, reader.task_of(run), model.parameters, plan, dispute.conviction.job).root
    inputs = []
    for update in plan.updates:
        run, name = as_of(reader.run, update.job.edition), update.job.name(reader.run_id)
        packed = compute_update(run, reader.task_of(run), model.parameters, update.job, name, plan.columns)
        if packed.root != update.root:
            raise UserError("this machine does not get the certified inputs of the sum, so try another one")
        inputs.append(packed.inputs[dispute.column])
    return slice_of(run, model.radii, plan, dispute.conviction.job, dispute.column, inputs).digest


def _test_machine(reader: Reader) -> None:
    """Raises `UserError` if this machine does not compute as the founder's did."""
    run, task = reader.run.founded, reader.task_at(reader.run.start)
    if run.start_is_prunable:
        self_test(task, None, run.calibration, run.seed)
    elif first := reader.history.checkpoint(run.start):
        self_test(task, first.parameters, run.calibration, run.seed)
