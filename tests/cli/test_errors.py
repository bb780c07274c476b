"""Each failure is called what it is, and a stranger's code runs only with consent."""

import asyncio
import errno
import json
import os
import pty
import shutil
import subprocess
import sys
import time
from importlib.metadata import version
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

from swarmgrad.cli.main import main
from swarmgrad.errors import DiskError, UserError, describe
from swarmgrad.node.compute import workers
from swarmgrad.node.home import Home
from swarmgrad.node.setup import capacity
from swarmgrad.node.storage.store import Store

TASK = """
import os
from pathlib import Path

import numpy as np
from swarmgrad.tasks import Task, task_factory

if mark := os.environ.get("MARK"):
    Path(mark).touch()

class Bowl(Task):
    def initial(self): return np.ones(20, np.float32)
    def gradient(self, parameters, seed, share): return parameters + np.random.default_rng(list(seed)).random(20, np.float32)
    def loss(self, parameters): return float(parameters @ parameters)

@task_factory
def make(setup):
    return Bowl()
"""  # noqa: E501


def attempt(errors, monkeypatch):
    """What a worker reports of a job that raises each of `errors`, and then works."""
    monkeypatch.setattr(workers, "RETRY_SECONDS", 0)

    def perform(job):
        if errors:
            raise errors.pop(0)

    async def run():
        told = asyncio.Queue()
        crew = workers.Workers(
            perform,
            lambda *_: told.put_nowait("done"),
            lambda error: told.put_nowait("disk" if error else "mended"),
            lambda error: told.put_nowait(type(error).__name__),
        )
        job = SimpleNamespace(queue=next(iter(workers.Queue)), deferrable=False, foreign=False)
        crew.submit(SimpleNamespace(job=job, wanted=lambda: True))
        heard = [await told.get()]
        while heard[-1] in ("disk", "done"):
            heard.append(await told.get())
        crew.stop()
        return heard

    return asyncio.run(run())


def test_only_the_disks_own_errors_are_waited_out(monkeypatch):
    assert attempt([DiskError(errno.ENOSPC, "full")] * 2, monkeypatch) == ["disk", "disk", "done", "mended"]
    assert attempt([OSError("image file is truncated")], monkeypatch) == ["OSError"]


@pytest.mark.parametrize(
    ("number", "remedy"),
    [(errno.EDQUOT, "space"), (errno.EMFILE, "open files"), (errno.EROFS, "writable"), (errno.EIO, "check")],
)
def test_each_disk_error_gets_its_own_remedy(tmp_path, monkeypatch, number, remedy):
    def fail(_):
        raise OSError(number, "no")

    store = Store(tmp_path)
    monkeypatch.setattr(os, "fsync", fail)
    with pytest.raises(DiskError) as caught:
        store.write_pack("aggregate", 1, [])
    store.close()
    assert remedy in describe(caught.value).rpartition(":")[2]


def test_an_unexpected_error_is_one_line_unless_verbose(monkeypatch, capsys):
    monkeypatch.setattr("swarmgrad.cli.verify.run", lambda arguments: {}["key"])
    assert main(["verify", "x"]) == 2
    assert capsys.readouterr().err == "swarmgrad: KeyError: 'key' (--verbose shows where)\n"
    assert main(["verify", "x", "--verbose"]) == 2
    assert "Traceback" in capsys.readouterr().err


def test_a_user_without_a_home_folder_can_name_one(monkeypatch, tmp_path, capsys):
    def homeless(path):
        if str(path).startswith("~"):
            raise RuntimeError
        return path

    monkeypatch.setattr(Path, "expanduser", homeless)
    assert main(["verify", "--home", str(tmp_path)]) == main(["verify", str(tmp_path)]) == 2
    assert capsys.readouterr().err.count("is not a peer's folder") == 2
    assert main(["verify"]) == 2
    assert "give one with --home" in capsys.readouterr().err


