"""Each file of a folder is damaged in turn. A command then has the right bytes, or names the file.

Each folder gets a quarter of the pairs of a file and a damage. SWARMGRAD_DAMAGE=N tries all, N times.
"""

import json
import os
import random
import re
import select
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, closing
from itertools import product
from pathlib import Path

import pytest
from safetensors.numpy import load_file

from swarmgrad.errors import Invalid
from swarmgrad.lab.local.sites import Loopback
from swarmgrad.node.compute.history import sound_blocks
from swarmgrad.node.storage.store import Store

HERE, SECTOR, MARK = Path(__file__).parent, 512, b"\xba\xd5\xec\x70"
STEPS, PATIENCE_SECONDS = {"archive": 21, "pruned": 93}, 120
SEEDS = list(range(1, int(os.environ.get("SWARMGRAD_DAMAGE", 0)) + 1)) or [0]
RUN = """name = "test"
steps = 100000
[task]
name = "synthetic"
floats = 500
[rules]
checkpoint_steps = 8
"""
OWNERS = "key", "run.bin", "settings.json"
WAITS = re.compile(r"Paused: .*\n")


def _over(data, at, patch):
    return data[:at] + patch + data[at + len(patch) :]


DAMAGES = {
    "flip": lambda data, at: _over(data, at, bytes([data[at] ^ 1 << at % 8])),
    "early flip": lambda data, at: _over(data, at % 48, bytes([data[at % 48] ^ 1 << at % 7])),
    "late flip": lambda data, at: DAMAGES["flip"](data, len(data) - 1 - at % 48),
    "cut": lambda data, at: data[:at],
    "empty": lambda data, at: b"",
    "zeroed": lambda data, at: _over(data, at - at % SECTOR, bytes(SECTOR))[: len(data)],
    "missing": lambda data, at: None,
    "unreadable": lambda data, at: _over(data, at - at % SECTOR, MARK),
}


def damage(path, how, draw):
    data = path.read_bytes() or b"\0"
    left = DAMAGES[how](data, draw.randrange(len(data)))
    path.unlink() if left is None else path.write_bytes(left)


def kinds(home):
    """The folder's files, oldest first, by their names without the numbers."""
    found = {}
    for path in sorted(filter(Path.is_file, home.rglob("*")), key=lambda path: (len(path.name), path)):
        found.setdefault(re.sub(r"\.\d+\.\w+", "", str(path.relative_to(home))), []).append(path)
    return found


