"""Why a run takes no step although its ledger goes on, in words for a volunteer. No rule reads this."""

from collections.abc import Collection
from typing import NamedTuple

from swarmgrad.protocol.rules import course, roll, seats, standing, tallies, workers
from swarmgrad.protocol.rules.state import Census, Try
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.run import PeerId, name_peers

SETBACKS = 2
"""One failed try is usual when a member goes, and the next one does without it."""


class Stall(NamedTuple):
    reason: str = ""
    missing: frozenset[PeerId] = frozenset()
    """The members that the run waits for."""


def cause(view: View) -> Stall:
    """Its reason is empty if nothing in the ledger holds the run up, or if the run is paused or has ended."""
    state, training = view.state, view.state.training
    if training.ending or view.paused:
        return Stall()
    if not course.may_train(view.rules, state):
        return _lack_of_members(view)
    if training.current is None:
        return _lack_of_crews(view)
    if training.setbacks >= SETBACKS and training.previous:
        reason, missing = _failure(view, training.previous)
        return Stall(f"the last {training.setbacks} tries at a step have failed: {reason}", missing)
    return Stall()


def _waiting_for(reason: str, members: Collection[PeerId]) -> Stall:
    return Stall(f"{reason}; missing: {name_peers(members)}" if members else reason, frozenset(members))


def _lack_of_members(view: View) -> Stall:
    state, rules = view.state, view.rules
    members = roll.members(state)
    needed = max(rules.min_peers, seats.floor(rules, Census(roll.planned_size(rules, state), frozenset())))
    floor = seats.floor(rules, state.roll.census)
    may_begin_without = len(state.seats.voters) >= floor
    if rules.min_peers <= len(members) < floor:
        return Stall(
            f"{len(members)} of the {floor} peers that the run needs have joined, since it counts all "
            "who are expected. If they will not come, the organizer runs `swarmgrad invite --withdraw-unused`"
        )
    if rules.min_peers <= len(members) < needed and may_begin_without and roll.newcomers(state):
        return Stall(
            f"{len(members)} peers have joined, and the run begins once no other has come for a minute. "
            f"Newcomers train once there are {needed}, or once the unused invitations are withdrawn"
        )
    if len(members) < needed:
        return Stall(f"{len(members)} of the {needed} peers that the run needs have joined")
    absent = [member for member in members if not roll.is_here(state, member)]
    return _waiting_for("the run begins once the members who have joined are ready to vote", absent)


def _lack_of_crews(view: View) -> Stall:
    state, rules = view.state, view.rules
    free, census = workers.free(rules, state), state.roll.census
    needed = workers.fewest_for_a_crew(rules, state)
    if len(free) >= needed:
        return Stall()
    lacking = (census.members & roll.members(state)) - free.keys()
    reason = f"too few members can train: a crew needs {needed}, and {len(free)} can"
    if waiting := [member for member in lacking if standing.only_votes(state, member)]:
        reason += f". After two wrong results, {name_peers(waiting)} must run `swarmgrad resume --mended`"
    return _waiting_for(reason, lacking)


def _failure(view: View, attempt: Try) -> Stall:
    if attempt.plan and attempt.plan.updates:
        return Stall("the members could not exchange their results in time")
    for work in attempt.works:
        if sum(claim.result.kind != "missing" for claim in work.claims) > 1:
            who = name_peers(tallies.has_signed(work))
            return Stall(f"{who} get different results for the same batches, so one machine may be faulty")
    if silent := {member for work in attempt.works for member in work.missed - tallies.has_signed(work)}:
        return _waiting_for("no crew finished its batches in time", silent)
    lacking = [claim for work in attempt.works for claim in work.claims if claim.result.kind == "missing"]
    if any(claim.result.value for claim in lacking):
        away = [source for source in view.rules.sources if not roll.is_here(view.state, source)]
        return _waiting_for("the crews could not get the data of their batches", away)
    if short := {member for claim in lacking for member in claim.signers}:
        return _waiting_for("some members lacked the memory for their batches", short)
    return Stall("the task has failed on the crews' batches")
