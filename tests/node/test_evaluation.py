"""When a peer measures the held-out loss in its spare time."""

from types import SimpleNamespace

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import evaluation


@pytest.mark.parametrize(("step", "wait"), [(0, 25), (7, 100)])
def test_the_second_loss_of_a_run_comes_sooner_than_later_ones(monkeypatch, step, wait):
    """On this clock a measurement takes five seconds."""
    monkeypatch.setattr(evaluation, "time", SimpleNamespace(monotonic=iter([0, 5]).__next__))
    engine = SimpleNamespace(run=WatchedSwarm(1).run, model=None, metrics=lambda: (step, {"loss": 1}))
    (evaluator := evaluation.Evaluator(engine, None, print)).measure()
    assert evaluator._due_at == pytest.approx(wait)
