"""How a step enters the ledger, with the published hash of the model that it starts from."""

from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import evidence, queue, standing, tallies
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.state import Training, Try
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import StepRecord
from swarmgrad.protocol.types.entries import Model, Publication, Result, Step
from swarmgrad.protocol.types.jobs import Plan
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import Run


def checkpoint_is_due(run: Run, step: int) -> bool:
    return step > run.start and (step - run.start) % run.rules.checkpoint_steps == 0


def progress(run: Run, training: Training) -> int:
    """How far the optimizer's schedule has come, in batches. In a run by batches a short step counts less."""
    workload = run.rules.workload
    if workload.total_batches:
        return run.epochs_since * workload.step_batches + training.queue.counted
    return training.step * workload.step_batches


def record_of(draft: Draft, plan: Plan, roots: tuple[bytes, ...]) -> StepRecord:
    """That of the next step, if it has this plan and these slices."""
    training, workload, batches = draft.state.training, draft.rules.workload, len(plan.batches)
    record = StepRecord(
        training.step + 1, roots, batches, workload.step_batches, progress(draft.run, training)
    )
    if draft.state.revision < 2:
        return record
    return replace(record, stride=batches if workload.total_batches else record.divisor, planned=plan.divisor)


def oldest_needed(view: View, step: int) -> int:
    """The first step that a model at this one may have to go back to, for a trial or a restart."""
    return min(step - 1, view.checkpoint[0])


def enter(draft: Draft, step: Step) -> None:
    training, attempt, domain = draft.state.training, draft.state.training.current, draft.domain
    if not (attempt and attempt.plan and (attempt.number, attempt.phase) == (step.try_number, "exchange")):
        raise Invalid("a step without a plan")
    plan, roots = attempt.plan, tuple(each.root for each in step.slices)
    require(len(roots) == plan.columns, "a step with the wrong number of slices")
    _check_model(draft, step.before)
    draft.check_quorum(step.stored, domain.stored(attempt.number, roots, step.before))
    names = plan.slice_names(domain.run_id)
    for each in step.slices:
        signers = draft.signers_of(each.signed)
        require(attempt.certifies(signers), "a slice without enough signers")
    draft.check_shares(
        (each.signed, domain.share(attempt.number, name, Result("root", each.root)))
        for name, each in zip(names, step.slices, strict=True)
    )

    _publish(training, step.before)
    for name, root in zip(names, roots, strict=True):
        evidence.settle(draft, attempt, name, root)
    take(draft, attempt, plan, roots)


def take(draft: Draft, attempt: Try, plan: Plan, roots: tuple[bytes, ...]) -> None:
    """What a valid step does to the state. Members also do this to a draft, to foresee their next jobs."""
    training = draft.state.training
    attempt.phase = "stepped"
    training.last_step = record_of(draft, plan, roots)
    training.step += 1
    queue.count(training, plan.batches)
    credit, counted = draft.state.workers.credit, {update.job for update in plan.updates}
    for work in attempt.works:
        # Helpers earn nothing, since anybody can copy a root into a certificate.
        signers = tallies.signers_of(work, work.certified).intersection(work.crew)
        for signer in signers if work.job in counted and not work.is_trial else ():
            credit[signer] = credit.get(signer, 0) + len(work.job.batches)
            standing.count_job(draft.state, signer)


def enter_publication(draft: Draft, entry: Publication) -> None:
    training = draft.state.training
    require(not training.published or training.published[0] < training.step, "a hash that is published")
    _check_model(draft, entry.model)
    draft.check_quorum(entry.signed, draft.domain.publication(entry.model))
    _publish(training, entry.model)


def _check_model(draft: Draft, model: Model) -> None:
    training = draft.state.training
    require(model.step == training.step, "the hash of another step")
    has_checkpoint = model.checkpoint is not None
    require(has_checkpoint == checkpoint_is_due(draft.run, model.step), "a misplaced checkpoint")
    if training.published and training.published[0] == model.step:
        same_checkpoint = model.checkpoint in (None, training.checkpoint[1])
        require(same_checkpoint and training.published[1] == model.state_hash, "a second hash for one step")


def _publish(training: Training, model: Model) -> None:
    training.published = model.step, model.state_hash
    if model.checkpoint is not None:
        training.checkpoint = model.step, model.checkpoint
