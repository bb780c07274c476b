"""`doctor` tells a sound machine from a faulty one, in a report that is safe to paste."""

import re
import socket
import subprocess
import sys

import pytest

pytest.importorskip("torch")

from swarmgrad.cli.main import main
from swarmgrad.tasks.exact import device_test
from swarmgrad.tasks.exact.cpu import CpuKernels


def test_a_sound_machine_passes_and_gets_its_speed(cli, tmp_path):
    report = cli("doctor", "--home", tmp_path / "home", "--device", "cpu")
    assert f"{len(device_test.CASES)} of {len(device_test.CASES)} as pinned" in report
    assert re.search(r"exact takes [\d.e+-]+ times as long as bfloat16", report)
    assert report.endswith("Join with --device cpu.\n")
    assert str(tmp_path) not in report
    assert not any(tmp_path.iterdir())


def test_a_kernel_that_errs_is_named(capsys, monkeypatch):
    total = CpuKernels.total
    monkeypatch.setattr(CpuKernels, "total", lambda self, x: total(self, x) * (1 + 2**-20))
    device_test.prove.cache_clear()
    assert main(["doctor", "--device", "cpu"]) == 2
    report, complaint = capsys.readouterr()
    assert re.search(rf"sums: \w{{16}} in place of {device_test.CASES['sums'][1]}", report)
    assert "fails the test of exact arithmetic" in complaint


def test_a_device_that_does_not_exist_gets_one_line(cli):
    assert "choose another" in cli("doctor", "--device", "abacus", fails=True)


def test_a_python_under_which_peers_cannot_link_is_named(cli, monkeypatch):
    monkeypatch.delattr(socket, "IPPROTO_TCP")
    assert "cannot link" in cli("doctor", "--device", "cpu", fails=True)


WITHOUT_OPTIONS = """
import socket
for name in [name for name in vars(socket) if name.startswith("TCP_") and name != "TCP_NODELAY"]:
    delattr(socket, name)
from swarmgrad.node.net.selftest import check_link
check_link()
"""


def test_peers_link_without_the_socket_options_that_some_builds_of_python_lack():
    assert subprocess.run([sys.executable, "-c", WITHOUT_OPTIONS]).returncode == 0
