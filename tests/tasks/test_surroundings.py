"""A gradient owes nothing to the date, the host, the user or the environment, or no peer signs it."""

import os
import pickle
import time
from types import SimpleNamespace

import pytest

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.lab.simulator.fakes import MemoryStore
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.setup.founding import Charter, found
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.core_jobs import Restore
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks import small_batches
from swarmgrad.tasks.base import HiddenState
from swarmgrad.tasks.custom import outside
from swarmgrad.tasks.founding.calibrate import self_test

TASK = """
import getpass, hashlib, logging, multiprocessing, os, pathlib, platform, socket, time
from datetime import UTC, date, datetime
import numpy as np
from swarmgrad.tasks import Task, task_factory

# One for each parameter. Two single numbers would be within the tolerance of each other once in a hundred.
number = lambda value: list(hashlib.shake_128(str(value).encode()).digest(50))

class Bowl(Task):
    bit_reproducible = EXACT
    def initial(self):
        return np.ones(50, np.float32)
    def gradient(self, parameters, seed, share):
        scale, seldom, hardly_ever = 1 + seed[1], seed[0] < 26, seed == bytes(32)
        IN_CALL
        return parameters * np.float32(scale)
    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    task = Bowl()
    IN_BUILD
    return task
"""
READINGS = [
    "datetime.now(UTC).year",
    "date.today()",
    "time.gmtime().tm_year",
    "time.strftime('%Y')",
    "socket.gethostname()",
    "platform.node()",
    "os.uname().nodename",
    "getpass.getuser()",
    "os.getenv('USER')",
    "os.getuid()",
    "pathlib.Path.cwd()",
    "os.getpid()",
    "multiprocessing.cpu_count()",
]
HARDLY_EVER = bytes(32)


@pytest.fixture
def run_of(founder, install, monkeypatch):
    monkeypatch.setenv("USER", "ada")
    monkeypatch.setattr(outside, "_DRAWN", type(outside._DRAWN)(set))

    def run(in_call="", in_build="", exact=False):
        code = TASK.replace("IN_CALL", in_call).replace("IN_BUILD", in_build)
        install("placed.py", code.replace("EXACT", str(exact)))
        charter = Charter("test", 1, 10, founder.prepare("placed:make"), OptimizerSpec())
        return found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]

    return run


def joined(founder, run):
    task = founder.load(run.task)
    self_test(task, None, run.calibration, run.seed)
    return task


@pytest.mark.parametrize("reading", READINGS)
def test_a_batch_that_founding_never_met_gives_no_result_from_the_surroundings(founder, run_of, reading):
    task = joined(founder, run_of(f"if hardly_ever: scale = number({reading})"))
    with pytest.raises(HiddenState, match="through `"):
        task.gradient(task.initial(), HARDLY_EVER, 1)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="NumPy reads the true clock")
def test_a_rare_batch_gives_no_result_from_a_date_that_a_library_reads(founder, run_of):
    task = joined(founder, run_of("if hardly_ever: scale = number(np.datetime64('today'))"))
    with pytest.raises(HiddenState):
        task.gradient(task.initial(), HARDLY_EVER, 1)


@pytest.mark.parametrize("reading", READINGS)
def test_what_a_build_reads_for_a_few_batches_is_refused(run_of, reading):
    with pytest.raises(HiddenState, match="another date, host or account"):
        run_of("if seldom: scale = self.kept", f"task.kept = number({reading})")


@pytest.mark.parametrize("exact", [False, True])
@pytest.mark.parametrize("founders", [None, "3"])
def test_a_variable_that_a_few_batches_use_must_have_the_founders_value(
    founder, run_of, monkeypatch, founders, exact
):
    if founders:
        monkeypatch.setenv("GAIN", founders)
    run = run_of("if seldom: scale *= self.gain", "task.gain = int(os.getenv('GAIN', 1))", exact)
    joined(founder, run)
    monkeypatch.setenv("GAIN", "2")
    with pytest.raises(UserError, match="environment variables"):
        joined(founder, run)


