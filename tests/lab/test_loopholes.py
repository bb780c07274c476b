"""Previews, public auditors and withdrawn steps give an attacker no crash, free lie or free round."""

import pytest

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.protocol.effects import Load, Note, Perform
from swarmgrad.protocol.jobs import Confirm
from swarmgrad.protocol.rules.cases import LIMITATION_BLOCKS
from swarmgrad.protocol.step import audit_policy

LOOPHOLE = "swarmgrad.lab.attacks.loopholes:"
MESH = 48
"""Enough for the auditors on duty to spare all others."""
STEPS = 400
"""Ten times what the first ban takes on average. A run ends there, and without a cure it never comes."""


def test_a_proposal_that_names_blobs_of_another_size_crashes_nobody():
    skirmish = Skirmish(LOOPHOLE + "Misfit", 14, steps=20).run()
    assert any(block.round for block in skirmish.checker.blocks)


def mesh(attack, machines, monkeypatch):
    skirmish = Skirmish(LOOPHOLE + attack, MESH, steps=STEPS, gradient_seconds=0.005)
    monkeypatch.setattr(audit_policy, "SMALL_MODEL_FLOATS", 0)
    for host in skirmish.simulation.hosts:
        host.profile.gradient_seconds = 1 if machines == "computing" else 0.005
        skirmish.simulation.feed(host, Load(1 if machines == "busy" else 0))
    return skirmish


@pytest.mark.parametrize("machines", ["idle", "busy", "computing"])
@pytest.mark.parametrize("attack", ["BlindSpot", "Shade"])
def test_no_column_is_known_to_be_safe_for_a_lie(attack, machines, monkeypatch):
    skirmish = mesh(attack, machines, monkeypatch)
    skirmish.run_until(lambda: bool(skirmish.banned), further=1)
    assert skirmish.banned


def test_a_leader_cannot_blindfold_every_auditor(monkeypatch):
    """The real share takes some hundreds of steps to find so rare a lie."""
    monkeypatch.setattr(audit_policy, "COVERT_SHARE", 0.1)
    skirmish, finders = Skirmish(LOOPHOLE + "Blindfold", MESH, steps=STEPS, gradient_seconds=1), set()
    doubters = set()

    def observe(host, effect):
        if isinstance(effect, Note) and effect.event == "suspect" and host.number in doubters:
            finders.add(host.number)
        if isinstance(effect, Perform) and isinstance(effect.job, Confirm) and (height := host.peer._height):
            stage = height.stage
            # An alert or a failed round sets more peers to work, but attackers can see those coming.
            unseen = not (stage.round or stage.view.audits.alert or host.number in stage.view.audits.on_duty)
            if unseen and height.auditor.active:
                doubters.add(host.number)

    skirmish.simulation.observers.append(observe)
    skirmish.run_until(lambda: bool(finders), further=3)
    assert finders and skirmish.banned


@pytest.mark.parametrize("aged", ["statement_age", "accusation_age"])
def test_an_accusation_that_will_lapse_untried_deposes_no_leader(aged):
    skirmish = Skirmish(LOOPHOLE + "Backdate", 14, steps=80, settings={aged: LIMITATION_BLOCKS}).run()
    assert not any(block.round for block in skirmish.checker.blocks)
