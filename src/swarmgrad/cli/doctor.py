"""`swarmgrad doctor`: test a machine before it joins. The report names no path, address or user."""

import platform
from argparse import ArgumentParser, Namespace
from importlib.util import find_spec

import psutil

from swarmgrad.arguments import between
from swarmgrad.cli.options import add_home
from swarmgrad.node.memory import keep_freed_memory
from swarmgrad.node.net.gauge import ALLOW_BBR, may_use_bbr
from swarmgrad.node.net.selftest import check_link
from swarmgrad.node.setup.capacity import amount, disk_room, free_memory
from swarmgrad.numeric.selftest import check_arithmetic
from swarmgrad.tasks.extras import installed_version, require
from swarmgrad.terminal import duration, say

LIBRARIES = "swarmgrad", "numpy", "torch", "triton", "transformers"


def configure(parser: ArgumentParser) -> None:
    add_home(parser)
    parser.add_argument("--device", help="the PyTorch device to test (default: cpu, and each NVIDIA GPU)")
    parser.add_argument(
        "--threads", type=between(1, 4096), default=1, metavar="N", help="as for join (default: 1)"
    )


def run(arguments: Namespace) -> None:
    _line("software", ", ".join(f"{name} {installed_version(name)}" for name in LIBRARIES))
    system = platform.system(), platform.release(), platform.machine()
    _line("system", f"{' '.join(system)}, Python {platform.python_version()}, {psutil.cpu_count()} cores")
    _line("free", f"{amount(free_memory())} of memory, {amount(disk_room(arguments.home.path))} of disk")
    _line("network", "BBR is allowed" if may_use_bbr() else f"BBR is not allowed. To allow it: {ALLOW_BBR}")
    check_link()
    _line("links", "two peers on this machine can reach each other")
    check_arithmetic()
    _line("steps", "clipping and the optimizer give their pinned hashes")
    if not arguments.device and not find_spec("torch"):
        return say("This machine can join only runs that need no PyTorch. For others, pip install '.[hf]'.")
    require("torch")
    import torch

    keep_freed_memory()
    torch.set_num_threads(arguments.threads)
    found = ["cpu", *(f"cuda:{number}" for number in range(torch.cuda.device_count()))]
    rates = {name: _examine(name) for name in ([arguments.device] if arguments.device else found)}
    return say(f"This machine passes. Join with --device {max(rates, key=rates.__getitem__)}.")


def _examine(name: str) -> float:
    """Returns the device's exact speed, in parameters times tokens a second."""
    import torch

    from swarmgrad.tasks.builtin.text_speed import measure
    from swarmgrad.tasks.exact.compute import fastest
    from swarmgrad.tasks.exact.device_test import CASES, hash_of, prove
    from swarmgrad.tasks.pytorch.torch_task import open_device

    device, kind = open_device(name), torch.backends.cpu.get_cpu_capability()
    if device.type == "cuda":
        card = torch.cuda.get_device_properties(device)
        kind = f"{card.name}, sm_{card.major}{card.minor}, {amount(card.total_memory)}"
    _line(name, f"{kind}, with the {fastest(device).name} kernels")
    found = {title: (hash_of(case, device), pinned) for title, (case, pinned) in CASES.items()}
    wrong = {title: hashes for title, hashes in found.items() if hashes[0] != hashes[1]}
    _line("  hashes", f"{len(found) - len(wrong)} of {len(found)} as pinned")
    for title, (got, pinned) in wrong.items():
        _line("", f"{title}: {got or 'not computed'} in place of {pinned}")
    if wrong:
        prove(device)
    parameters, tokens, seconds = measure(device)
    times = ", ".join(f"{kind} {duration(taken)}" for kind, taken in seconds.items())
    _line("  gradient", f"{parameters / 1e6:.0f}M parameters, {tokens:,} tokens: {times}")
    _line("", f"exact takes {seconds['exact'] / seconds['bfloat16']:.2g} times as long as bfloat16")
    return parameters * tokens / seconds["exact"]


def _line(subject: str, finding: str) -> None:
    say(f"{subject:<12}{finding}")
