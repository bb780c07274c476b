"""Without a GPU, Triton's interpreter holds the GPU kernels' logic to the pinned hashes."""

import os
import subprocess
import sys

import pytest

pytest.importorskip("torch")
pytest.importorskip("triton", minversion="3.9", reason="older interpreters may not work with this NumPy")

SETUP = """
import contextlib, sys, torch
from swarmgrad.tasks.exact import compute, device_test
from swarmgrad.tasks.exact.gpu import GpuKernels

torch.set_num_threads(1)
torch.cuda.get_device_capability = lambda device: (9, 0)
torch.cuda.device = lambda device: contextlib.nullcontext()
"""
PROGRAM = """
case, pinned = device_test.CASES[sys.argv[1]]
with compute.using(GpuKernels(cpu := torch.device("cpu"))):
    assert device_test.fingerprint(device_test.results(case, cpu)) == pinned
"""


def interpret(program, *arguments):
    settings = os.environ | {"TRITON_INTERPRET": "1"}
    subprocess.run([sys.executable, "-c", SETUP + program, *arguments], env=settings, check=True)


@pytest.mark.parametrize(
    "case",
    [
        "elementary functions",
        "sums",
        "matrix products",
        "attention",
        "attention with wide heads",
        "losses",
        "norms and convolutions",
        "fused layers",
    ],
)
def test_the_interpreted_kernels_give_the_pinned_hashes(case):
    interpret(PROGRAM, case)


def test_a_gpu_finds_products_of_whole_numbers_without_a_read_by_the_host():
    interpret("""
torch.manual_seed(0)
left, right, start = (torch.randint(-999, 999, shape).float() for shape in ((40, 70), (35, 70), (35,)))
cases = [(left[:1], right[:1].T)]
for last in 3, 0.5, 1e-42, 2.0**23 + 1, 2.0**45, torch.inf, torch.nan:
    left, right = left.clone(), right.clone()
    right[-1, -1] = last
    cases += (left, right.T, start), (right, left.T.contiguous())
due = [device_test.fingerprint([compute.product(*case)]) for case in cases]
torch.Tensor.__float__ = torch.Tensor.__bool__ = torch.Tensor.item = None
with compute.using(GpuKernels(torch.device("cpu"))):
    assert [device_test.fingerprint([compute.product(*case)]) for case in cases] == due
""")


def test_a_machine_without_a_compiler_is_told_what_to_install(tmp_path):
    program = """
import torch, triton
from swarmgrad.tasks.exact import compute

triton.backends.backends["nvidia"].driver.is_active = lambda: True
torch.version.cuda, torch.cuda.get_device_capability = "13.0", lambda device: (8, 9)
compute.fastest(torch.device("cuda"))
"""
    nothing = dict.fromkeys(["PATH", "TRITON_CACHE_DIR", "TRITON_LIBCUDA_PATH"], str(tmp_path))
    settings = {name: value for name, value in os.environ.items() if name != "CC"} | nothing
    result = subprocess.run([sys.executable, "-c", program], env=settings, capture_output=True, text=True)
    assert "Failed to find C compiler" in result.stderr
    assert "UserError: Triton cannot start" in result.stderr.splitlines()[-1]
