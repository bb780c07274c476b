"""Peers agree only if these digests are the same on every machine. Changing one changes the run format."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.numeric import _kernels, model, selftest
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import OptimizerSpec, Precision

CASES = {
    (1, 3, (4, 4, 8), "adamw"): "59075b7f2c778615",
    (100, 2, (3, 3, 3), "sgd"): "30d59d99a1e09ade",
    (40_001, 3, (3, 3, 4), "adamw"): "d05a9ebfad6d9917",
    (40_001, 1, (1, 2, 5), "sgd"): "c7237a12420ebb81",
    (40_001, 2, (6, 7, 8), "adamw"): "9843747a4ba9ece0",
}


def transcript(floats, columns, bits, optimizer):
    spec = OptimizerSpec(optimizer, warmup_steps=2, decay_steps=4)
    return selftest.transcript(floats, columns, Precision(*bits), spec)


@pytest.fixture(params=_kernels.builds())
def build(request):
    _kernels.use_build(request.param)
    yield
    _kernels.use_build(_kernels.builds()[-1])


@pytest.mark.parametrize("case", CASES, ids=str)
def test_every_build_gives_the_published_bytes(build, case):
    assert transcript(*case) == CASES[case]


def test_threads_do_not_disturb_each_other():
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(lambda case: transcript(*case), [*CASES] * 3)) == [*CASES.values()] * 3


def test_a_library_that_flushes_subnormal_numbers_changes_nothing():
    torch = pytest.importorskip("torch")
    codec, subnormal = Codec(128, 1, Precision()), np.full(128, 1e-39, np.float32)
    expected = codec.encode(subnormal, b"")
    assert expected != codec.encode(np.zeros(128, np.float32), b"")
    torch.set_flush_denormal(True)
    try:
        assert codec.encode(subnormal, b"") == expected
    finally:
        torch.set_flush_denormal(False)


def test_the_self_test_passes_a_sound_build(build):
    selftest.check_arithmetic()


def test_the_self_test_notices_a_small_error(monkeypatch):
    exact = model.learning_rate
    monkeypatch.setattr(model, "learning_rate", lambda spec, step: exact(spec, step) * (1 + 2e-7))
    with pytest.raises(UserError, match="reinstall"):
        selftest.check_arithmetic()