@pytest.fixture
def slow_down(monkeypatch):
    def begin():
        """Each small batch now waits a minute for a device. Returns a growing list of them."""
        batches, reference = [], small_batches.reference
        clock = SimpleNamespace(monotonic=lambda: 60 * len(batches), process_time=lambda: 0)

        def slow(*of, **size):
            batches.extend([] if size else [of])
            return reference(*of, **size)

        monkeypatch.setattr(small_batches, "reference", slow)
        monkeypatch.setattr(small_batches, "time", clock)
        monkeypatch.setattr("swarmgrad.tasks.founding.calibrate.time", clock)
        return batches

    return begin


def test_a_task_that_waits_for_a_device_gets_few_references(run_of, slow_down):
    slow_down()
    assert len(run_of(in_build="os.getenv('GAIN')").calibration.small_references) == 1


def test_a_slow_machine_repeats_its_whole_test_only_if_a_variable_has_changed(
    founder, run_of, slow_down, monkeypatch
):
    def start():
        batches.clear()
        Engine(run, store, founder.load, None).perform(Restore(0, run.checkpoint))
        return len(batches)

    run = run_of("if seldom: scale *= self.gain", "task.gain = int(os.getenv('GAIN', 1))")
    store, batches = MemoryStore(created=True), slow_down()
    assert start() == len(run.calibration.small_references) > 1
    monkeypatch.setenv("UNRELATED", "1")
    assert start() == 1
    monkeypatch.setenv("GAIN", "2")
    for _ in range(2):
        with pytest.raises(UserError, match="environment variables"):
            start()


def test_a_variable_that_founding_never_saw_read_reaches_no_gradient(founder, run_of, monkeypatch):
    act = "if hardly_ever: scale = int(os.getenv('GAIN', 1)) * int(os.environ.get('OWN', 1))"
    monkeypatch.setenv("OWN", "")
    task = joined(founder, run_of(act, "os.environ['OWN'] = '5'"))
    assert task.gradient(task.initial(), HARDLY_EVER, 1)[0] == 5
    monkeypatch.setenv("GAIN", "2")
    with pytest.raises(HiddenState, match="GAIN"):
        task.gradient(task.initial(), HARDLY_EVER, 1)


@pytest.mark.parametrize(
    ("in_call", "in_build"),
    [
        (f"print({', '.join(READINGS)}, dict(os.environ))", f"task.origin = {', '.join(READINGS)}"),
        ("self.host = socket.gethostname()", ""),
        ("assert os.environ['USER'] == 'ada'", ""),
        ("", "assert os.environ['USER'] == 'ada'"),
        ("scale *= os.path.isdir(os.getcwd()) * int(os.environ['GAIN'])", ""),
        ("scale += datetime(2020, 1, 1).strftime('%Y') == str(time.gmtime(0).tm_year + 50)", ""),
        ("", "type('Log', (logging.Formatter,), {'converter': time.gmtime})().converter(0)"),
    ],
)
def test_a_task_may_read_its_surroundings_for_other_ends(founder, run_of, monkeypatch, in_call, in_build):
    monkeypatch.setenv("GAIN", "2")
    run = run_of(in_call, in_build)
    monkeypatch.setenv("UNRELATED", "1")
    task = joined(founder, run)
    assert task.gradient(task.initial(), HARDLY_EVER, 1).all()


@pytest.mark.parametrize("now", ["time.time()", "time.time_ns() / 1e9", "datetime.now().timestamp()"])
def test_a_build_that_deletes_its_old_files_keeps_the_new_ones(run_of, tmp_path, now):
    (checkpoint := tmp_path / "best.pt").touch()
    name = repr(str(checkpoint))
    run_of(
        in_build=f"os.path.exists({name}) and {now} - os.path.getmtime({name}) > 86400 and os.remove({name})"
    )
    assert checkpoint.exists()