def test_a_home_that_a_reboot_empties_is_refused(monkeypatch, tmp_path):
    mounts = [("/", "ext4"), ("/ram", "ext4"), ("/ram", "tmpfs"), ("/ram/disk", "xfs")]
    table = [SimpleNamespace(mountpoint=place, fstype=kind) for place, kind in mounts]
    monkeypatch.setattr(psutil, "disk_partitions", lambda all: table)
    monkeypatch.setattr(capacity, "SYSTEMD", tmp_path)
    for lasting in "/ramp/peer", "/ram/disk/peer", "/var/tmp/peer":
        capacity.check_lasting(Path(lasting))
    for fleeting in "/ram/peer", "/tmp/peer":
        with pytest.raises(UserError, match="a reboot would empty"):
            capacity.check_lasting(Path(fleeting))


def test_a_custom_task_is_not_even_imported_before_a_yes(collective):
    folder = collective.folder
    (folder / "bowl.py").write_text(TASK)
    collective.found(task={"name": "bowl:make"})
    collective.join("organizer").takes_part()
    line = [sys.executable, "-m", "swarmgrad", "join", *collective.invite(), "--home", folder / "a"]

    def answer(text):
        keyboard, terminal = pty.openpty()
        os.write(keyboard, b"y\n" + text)  # The first question is about calling this machine.
        environment = collective.environment | {"MARK": str(folder / "imported")}
        words = [*line, "--steps", "1"]
        done = subprocess.run(words, stdin=terminal, capture_output=True, text=True, env=environment)
        os.close(keyboard), os.close(terminal)
        return done

    refused = answer(b"\n")
    assert refused.returncode == 2 and "any of your files" in refused.stdout
    assert not (folder / "imported").exists() and not (folder / "a").exists()
    assert answer(b"y\n").returncode == 0 and (folder / "imported").exists()


def test_a_peer_that_starts_or_runs_on_a_full_disk_says_so_and_carries_on(collective):
    """The disk is a tmpfs in a mount namespace, which this test sees through the holder's root."""
    disk = collective.folder / "disk"
    disk.mkdir()
    hold = f"mount -t tmpfs -o size=32m none {disk} && echo && exec cat"
    holder = subprocess.Popen(["unshare", "-rm", "sh", "-c", hold], stdin=-1, stdout=-1)
    if not holder.stdout.readline():
        pytest.skip("needs mount namespaces")
    outside = Path(f"/proc/{holder.pid}/root{disk}")
    inside = ["nsenter", "-t", str(holder.pid), "-U", "-m", "--preserve-credentials", sys.executable, "-m"]

    def fill():
        with pytest.raises(OSError, match="No space"), open(outside / "filler", "ab", buffering=0) as file:
            while True:
                file.write(bytes(4096))

    def status():
        return subprocess.check_output([*inside, "swarmgrad", "status", disk / "home"], text=True)

    def until(condition):
        while not condition():
            assert peer.poll() is None
            time.sleep(0.05)

    collective.found()
    shutil.copytree(collective.folder / "organizer", outside / "home")
    fill()
    peer = subprocess.Popen(
        [*inside, "swarmgrad", "join", "--home", disk / "home", "--moved"], stdout=-1, text=True
    )
    try:
        assert "free some space" in peer.stdout.readline()
        (outside / "filler").unlink()
        until(lambda: "training" in status())
        until(lambda: fill() or "free some space" in status())
        (outside / "filler").unlink()
        until(lambda: "training" in status())
    finally:
        peer.kill(), holder.kill()
        peer.wait(), holder.wait()


def test_a_volunteer_learns_which_versions_the_founder_has(collective, cli):
    collective.found()
    home = Home(collective.folder / "organizer")
    assert json.loads(cli("status", home.path, "--json"))["libraries"] == {"numpy": version("numpy")}
    home.save_run(replace(home.run(), libraries={"numpy": "1.0"}).encode())
    told = collective.join("organizer", "--moved").takes_part().output
    assert f"The founder has numpy 1.0, and this machine has {version('numpy')}." in told
