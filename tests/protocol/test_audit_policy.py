"""The audit policy as a function, without a swarm."""

from dataclasses import replace

from swarmgrad.protocol.step.audit_policy import Circumstances, audit_plan

IDLE = Circumstances(0, 0.99, 0.0, gradient_outlasts_exchange=False, gradient_fills_step=False)
COMPUTING = replace(IDLE, gradient_outlasts_exchange=True, gradient_fills_step=True)


def plans(view, me, **changes):
    return {peer: audit_plan(view, replace(me, peer=peer, **changes)) for peer in view.grid.voters}


def auditors(view, me, **changes):
    return {peer for peer, plan in plans(view, me, **changes).items() if plan.audits}


def test_those_on_duty_audit_and_give_up_their_gradient_only_if_it_fills_the_step(court):
    view = court.view
    assert auditors(view, IDLE) == auditors(view, COMPUTING) == view.audits.on_duty
    assert not any(plan.replaces_gradient for plan in plans(view, IDLE).values())
    assert {
        peer for peer, plan in plans(view, COMPUTING).items() if plan.replaces_gradient
    } == view.audits.on_duty


def test_only_an_idle_machine_volunteers(court):
    view = court.view
    assert auditors(view, IDLE, lot=0.25) == view.grid.voters
    assert auditors(view, IDLE, lot=0.25, machine_load=0.9) == view.audits.on_duty
    assert auditors(view, COMPUTING, lot=0.25) == view.audits.on_duty


def test_failed_rounds_draw_everybody_in_the_end(court):
    assert auditors(court.view, COMPUTING, failed_rounds=3, judging=True) == court.view.grid.voters


def test_a_trial_excuses_a_volunteer_and_nobody_on_duty(court):
    assert auditors(court.view, IDLE, lot=0.25, judging=True) == court.view.audits.on_duty


def test_a_holder_hears_early_of_no_audit_by_a_volunteer_or_a_secret_auditor(court):
    view = court.view
    volunteers = plans(view, IDLE, lot=0.29, fetches_batches=True)
    assert {peer for peer, plan in volunteers.items() if plan.starts_early} == view.audits.on_duty
    for peer, plan in plans(view, COMPUTING, lot=0.01, fetches_batches=True).items():
        assert plan.audits and plan.replaces_next_gradient == (peer not in view.audits.on_duty)
        assert plan.starts_early == plan.replaces_gradient == (peer in view.audits.on_duty)


def test_a_late_peer_gives_up_its_gradient_unless_an_alert_has_made_everybody_late(court):
    def abstainers():
        late = plans(court.view, COMPUTING, overran=True)
        return {peer for peer, plan in late.items() if plan.replaces_gradient}

    court.state.trials.alert_until = court.state.height + 1
    court.commit()
    assert not court.view.audits.alert and abstainers() == court.view.audits.on_duty
    court.commit()
    assert abstainers() == court.view.grid.voters


def test_a_column_without_an_abstention_may_still_have_an_auditor(large_court):
    for plan in plans(large_court.view, COMPUTING, lot=0.01).values():
        assert plan.audits and plan.replaces_next_gradient and not plan.replaces_gradient
