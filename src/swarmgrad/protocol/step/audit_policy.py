"""Who audits a gradient in a step, and how thoroughly. journal/audit-policy.md has the measurements."""

from dataclasses import dataclass

from swarmgrad.protocol.rules.state.audits import COVERT_SHARE, MIN_EXPECTED_AUDITS, SAFE_DUTY
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.trials import juries
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId

VOLUNTEER_SHARE, WATCHFUL_VOLUNTEER_SHARE = 0.3, 0.6
"""So many peers with an idle processor audit, drawn or not. Nobody waits for the undrawn."""
BUSY_SHARE = 0.6
"""A machine that is busier than this has no idle processor, however short my own gradient is."""
LARGE_VOTERS, LARGE_SWARM_SHARE = 100, 0.13
"""In a calm swarm of this size, audits stay under an eighth of all the gradients computed."""
SMALL_VOTERS = 32
"""The size below which peers give up gradients only where those are nearly all of a step."""
MAX_ALL_COLUMNS_SHARE = 0.125
SMALL_MODEL_FLOATS = 2_000_000
"""The size up to which any auditor has memory for a second gradient."""


@dataclass(frozen=True)
class Circumstances:
    """What a peer knows of itself at one height."""

    peer: PeerId
    lot: float
    """Its secret draw, between 0 and 1."""
    machine_load: float
    """The share of its processors that are in use."""
    gradient_outlasts_exchange: bool
    """A second gradient would no longer hide behind the step's messages."""
    gradient_fills_step: bool
    """Its gradient is nearly all of a step."""
    fetches_batches: bool = False
    """It does not hold all the data, so whoever it asks for a batch learns its target."""
    timed: bool = True
    """It knows how long its gradient takes."""
    overran: bool = False
    """An audit or a trial of the last height has kept it from beginning this one in time."""
    failed_rounds: int = 0
    judging: bool = False
    """A trial has taken the time that it had for an audit."""


@dataclass(frozen=True)
class AuditPlan:
    audits: bool
    """It recomputes another peer's gradient."""
    drawn: bool = False
    """A block may carry its note of a passed audit."""
    replaces_gradient: bool = False
    """It audits instead of contributing."""
    starts_early: bool = False
    """It recomputes before its target has sent anything."""
    replaces_next_gradient: bool = False
    """Its audit begins too late to end within this step."""
    one_gradient_fits: bool = False
    """The step has time for only one gradient of its own or of another's."""
    may_overrun: bool = False
    """It may compute more than that one. A failed round may have lacked nothing but audits."""
    may_retarget: bool = False
    """It chooses another target if the first has sent no input."""
    all_columns: bool = False
    """It checks every slice of its first target, and not only that of its own column."""
    tile_chance: float = 0.0
    """How often it also recomputes the target's tile, in case the attester was the owner's ally."""


