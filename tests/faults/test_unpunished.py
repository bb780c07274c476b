"""Cheating that should cost its author something."""

import numpy as np
import pytest
from msgspec import structs

from swarmgrad.lab.attacks import BUILT_IN, Attack
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules.training import credit
from swarmgrad.protocol.types.statements import Checked
from swarmgrad.tasks.builtin.synthetic import SyntheticTask


@pytest.mark.parametrize("careful", [False, True])
def test_a_checker_that_cannot_prove_its_work_is_accused_or_earns_nothing(monkeypatch, careful):
    unproven = set()

    class Copier(Attack):
        covers = False

        def statement(self, statement):
            if not isinstance(statement, Checked):
                return statement
            results = tuple(map(self._as_copied, statement.results))
            if results != statement.results:
                unproven.add(statement.step)
            return structs.replace(statement, results=results)

        def _as_copied(self, result):
            view, author = self.ctx.view, result.author
            committee = view.grid.committees[view.lines.committee(author, len(view.grid.committees))]
            if careful and (author in committee or author == view.leader(0)):
                return result
            return structs.replace(result, tag=bytes(len(result.tag)))

    monkeypatch.setitem(BUILT_IN, "copier", Copier)
    swarm, paid = WatchedSwarm(8, hostile=[7], attack="copier"), set()

    def earned():
        return credit.batches(swarm.checker.view.state.training.checked, 8)[7]

    while swarm.step < 30 and not swarm.noted("accused"):
        before = earned()
        swarm.advance(1)
        paid |= {swarm.step} if earned() > before else set()
    if not unproven:
        pytest.fail("it never copied a check")
    assert swarm.noted("accused") or not paid & unproven


@pytest.mark.parametrize("floats", [1000, 164_000])
def test_a_flipped_gradient_of_a_small_model_in_float64_is_convicted(monkeypatch, floats):
    """Its values differ in size as those behind a softmax do, and each is sent with 8 bits."""
    sizes, even = np.geomspace(1e-3, 1e-7, floats, dtype=np.float32), SyntheticTask.gradient
    monkeypatch.setattr(SyntheticTask, "gradient", lambda *given: even(*given) * sizes)
    monkeypatch.setattr(SyntheticTask, "bit_reproducible", False)
    monkeypatch.setattr(SyntheticTask, "in_float64", True)
    precision = Precision(8, 8, 8)
    swarm = WatchedSwarm(7, hostile=[6], attack="sign-flip", options={"floats": floats}, precision=precision)
    swarm.advance(30)
    if len(swarm.noted("accused", swarm.hosts[0])) < 2:
        pytest.fail("it was not tried twice")
    assert swarm.checker.view.state.membership.banned == {6}
