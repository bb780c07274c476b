from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.node.compute.versions import Versions
from swarmgrad.node.storage.mapped import Mapper
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.radii import Radii
from swarmgrad.numeric.specs import OptimizerSpec, Precision

FLOATS = 1000
CODEC = Codec(FLOATS, 2, Precision(4, 4))


def slices_of(step):
    return CODEC.encode(step * np.random.default_rng(step).standard_normal(FLOATS, np.float32), b"")


@pytest.fixture(params=["adamw", "sgd"])
def model_at(request):
    def replay(step):
        ones, radii = np.ones(FLOATS, np.float32), Radii.initial(FLOATS, 100)
        model = BoundedModel(OptimizerSpec(request.param), FLOATS, ones, radii)
        for number in range(1, step + 1):
            model.take_step(CODEC, slices_of(number))
        return model

    return replay


def versions_of(model, folder=None, mapped_bytes=0):
    history = SimpleNamespace(slices_of=lambda work, _: slices_of(work.number), tune=lambda *_: CODEC)
    history.mapper = Mapper(folder, mapped_bytes)
    return Versions(model, history)


def apply(versions, step):
    return versions.apply(SimpleNamespace(number=step), ())


def test_two_buffers_take_turns_and_hold_the_last_two_steps(model_at):
    versions, buffers = versions_of(model_at(0)), []
    for step in range(1, 7):
        assert apply(versions, step)
        buffers.append(versions.model.parameters)
        assert not versions.held(step - 2) and not versions.held(step + 1)
        for held in map(versions.held, (step - 1, step)):
            true = model_at(held.step)
            assert digest(held.parameters.tobytes()) == held.state_hash == true.state_hash()
            assert held.radii.to_bytes() == true.radii.to_bytes()
    assert len(set(map(id, buffers))) == 2
    assert [x.tobytes() for x in versions.model.arrays] == [x.tobytes() for x in model_at(6).arrays]


@pytest.mark.parametrize("mapped_bytes", [0, 4 * FLOATS])
def test_steps_leave_alone_what_a_waiting_task_reads(model_at, mapped_bytes, tmp_path):
    versions = versions_of(model_at(1), tmp_path, mapped_bytes)
    apply(versions, 2)
    read = list(filter(None, map(versions.held, [1, 2])))
    with versions.lending():
        for step in range(3, 7):
            assert apply(versions, step)
    assert read and all(version.is_intact() for version in read)
    assert apply(versions, 7) and versions.current.state_hash == model_at(7).state_hash()


def test_a_step_that_was_prepared_before_an_amendment_is_applied_at_the_new_rate(model_at):
    versions, work, expected = versions_of(model_at(1)), SimpleNamespace(number=2), model_at(1)
    versions.prepare(work, ())
    expected.spec = replace(expected.spec, learning_rate=0.5)
    expected.take_step(CODEC, slices_of(2))
    versions._history.tune = lambda model, _: setattr(model, "spec", expected.spec) or CODEC
    assert versions.apply(work, ()) and versions.current.state_hash == expected.state_hash()