class Commands:
    """One at a time."""

    def __init__(self, folder, shim):
        self.log = folder / f"{id(self)}.log"
        environment = os.environ | {"LD_PRELOAD": str(shim), "HOME": str(folder), "PYTHONHASHSEED": "0"}
        line = [sys.executable, "-u", HERE / "quick_commands.py", folder / "memory"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        self._server, self._child = subprocess.Popen(line, env=environment, **pipes), None

    def start(self, *words):
        self.log.write_text("")
        self._server.stdin.write(json.dumps(list(map(str, [self.log, *words]))).encode() + b"\n")
        self._child = int(self._server.stdout.readline())

    def finish(self, until=lambda output: False, how=signal.SIGKILL):
        """Its code and its output. It has no code if it was ended because of `until`."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not select.select([self._server.stdout], [], [], 0.01)[0]:
            if (met := until(self.log.read_text())) or time.monotonic() > deadline:
                self.kill(how if met else signal.SIGKILL)
                assert met, f"it hangs: {self.log.read_text()}"
                return None, self.log.read_text()
        self._child = None
        return int(self._server.stdout.readline()), self.log.read_text()

    def __call__(self, *words, **more):
        self.start(*words)
        return self.finish(**more)

    def succeed(self, *words):
        code, output = self(*words)
        assert code == 0, output
        return output

    def kill(self, how=signal.SIGKILL):
        if self._child:
            if not select.select([self._server.stdout], [], [], 0)[0]:
                os.kill(self._child, how)
            self._child = None
            self._server.stdout.readline()

    def close(self):
        self.kill()
        self._server.communicate()


class Place:
    """An only voter's folder, and what it held before any damage."""

    def __init__(self, folder, kind, shim, opened):
        self.folder, self.home, self.step = folder, folder / "home", STEPS[kind]
        self.kind, self._models = kind, {}
        (folder / "memory").mkdir()
        self.commands = lambda: opened.enter_context(closing(Commands(folder, shim)))
        self.run, self.options = self.commands(), ["--archive"] if kind == "archive" else []
        (folder / "run.toml").write_text(RUN)
        address = opened.enter_context(closing(Loopback())).address(0)
        self.run.succeed("init", folder / "run.toml", "--home", self.home, "--address", address)
        self.invitation = self.run.succeed("invite", "--home", self.home).split()[0]
        self.run.succeed("join", "--home", self.home, "--steps", self.step, *self.options)
        for name in "home", "memory":
            shutil.copytree(folder / name, folder / "sound" / name)
        self.blocks = blocks_of(self.home)
        assert (1 in self.blocks) == (kind == "archive")
        self.step = max(block.step for block in self.blocks.values())

    def restore(self):
        """In the same folder and with the same marks, so that it passes for the one that stopped."""
        for name in "home", "memory":
            for path in (self.folder / name).iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            shutil.copytree(self.folder / "sound" / name, self.folder / name, dirs_exist_ok=True)

    def export(self, home, *words):
        (file := self.folder / "model.safetensors").unlink(missing_ok=True)
        code, output = self.run("export", home, file, *words)
        model = {name: array.tobytes() for name, array in load_file(file).items()} if code == 0 else None
        return code, output, model

    def check_export(self, home, source, *words):
        """Returns its code, its output and its step."""
        code, output, model = self.export(home, *words)
        if code:
            return code, output, None
        step = int(re.search(r"Wrote step (\d+)", output)[1])
        if step not in self._models:
            self._models[step] = self.export(source, "--step", step)[2]
        assert model == self._models[step], f"a wrong model: {output}"
        return code, output, step


def blocks_of(home):
    with closing(Store(home, readonly=True)) as store:
        return {block.height: block for block in sound_blocks(store, 1, store.height())}


@pytest.fixture(scope="module")
def shim(tmp_path_factory):
    built = tmp_path_factory.mktemp("shim") / "bad_sectors.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", built, HERE / "bad_sectors.c"], check=True)
    return built


@pytest.fixture(params=STEPS)
def place(request, tmp_path, shim):
    with ExitStack() as opened:
        yield Place(tmp_path, request.param, shim, opened)


def names(output, path):
    """SQLite's files are the ledger, and the log's two are one. A pack's step may stand for its name."""
    if path.suffix == ".pack" and re.search(r"\bstep \d+", output):
        return True
    return re.sub(r"\.sqlite.*|\.1$", "", path.name) in output


def check_answer(code, output, path):
    assert "Traceback" not in output and "--verbose shows where" not in output, output
    assert code == 0 or (code in (1, 2, None) and names(output, path)), f"unnamed ({code}): {output}"


def check_verify(place, path):
    check_answer(*place.run("verify", place.home), path)


def check_status(place, path):
    check_answer(*place.run("status", place.home), path)


def check_export(place, path):
    code, output, step = place.check_export(place.home, place.folder / "sound" / "home")
    check_answer(code, output, path)
    assert code or step == place.step or f"has reached step {place.step}" in output, output


def check_founding(place, path):
    code, output = place.run("init", place.folder / "run.toml", "--from", place.home)
    check_answer(code, output, path)
    if code == 0:
        assert place.check_export(place.home, place.folder / "sound" / "home")[2] == place.step, output


def check_join(place, path):
    goal = place.step + 2
    code, output = place.run("join", "--home", place.home, "--steps", goal, until=WAITS.search)
    check_answer(code, output, path)
    if code == 0:
        now = blocks_of(place.home)
        assert all(now.get(height, old) == old for height, old in place.blocks.items()), "it has voted twice"
        assert f"Wrote step {goal}" in place.export(place.home)[1], output
        assert place.check_export(place.home, place.folder / "sound" / "home", "--step", place.step)[2]


def gathering(faults, path, how, check, *arguments):
    try:
        check(*arguments)
    except (AssertionError, Invalid, OSError) as fault:
        faults.append(
            f"{path.name}, {how}, {check.__name__}: {str(fault).split(chr(10) + 'assert')[0][-600:]}"
        )


