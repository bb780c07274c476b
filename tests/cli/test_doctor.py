"""`doctor` tells a sound machine from a faulty one, in a report that is safe to paste."""

import re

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
