from types import SimpleNamespace

import numpy as np
import pytest

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.node.compute.versions import Versions
from swarmgrad.node.storage.mapped import Mapper
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.specs import OptimizerSpec, Precision

FLOATS = 1000
CODEC = Codec(FLOATS, 2, Precision(4, 4, 4))


def aggregate(seed):
    gradient = np.random.default_rng(seed).standard_normal(FLOATS, np.float32)
    slices = [Blob.of(data) for data in CODEC.encode(gradient, b"")]
    return SimpleNamespace(digests=tuple(blob.digest for blob in slices), radii=100.0), slices


class Past:
    """A history in which step k applied `aggregate(k)`."""

    def __init__(self, spec):
        self.spec, self.replays, self.mapper = spec, 0, Mapper(None, 0)

    def advance(self, model, work, slices):
        return model.apply(CODEC, [blob.data for blob in slices], work.radii)

    def tune(self, model):
        model.spec = self.spec

    def at(self, step):
        model = Model(self.spec, FLOATS, np.ones(FLOATS, np.float32))
        for number in range(1, step + 1):
            self.advance(model, *aggregate(number))
        return model

    def model_at(self, step):
        self.replays += 1
        return self.at(step)


@pytest.fixture(params=["adamw", "sgd"])
def past(request):
    return Past(OptimizerSpec(request.param))


@pytest.mark.parametrize("mapped_bytes", [0, 4 * FLOATS])
@pytest.mark.parametrize("seed", range(20))
def test_no_order_of_jobs_gives_a_wrong_version(past, seed, mapped_bytes, tmp_path):
    past.mapper = Mapper(tmp_path, mapped_bytes)
    versions, chance = Versions(past.at(0), past, Precision(4, 4, 4)), np.random.default_rng(seed)
    for job in chance.choice(["preview", "stray preview", "apply", "pin", "recall"], 80):
        step = versions.model.step
        old = max(0, step - int(chance.integers(3)))
        if job == "apply":
            assert versions.apply(*aggregate(step + 1))
        elif job == "pin":
            versions.pin(old)
        elif job == "recall":
            assert versions.recall(step + 1) is None, "a preview is of a block that may never commit"
            assert versions.recall(old).state_hash == past.at(old).state_hash()
        else:
            versions.preview(*aggregate(step + 1 if job == "preview" else 1000))
        for version in filter(None, map(versions.held, range(versions.model.step + 1))):
            assert digest(version.parameters.tobytes()) == version.state_hash
            assert version.state_hash == past.at(version.step).state_hash()


def test_two_buffers_take_turns_and_a_pin_spares_a_replay(past):
    versions, buffers = Versions(past.at(0), past, Precision(4, 4, 4)), []
    for step in range(1, 7):
        versions.preview(*aggregate(step))
        buffers.append(versions._spare.parameters)
        if step == 4:
            versions.pin(3)
        versions.apply(*aggregate(step))
        assert versions.model.parameters is buffers[-1]
    assert buffers[0] is buffers[2] and buffers[1] is buffers[3]
    assert versions.recall(3).parameters is buffers[2] and versions.recall(5) and not past.replays


@pytest.mark.parametrize("mapped_bytes", [0, 4 * FLOATS])
@pytest.mark.parametrize("pinned", [0, 1, 2])
@pytest.mark.parametrize("previewed", [None, 3, 1000])
def test_steps_leave_alone_what_a_waiting_task_reads(past, previewed, pinned, mapped_bytes, tmp_path):
    past.mapper = Mapper(tmp_path, mapped_bytes)
    versions = Versions(past.at(1), past, Precision(4, 4, 4))
    versions.preview(*aggregate(2))
    versions.apply(*aggregate(2))
    versions.pin(pinned)
    if previewed:
        versions.preview(*aggregate(previewed))
    read = list(filter(None, map(versions.held, [1, 2])))
    with versions.lending():
        for step in range(3, 7):
            assert versions.apply(*aggregate(step))
            assert versions.current.state_hash == past.at(step).state_hash()
    assert all(version.is_intact() for version in read)