def audit_plan(view: View, me: Circumstances) -> AuditPlan:
    if view.lineup:
        # Every round is checked by its line. Where a line could be captured, secret audits make that a risk.
        drawn = not view.lineup.is_certain and me.lot < view.run.rules.audit_rate
        audits = drawn and view.lineup.has_least_work(me.peer)
        return AuditPlan(audits, starts_early=True, all_columns=True, tile_chance=1.0)
    voters, on_duty = view.grid.voters, me.peer in view.audits.on_duty
    slow = view.effort(me.peer) < FULL_EFFORT

    def is_drawn(failed_rounds: int) -> bool:
        return me.peer in voters and (on_duty or me.lot < view.audits.audit_share(failed_rounds))

    excused = slow and not view.audits.most_are_slow
    # Whether the step counts on it. Where only one is on duty, the swarm is too small for a hostile member.
    secretly_on_duty = len(view.audits.on_duty) > 1 and me.lot < COVERT_SHARE and is_drawn(0)
    counted_on = not excused and ((on_duty or secretly_on_duty) if view.meshed else is_drawn(0))

    # What its time allows.
    few_drawn = len(voters) >= SMALL_VOTERS and (view.audits.alert or view.audits.audit_share(0) < 0.5)
    one_gradient_fits = me.gradient_outlasts_exchange if few_drawn else me.gradient_fills_step
    # A step waits for its lone auditor, so until that has timed a gradient it does not risk two.
    one_gradient_fits |= not me.timed and len(view.audits.on_duty) == 1 and len(voters) > 3
    keeps_to_one = slow or (one_gradient_fits and not view.audits.alert)
    may_overrun = not keeps_to_one or me.failed_rounds > (1 if slow else 0)
    short_step = one_gradient_fits and view.redoing
    idle = me.machine_load < BUSY_SHARE and not (keeps_to_one or me.gradient_outlasts_exchange)
    # A hostile holder could tell its allies which of them are audited. So some audits must begin unannounced.
    # They come on top of those that the step waits for, whose notes it cannot spare.
    secret = secretly_on_duty and not on_duty if view.meshed else me.lot >= 1 - COVERT_SHARE
    unannounced = me.fetches_batches and secret and not slow
    # An abstention shows who audits, so beyond a mesh a few of the drawn give up their next gradient instead.
    discreet = not view.meshed and len(voters) >= LARGE_VOTERS and keeps_to_one and me.lot < COVERT_SHARE
    starts_early = not (discreet or (me.fetches_batches and (unannounced or not is_drawn(me.failed_rounds))))
    # Secret draws among a few could leave too few to contribute. After two redraws in a row, so could any.
    costs_gradient = (
        keeps_to_one
        and view.state.membership.redraws < 2
        and _can_spare_auditors(view)
        and (counted_on or unannounced)
        and len(voters) > (3 if view.meshed else 3 * MIN_EXPECTED_AUDITS)
    )
    # A late gradient would make its peer late for the next few as well. But an alert makes everybody late.
    behind_others = me.overran and view.state.height > view.state.trials.alert_until
    too_late = behind_others and keeps_to_one and not view.redoing and len(voters) > 3 * MIN_EXPECTED_AUDITS
    replaces_gradient = (costs_gradient and starts_early) or too_late

    # Whether it audits.
    duty_is_safe = len(view.audits.on_duty) >= SAFE_DUTY
    # A trial that has just begun takes the time that its judges had to spare.
    called = any(case.age < 2 and me.peer in juries.called(case) for case in view.state.trials.cases.values())
    volunteers = idle and not called and me.peer in voters and me.lot < _volunteer_share(view)
    reinforces = may_overrun and is_drawn(me.failed_rounds) and bool(
        not (duty_is_safe or called) or view.audits.alert or me.failed_rounds
    )  # fmt: skip
    busy_judging = me.judging and not me.failed_rounds and (short_step or not on_duty)

    # How much it checks.
    has_memory = costs_gradient or view.audits.watching or view.run.calibration.floats <= SMALL_MODEL_FLOATS
    if view.meshed:
        # With hardly any volunteers, a column without an auditor on duty would be known to be safe.
        few_volunteers = (duty_is_safe and not idle) or len(voters) >= LARGE_VOTERS
        all_columns = counted_on and (has_memory or few_volunteers)
    else:
        all_columns = has_memory and (
            unannounced or me.lot < min(view.audits.audit_share(0) / 3, MAX_ALL_COLUMNS_SHARE)
        )

    return AuditPlan(
        audits=(counted_on or unannounced or volunteers or reinforces) and not busy_judging,
        drawn=is_drawn(me.failed_rounds),
        replaces_gradient=replaces_gradient,
        starts_early=starts_early,
        replaces_next_gradient=costs_gradient and not starts_early,
        one_gradient_fits=one_gradient_fits,
        may_overrun=may_overrun,
        may_retarget=may_overrun and bool(me.failed_rounds or not short_step),
        all_columns=all_columns,
        tile_chance=_tile_chance(view, me.lot, counted_on=counted_on),
    )


def _can_spare_auditors(view: View) -> bool:
    """A slice would have its inputs without those on duty, even if the hostile sent none."""
    others = view.likely_contributors - view.audits.on_duty
    return not view.inputs_are_scarce or len(others) - view.hostile >= view.min_contributors


def _volunteer_share(view: View) -> float:
    voters = len(view.grid.voters)
    if any(juries.is_urgent(view.state, case) for case in view.state.trials.cases.values()):
        return 1.0
    if view.audits.watching:
        return WATCHFUL_VOLUNTEER_SHARE
    # A sham case switches vetoes off, which is worth doing only if lies are to follow.
    calm_and_large = voters >= LARGE_VOTERS and view.trusting
    return LARGE_SWARM_SHARE - len(view.audits.on_duty) / voters if calm_and_large else VOLUNTEER_SHARE


def _tile_chance(view: View, lot: float, *, counted_on: bool) -> float:
    if view.audits.alert:
        return 0.25
    if counted_on:
        return 0.75 if view.audits.watching else 0.5
    # Those on duty may check only their own columns, and then the rest is up to volunteers.
    if lot < view.audits.audit_share(0) or (
        len(view.audits.on_duty) >= SAFE_DUTY and not view.audits.watching
    ):
        return 0.25
    return 0.1 if view.audits.watching else 0