@pytest.mark.real
@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("half", [0, 1])
def test_an_only_voters_commands_have_the_right_bytes_or_name_the_file(place, half, seed):
    faults, files = [], list(kinds(place.home).items())
    for (kind, paths), (number, how) in product(files[half::2], enumerate(DAMAGES)):
        draw = random.Random(f"{kind} {how} {seed}")
        path, spot = draw.choice(draw.choice([paths, paths[-3:]])), draw.random()
        in_sample = seed or (number + sum(kind.encode())) % 4 == len(place.options)
        if not in_sample or (how != "missing" and not path.stat().st_size):
            continue
        for checks in (check_verify, check_status, check_export, check_founding), (check_join,):
            place.restore()
            damage(path, how, random.Random(spot))
            for check in checks:
                gathering(faults, path, how, check, place, path)
        place.restore()
    assert not faults, "\n".join(faults)


def check_mending(place, home, path):
    """What only its owner can know is named instead, and is put back here."""
    sound = place.folder / "undamaged"
    place.run.start("join", "--home", home)
    code, output = place.run.finish(lambda output: "Taking part" in output, signal.SIGTERM)
    if code and "join --repair" in output and MARK in path.read_bytes():
        check_answer(code, output, path)  # Only the owner can tell a bad sector from a loose cable.
        place.run.start("join", "--home", home, "--repair")
        code, output = place.run.finish(lambda output: "Taking part" in output, signal.SIGTERM)
    if code is not None:
        shutil.copy(sound, path)
        assert code and path.name in OWNERS, output
        return check_answer(code, output, path)
    assert place.check_export(home, place.home)[2], output
    ours, theirs = blocks_of(home), blocks_of(place.home)
    assert all(theirs.get(height, block) == block for height, block in ours.items())
    return None


@pytest.mark.real
@pytest.mark.parametrize("seed", SEEDS)
def test_a_member_whose_swarm_is_up_mends_itself(place, seed):
    line = place.run.succeed("invite", "--home", place.home).split()[0]
    place.commands().start("join", "--home", place.home, "--archive")
    # A run of several members goes on only while two of them are there.
    place.commands().start("join", line, "--home", place.folder / "third")
    home, faults, draw = place.folder / "member", [], random.Random(f"{place.options} {seed}")
    words = "--home", home, *place.options, "--steps", place.step + STEPS[place.kind]
    place.run.succeed("join", place.invitation, *words)
    for kind in kinds(home):
        for how in draw.sample(list(DAMAGES), 3 if seed else 1):
            for path in draw.sample(paths := kinds(home).get(kind, [])[-3:], min(1, len(paths))):
                shutil.copy(path, place.folder / "undamaged")
                damage(path, how, draw)
                gathering(faults, path, how, check_mending, place, home, path)
    assert not faults, "\n".join(faults)


MENDING = """
import sys
from pathlib import Path
from swarmgrad.errors import Invalid
from swarmgrad.node.storage.store import Store

try:
    Store(Path(sys.argv[1])).append_many(20, [b"a sound copy"])
except Invalid:
    print("damage")
"""


def test_a_block_on_a_bad_sector_is_damage_and_no_write_to_try_for_ever(tmp_path, shim):
    rows = [random.Random(height).randbytes(900) for height in range(1200)]
    with closing(Store(tmp_path)) as store:
        store.append_many(1, rows)
    data = (path := tmp_path / "ledger.sqlite").read_bytes()
    path.write_bytes(DAMAGES["unreadable"](data, data.index(rows[19]) // 4096 * 4096))
    environment = os.environ | {"LD_PRELOAD": str(shim)}
    done = subprocess.run([sys.executable, "-c", MENDING, tmp_path], env=environment, capture_output=True)
    assert done.stdout == b"damage\n", done.stderr


@pytest.mark.real
def test_a_shard_on_a_bad_sector_is_named_and_the_advice_replaces_it(collective, shim):
    shutil.copy(HERE.parents[1] / "examples" / "records.py", collective.folder)
    (collective.folder / "data").write_bytes(random.Random(0).randbytes(2048 * 64))
    collective.found(steps=3, task={"name": "records:make", "data": ["data"]})
    home, file = collective.folder / "organizer", collective.folder / "more.toml"
    collective.succeed("join", "--home", home)
    damage(shard := min((home / "shards").iterdir()), "unreadable", random.Random(0))
    collective.environment["LD_PRELOAD"] = str(shim)
    file.write_text('name = "test"\nsteps = 6\n')
    assert shard.name in collective.command("init", file, "--from", home).stderr
    file.write_text(file.read_text() + '[task]\nname = "records:make"\ndata = ["data"]\n')
    assert not collective.command("init", file, "--from", home).returncode
