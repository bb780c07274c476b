"""Rounding can rarely take a gradient past what checkers allow. That costs one step, unless it recurs."""

import numpy as np
import pytest

from swarmgrad.lab.attacks.skirmish import FIRST_STEP, Skirmish
from swarmgrad.node.compute.engine import Engine
from swarmgrad.protocol.rules.trials.cases import FREE_MISSES
from swarmgrad.protocol.types import bitmap
from swarmgrad.tasks.builtin.synthetic import SyntheticTask
from swarmgrad.tasks.wobble import NUDGES, typical

JUMP = 0.02


@pytest.fixture
def tip(monkeypatch):
    """Only the far nudges tip this task's kinks, and always all. A peer's own machine may tip half."""
    monkeypatch.setattr(SyntheticTask, "bit_reproducible", False)
    usual, own, origins = Engine.gradient, Engine.own_gradient, {}

    def kinked(engine, parameters, spec):
        origin = origins.setdefault(spec, parameters.copy())
        nudge = np.max(np.abs(parameters - origin) / (np.abs(origin) + typical(origin) / 10))
        return usual(engine, parameters, spec) * np.float32(1 + JUMP * (nudge > 1.2 * max(NUDGES)))

    def install(when, jumps=1):
        def tipped(engine, view, spec, parameters):
            gradient = own(engine, view, spec, parameters)
            gradient[::2] *= 1 + jumps * JUMP * when(spec)
            return gradient

        monkeypatch.setattr(Engine, "own_gradient", tipped)

    monkeypatch.setattr(Engine, "gradient", kinked)
    return install


def counted(skirmish, peer):
    """The steps that have confirmed its gradient."""
    steps = (block for block in skirmish.checker.blocks if block.work)
    return {block.step for block in steps if bitmap.contains(block.work.roots.authors, peer)}


def test_an_honest_peer_that_rarely_misses_is_not_even_accused(tip):
    tip(lambda spec: spec.peer == 3 and spec.step % 40 == 4)
    skirmish = Skirmish(None, 7, 90).run()
    notes = [note.event for *_, note in skirmish.simulation.notes]
    assert not {"suspect", "suspended", "unfit"}.intersection(notes)
    assert counted(skirmish, 3).isdisjoint({4, 44, 84}) and len(counted(skirmish, 3)) > 80


@pytest.mark.parametrize("gross", [True, False])
def test_an_accuser_that_picks_a_missed_batch_harms_no_honest_peer(tip, gross):
    tip(lambda spec: spec.step == FIRST_STEP)
    skirmish = Skirmish("cry-wolf", 7, 12, settings={"gross": gross}).run()
    assert skirmish.suspended.keys() <= skirmish.attackers
    assert [*skirmish.checker.view.state.trials.near_misses.values()] == [(FIRST_STEP,)]


@pytest.mark.parametrize("peers", [7, 20])
def test_a_peer_that_keeps_missing_is_suspended(tip, peers):
    tip(lambda spec: spec.peer == 3)
    skirmish = Skirmish(None, peers, 100)
    skirmish.run_until(lambda: bool(skirmish.suspended), further=1)
    assert skirmish.suspended == {3: "author: its checkers could not confirm its gradient"}
    assert skirmish.checker.view.state.trials.suspensions["author"][3].count == FREE_MISSES + 1


def test_a_wider_miss_is_an_offence_at_once(tip):
    tip(lambda spec: spec.peer == 3 and spec.step in range(4, 4 + FREE_MISSES), jumps=5)
    skirmish = Skirmish(None, 7, 12).run()
    assert skirmish.suspended == {3: "contributor: wrong gradient"}
