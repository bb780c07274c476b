"""In float64 any column of a gradient can convict its author, but only with the bytes that it has signed."""

import numpy as np
import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import last_digits
from swarmgrad.numeric.codec import Codec
from swarmgrad.protocol.jobs import Contribution
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.trials import evidence
from swarmgrad.protocol.rules.trials.claims import Shown
from swarmgrad.tasks.builtin.synthetic import SyntheticTask

FLOATS = 4096


@pytest.fixture(autouse=True)
def wide(monkeypatch):
    monkeypatch.setattr(SyntheticTask, "bit_reproducible", False)
    monkeypatch.setattr(SyntheticTask, "in_float64", True)


def test_a_trainer_that_lies_grossly_in_all_but_its_first_column_is_convicted():
    swarm = WatchedSwarm(30, options={"floats": FLOATS}, rules={"few_train": True})
    for host in swarm.hosts:

        def gradient(parameters, spec, machine=host.number, true=host.engine.gradient):
            values = true(parameters, spec).copy()
            values[FLOATS // 2 :] *= -10 if machine == spec.peer == 6 else 1
            values[200] = last_digits.COARSEST_GRAIN / 2  # No judge is sure of the root.
            return values

        host.engine.gradient = gradient
    swarm.run_until(lambda: swarm.checker.view.state.trials.marks or swarm.step > 60, 300)
    view = swarm.checker.view
    assert view.few_train and view.grid.columns > 1 and swarm.noted("accused")
    assert view.state.trials.marks.keys() == {6}


@pytest.mark.parametrize("columns", [3, 40], ids=["unequal columns", "empty columns"])
def test_an_accuser_cannot_frame_an_author_with_other_bytes_or_another_column(columns):
    view = WatchedSwarm(4, options={"floats": FLOATS}).checker.view
    spec, codec = gradients.due(view, 1, bytes(32)), Codec(FLOATS, columns, view.run.precision)
    true = np.random.default_rng(0).normal(0, 0.01, FLOATS).astype(np.float32)
    honest, lie = (Contribution.of(codec, spec, codec.encode(g, spec.rounding_key)) for g in (true, -true))

    def gap(signed, column, path, packed):
        shown = Shown(signed.statement(1, 0), Blob.of(evidence.label(column, path) + bytes(packed.data)))
        return last_digits.gap(view.run, true, 0, spec, shown)

    for source in honest, lie:
        for placed in zip(source.paths, source.inputs, strict=True):
            assert max(gap(honest, column, *placed) for column in range(columns + 1)) < 0.1
    assert gap(lie, columns - 1, lie.paths[-1], lie.inputs[-1]) > 2