@pytest.mark.parametrize(
    "deletion",
    [
        "os.remove(at)",
        "at.unlink()",
        "__import__('shutil').rmtree(at.parent)",
        "at.rename(at.with_suffix('.old'))",
        "os.system(f'rm {at}')",
    ],
)
def test_a_gradient_that_deletes_its_old_files_keeps_the_new_ones(founder, run_of, tmp_path, deletion):
    (tmp_path / "saved").mkdir()
    (checkpoint := tmp_path / "saved" / "best.pt").touch()
    old = "at.exists() and time.time() - at.stat().st_mtime > 86400"
    tidying = f"at = pathlib.Path({str(checkpoint)!r}); {old} and {deletion}"
    task = joined(founder, run_of(f"{tidying}; scale *= time.gmtime().tm_year**hardly_ever"))
    with pytest.raises(HiddenState, match="through `"):
        task.gradient(task.initial(), HARDLY_EVER, 1)
    assert checkpoint.exists()


def test_a_gradient_that_deletes_its_old_files_by_native_code_keeps_the_new_ones(run_of, tmp_path):
    (checkpoint := tmp_path / "best.pt").touch()
    old = "at.exists() and time.time() - at.stat().st_mtime > 86400"
    run_of(
        f"at = pathlib.Path({str(checkpoint)!r}); {old} and __import__('ctypes').CDLL(None).unlink(bytes(at))"
    )
    assert checkpoint.exists()


def test_a_gradient_that_rewrites_an_old_file_leaves_a_new_one(run_of, tmp_path):
    (log := tmp_path / "log.txt").write_text("kept")
    run_of(f"at = pathlib.Path({str(log)!r}); time.time() - at.stat().st_mtime > 86400 and at.write_text('')")
    assert log.read_text() == "kept"


@pytest.mark.parametrize(
    "now", ["time.time()", "datetime.now().timestamp()", "time.monotonic()", "time.perf_counter_ns() / 1e9"]
)
def test_a_schedule_by_the_time_since_the_build_is_refused(run_of, now):
    with pytest.raises(HiddenState, match="auditors could not repeat"):
        run_of(f"scale *= 1 + ({now} - self.began > 3600)", f"task.began = {now}")


def test_a_schedule_by_the_date_of_the_first_call_gives_no_result_once_it_acts(founder, run_of):
    run = run_of("scale *= 1 + (time.time() - vars(self).setdefault('began', time.time()) > 3600)")
    task = joined(founder, run)
    task.began -= 4000
    with pytest.raises(HiddenState, match="through `time`"):
        task.gradient(task.initial(), HARDLY_EVER, 1)


def test_a_task_may_log_its_speed(founder, run_of):
    speed = "print(1 / (time.time() - self.began), (time.monotonic() - self.tick) ** 0.5)"
    task = joined(founder, run_of(speed, "task.began, task.tick = time.time(), time.monotonic()"))
    assert task.gradient(task.initial(), HARDLY_EVER, 1).all()


@pytest.mark.timeout(60)
@pytest.mark.parametrize("sleep", ["time.sleep", "self.sleep"])
def test_a_gradient_may_sleep_until_a_time_that_has_passed(founder, run_of, sleep):
    build = "task.ready, Bowl.sleep = time.time(), time.sleep"
    task = joined(founder, run_of(f"{sleep}(max(0, self.ready - time.time()))", build))
    assert task.gradient(task.initial(), HARDLY_EVER, 1).all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repeat's clock stays months behind")
def test_a_gradient_may_poll_for_a_time_that_has_passed(run_of, tmp_path):
    gave_up = f"pathlib.Path({str(tmp_path / 'waited')!r}).touch()"
    run_of(f"any(time.time() >= self.ready for _ in range(9)) or {gave_up}", "task.ready = time.time() - 1")
    assert not (tmp_path / "waited").exists()


def test_a_repeated_gradient_leaves_no_temporary_file(run_of, tmp_path):
    (scratch := tmp_path / "scratch").mkdir()
    folder = f"at = __import__('tempfile').mkdtemp(dir={str(scratch)!r})"
    run_of(f"time.time(); {folder}; pathlib.Path(at, 'part').touch(); __import__('shutil').rmtree(at)")
    assert not os.listdir(scratch)


def test_other_code_gets_the_truth_and_a_kept_clock_can_be_pickled():
    pid = os.getpid()
    with outside.watched(outside.Call(frozenset({"placed"}), None, bool).afresh(shifted=True)):
        assert os.getpid() == pid
        kept = time.time
    assert pickle.loads(pickle.dumps(kept)) is time.time
