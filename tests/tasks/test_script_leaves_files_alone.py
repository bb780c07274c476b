"""Building a script runs nothing that it keeps for the end of its training."""

import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from swarmgrad.errors import UserError

torch = pytest.importorskip("torch")

SCRIPT = """
import atexit, contextlib, signal, torch
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

def save(*_):
    torch.save(0, {checkpoint!r})

@contextlib.contextmanager
def saving():
    try:
        yield
    finally:
        save()

def guarded(task):
    with saving():
        yield task

@training_script
def main(setup):
    model, batches = torch.nn.Linear(2, 1), list(torch.eye(2)[:, None])
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    task = ScriptTask(setup, model, lambda x: model(x).square().mean(), batches, batches, optimizer)
    {body}
"""
BUILD = """
import gc, pathlib, sys
from swarmgrad.tasks.registry import prepare_task
for name in sys.argv[1:]:
    prepare_task(f"{name}:main", {}, [], pathlib.Path("shards"), 1)
gc.collect()
"""
ENDINGS = {
    "in_finally": "try: yield task\n    finally: save()",
    "in_except": "try: yield task\n    except BaseException: save(); raise",
    "in_with": "with saving(): yield task",
    "in_a_stack": "with contextlib.ExitStack() as stack: stack.callback(save); yield task",
    "in_a_helper": "yield from guarded(task)",
    "at_exit": "atexit.register(save); yield task",
}


@pytest.fixture
def write(install, tmp_path):
    def write(name, body):
        install(f"{name}.py", SCRIPT.format(checkpoint=str(tmp_path / f"{name}.pt"), body=body))
        return f"{name}:main"

    return write


def test_no_clean_up_runs_even_when_the_process_ends(write, tmp_path, monkeypatch):
    for name, body in ENDINGS.items():
        write(name, body)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"))
    subprocess.run([sys.executable, "-c", BUILD, *ENDINGS], cwd=tmp_path, check=True)
    assert not list(tmp_path.glob("*.pt"))


@pytest.mark.parametrize("ending", ["in_finally", "in_with"])
def test_a_return_before_a_clean_up_is_refused_before_it_runs(write, founder, tmp_path, ending):
    with pytest.raises(UserError, match="write `yield` in place of `return`"):
        founder.prepare(write("returning", ENDINGS[ending].replace("yield", "return")))
    assert not list(tmp_path.glob("*.pt"))


def test_the_modes_of_blocks_around_the_yield_end_with_the_build(write, founder):
    body = (
        "with torch.autocast('cpu'), torch.no_grad(), saving(), contextlib.redirect_stdout(None): yield task"
    )
    founder.prepare(write("modal", body))
    assert torch.is_grad_enabled() and not torch.is_autocast_enabled("cpu") and sys.stdout


def test_a_signal_handler_is_ignored_on_every_thread(write, founder):
    before = signal.getsignal(signal.SIGTERM)
    spec = founder.prepare(write("handling", "signal.signal(signal.SIGTERM, save); yield task"))
    with ThreadPoolExecutor(1) as pool:
        assert len(pool.submit(founder.load, spec).result().initial()) == 3
    assert signal.getsignal(signal.SIGTERM) == before
