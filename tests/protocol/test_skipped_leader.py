"""The round after a resting leader's is a first round in all but its number."""

from typing import ClassVar

import pytest

from swarmgrad.lab.attacks import BUILT_IN, Attack
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.types.run import Rules
from swarmgrad.protocol.types.statements import AuditNote, read_as


@pytest.fixture(autouse=True)
def every_first_leader_rests(monkeypatch):
    begin = Stage.__init__

    def skipping(stage, *arguments):
        begin(stage, *arguments)
        stage.skips_leader = stage.training

    monkeypatch.setattr(Stage, "__init__", skipping)


class RubberStamp(Attack):
    """Reports an audit that it has not made, whether it was drawn or not."""

    punishable: ClassVar[bool] = False

    def on_height(self):
        view = self.ctx.view
        ticket = self.ctx.options.identity.bls_sign(view.ticket_message)
        self.tell_leaders(AuditNote(view.height, ticket, 0))


def test_an_accused_step_is_still_withdrawn():
    """An auditor's two gradients must end between the proposal and the votes, so several speeds are tried."""
    vetoes = [
        block.round
        for seed, seconds in enumerate([0.01, 0.015, 0.02, 0.025])
        for block in Skirmish("drift", 20, steps=8, seed=seed, gradient_seconds=seconds).run().checker.blocks
        if block.work is None and block.entries and not block.redraw
    ]
    assert 2 in vetoes and max(vetoes) == 2


def test_no_more_of_the_hostile_count_as_auditors(monkeypatch):
    monkeypatch.setitem(BUILT_IN, "rubber-stamp", RubberStamp)
    skirmish, views = Skirmish("rubber-stamp", 40, steps=12, rules=Rules(mesh_peers=8)), {}
    skirmish.simulation.observers.append(
        lambda host, _: views.setdefault(host.peer.ctx.view.height, host.peer.ctx.view)
    )
    drawn = [
        views[block.height].is_drawn(note.signer, read_as(note, AuditNote).ticket, 0)
        for block in skirmish.run().checker.blocks
        if block.work and block.round == 1
        for note in block.work.audits
    ]
    assert drawn and all(drawn)
