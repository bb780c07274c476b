"""The course of a run: when training begins, when the next try opens, and when the run ends."""

from swarmgrad.protocol.rules import (
    amending,
    calls,
    crews,
    dealing,
    queue,
    roll,
    seats,
    standing,
    tries,
    workers,
)
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.state import Census, State
from swarmgrad.protocol.types.run import Rules, Run

LULL_SECONDS = 60
"""Once nobody has joined for so long, unused invitations no longer hold up the first step."""


def advance(draft: Draft) -> None:
    """Call this after a block's entries."""
    state, training = draft.state, draft.state.training
    attempt = training.current
    is_over = tries.conclude(draft)
    amending.count_consent(draft)
    if is_over and not training.ending:
        has_stepped = attempt is not None and attempt.phase == "stepped"
        amending.between_tries(draft, is_last_step=_is_finished(draft), has_stepped=has_stepped)
        if has_stepped:
            queue.hasten_near_the_end(draft.run, state)
        if _is_finished(draft):
            training.ending = "finished"
        elif queue.is_hopeless(draft):
            # The task fails on batch after batch, as it does once a model has diverged.
            training.ending = "failed"
        if training.ending:
            state.amendments.pending = None
    workers.review(state)
    if not is_over:
        return
    if attempt:
        crews.learn(state, attempt)
    calls.conclude(draft)
    if is_training := may_train(draft.rules, state):
        free = crews.answering(state, workers.free(draft.rules, state))
        least = workers.least_signers(draft.rules, state)
        wanted = calls.review(draft, free, least)
        training.current = dealing.new_try(draft, free, least, wanted)
        if wanted and training.current:
            calls.call_for(state, wanted)
    # A pause serves no suspension, unless it would otherwise never end.
    is_served = training.current or (is_training and workers.lack_only_the_suspended(draft.rules, state))
    standing.review(state, is_served=bool(is_served))
    training.tries += 1


def _is_finished(draft: Draft) -> bool:
    if draft.rules.workload.total_batches:
        return queue.is_used_up(draft)
    return draft.state.training.step >= draft.run.steps and not draft.rules.open_ended


def is_stopped(run: Run, step: int, stop_at: int) -> bool:
    """Whether a peer that was told to `stop_at` a step trains no further, although the ledger would go on."""
    has_own_end = run.rules.open_ended or stop_at not in (0, run.founded.steps)
    return has_own_end and step >= run.last_step(stop_at)


def is_complete(state: State) -> bool:
    """Whether the run has ended and its last hash is published, so that no further block is needed."""
    training = state.training
    return bool(training.ending and training.published and training.published[0] == training.step)


def may_train(rules: Rules, state: State) -> bool:
    if state.training.ending or state.amendments.paused_at:
        return False
    return state.training.last_step is not None or has_gathered(rules, state)


def has_gathered(rules: Rules, state: State) -> bool:
    """Whether enough members have joined for the first step."""
    voters, newcomers = len(state.seats.voters), roll.newcomers(state)
    if voters < seats.floor(rules, state.roll.census):
        return False
    if state.training.step:
        # A successor does not wait again for the first members, who have come and may have gone since.
        return len(state.roll.members) >= rules.min_peers
    if len(roll.members(state)) < rules.min_peers:
        return False
    if newcomers:
        return state.clock >= state.admission.admitted_at + LULL_SECONDS
    everybody = Census(roll.planned_size(rules, state), frozenset())
    return voters >= max(rules.min_peers, seats.floor(rules, everybody))
