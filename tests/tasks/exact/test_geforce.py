"""Without a GPU, Triton still compiles each kernel for the cards that volunteers have."""

import contextlib
from types import SimpleNamespace

import pytest

torch = pytest.importorskip("torch")
triton = pytest.importorskip("triton", minversion="3.9")

from torch.nn import functional  # noqa: E402
from triton.backends.compiler import GPUTarget  # noqa: E402

from swarmgrad.tasks.exact import ExactMode, compute  # noqa: E402
from swarmgrad.tasks.exact.gpu import GpuKernels  # noqa: E402

SHARED_BYTES = 101_376
"""The most that a kernel may ask of a GeForce 30, 40 or 50."""


@pytest.fixture(params=[86, 89, 120], ids="sm_{}".format)
def needs(request, monkeypatch, tmp_path):
    """Kernels are compiled as they would be launched, and not run. Gives the shared memory of each."""
    card = SimpleNamespace(
        get_current_device=lambda: request.param,
        get_current_stream=lambda device: 0,
        get_current_target=lambda: GPUTarget("cuda", request.param, 32),
    )
    found = {}

    def compile_for(kernel, grid):
        def launch(*arguments, **options):
            shared = kernel.run(*arguments, grid=grid, warmup=True, **options).metadata.shared
            found[kernel.__name__] = max(shared, found.get(kernel.__name__, 0))

        return launch

    monkeypatch.setenv("TRITON_CACHE_DIR", str(tmp_path))
    monkeypatch.setattr(triton.runtime.driver, "_active", card)
    monkeypatch.setattr(triton.JITFunction, "__getitem__", compile_for)
    monkeypatch.setattr(torch.cuda, "get_device_capability", lambda device: divmod(request.param, 10))
    monkeypatch.setattr(torch.cuda, "device", lambda device: contextlib.nullcontext())
    with compute.using(GpuKernels(torch.device("cpu"))):
        yield found


@pytest.mark.parametrize("features", [64, 128, 256])
@pytest.mark.parametrize("masked", [False, True], ids=["causal", "masked"])
def test_attention_fits_in_shared_memory(needs, features, masked):
    x = torch.full((1, 2, 128, features), 0.5, requires_grad=True)
    options = {"attn_mask": torch.zeros(128, 128), "dropout_p": 0.1} if masked else {"is_causal": True}
    with ExactMode():
        functional.scaled_dot_product_attention(x, x, x, **options).sum().backward()
    assert {"snap", "forward", "backward"} <= needs.keys()
    assert max(needs.values()) <= SHARED_BYTES, needs


def test_so_does_every_other_kernel(needs):
    x = torch.full((128, 128), 0.5, requires_grad=True)
    with ExactMode():
        for parts in 1, 2, 3:
            compute.product(x.detach(), x.detach(), parts=parts)
        compute.product(x.detach(), x.detach(), x.detach())
        scores = functional.gelu(torch.dropout(x, 0.1, True)) + x.sum(0)
        functional.cross_entropy(scores, torch.arange(128)).backward()
    products = {"column_peaks", "balance", "quantize", "multiply", "whole_product"}
    assert needs.keys() == products | {"curve", "total", "drop", "exp_sums", "scaled_exp"}
    assert max(needs.values()) <= SHARED_BYTES, needs
