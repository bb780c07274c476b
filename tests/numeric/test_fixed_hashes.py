"""Peers agree only if these digests are the same on every machine. Changing one changes the run format."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.numeric import _kernels, rates, selftest
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.pieces import Shape
from swarmgrad.numeric.specs import OptimizerSpec, Precision

CASES = {
    (1, 1, (4, 8), "adamw"): "20d18db1bcf96d95",
    (100, 2, (3, 3), "sgd"): "cc33985143a02898",
    (50001, 7, (3, 4), "adamw"): "1fa2b8ebab3c1cbf",
    (40_001, 1, (4, 4), "sgd"): "531ac0755ee86a87",
    (40_001, 2, (6, 8), "adamw"): "39a356a202172739",
}


def transcript(floats, columns, bits, optimizer):
    spec = OptimizerSpec(optimizer, warmup_steps=2, decay_steps=4)
    return selftest.transcript(Codec(floats, columns, Precision(*bits)), spec)


@pytest.fixture(params=_kernels.builds())
def build(request):
    _kernels.use_build(request.param)
    yield
    _kernels.use_build(_kernels.builds()[-1])


@pytest.mark.parametrize("case", CASES, ids=CASES.values())
def test_every_build_gives_the_published_bytes(build, case):
    assert transcript(*case) == CASES[case]


def swung(radius, *, brakes, cut=Shape.of):
    codec, spec = Codec(4001, 3, Precision(), cut=cut), OptimizerSpec("sgd", 0.5, 0.95, brakes=brakes)
    model = Model(spec, 3900, np.arange(4001, dtype=np.float32) / 4096)
    for _ in range(20):
        model.apply(codec, codec.encode(model.parameters, b""), radius)
    return model.state_hash()[:8].hex()


def test_every_build_brakes_alike(build):
    assert swung(16, brakes=True, cut=Shape.by_column) == "13c1e18e5d386df4"
    assert swung(16, brakes=True) == "059a4380af7e5663" != swung(8, brakes=False)


def test_threads_do_not_disturb_each_other():
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(lambda case: transcript(*case), [*CASES] * 3)) == [*CASES.values()] * 3


def test_a_library_that_flushes_subnormal_numbers_changes_nothing():
    torch = pytest.importorskip("torch")
    torch.set_flush_denormal(True)
    try:
        assert [transcript(*case) for case in CASES] == [*CASES.values()]
    finally:
        torch.set_flush_denormal(False)


def test_the_self_test_passes_a_sound_build(build):
    selftest.check_arithmetic()


def test_the_self_test_notices_a_small_error(monkeypatch):
    exact = rates.learning_rate
    monkeypatch.setattr(rates, "learning_rate", lambda spec, step: exact(spec, step) * (1 + 2e-7))
    with pytest.raises(UserError, match="reinstall"):
        selftest.check_arithmetic()
