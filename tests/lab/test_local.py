"""`swarmgrad local` as a user runs it: real processes and real sockets."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

from swarmgrad.cli.main import main
from swarmgrad.lab.local.faults import lose_disk
from swarmgrad.node.events import parse_events
from swarmgrad.node.home import Home

SMALL = ["--task", "synthetic", "--floats", "500"]
ENDLESS = 1_000_000


class Lab:
    def __init__(self, folder):
        self.folder, self.dir, self.launchers = folder, folder / "run", []

    def start(self, *words, scenario=None):
        if scenario:
            (self.folder / "scenario.toml").write_text(scenario)
            words = (*words, "--scenario", self.folder / "scenario.toml")
        command = [sys.executable, "-m", "swarmgrad", "local", "--dir", self.dir, *words]
        self.launchers.append(
            subprocess.Popen(
                list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            )
        )
        return self.launchers[-1]

    def finish(self, launcher, code=0):
        self.output = launcher.communicate()[0]
        assert launcher.returncode == code, self.output
        return json.loads((self.dir / "report.json").read_text())

    def run(self, *words, scenario=None, code=0):
        return self.finish(self.start(*words, scenario=scenario), code)

    def home(self, number):
        return Home(self.dir / "peers" / str(number))

    def events(self, number, name):
        path = self.home(number).events_file
        return [e for e in parse_events(path.read_bytes()) if e["event"] == name] if path.exists() else []

    def hashes(self, number):
        return {event["step"]: event["state_hash"] for event in self.events(number, "applied")}

    def pid(self, number):
        return int(self.home(number).pid_file.read_text())

    def await_step(self, step, peers):
        while not all(max(self.hashes(number), default=0) >= step for number in peers):
            assert self.launchers[-1].poll() is None, self.launchers[-1].stdout.read()
            time.sleep(0.02)


@pytest.fixture
def lab(tmp_path):
    lab = Lab(tmp_path)
    yield lab
    for launcher in lab.launchers:
        launcher.kill()
        launcher.wait()
        launcher.stdout.close()


def is_alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize(("peers", "floats"), [(1, 500), (2, 500), (4, 1), (7, 5000)])
def test_every_peer_applies_the_same_steps(lab, peers, floats):
    report = lab.run("--task", "synthetic", "--floats", floats, "--peers", peers, "--steps", 12)
    assert list(lab.hashes(0)) == list(range(1, 13))
    assert all(lab.hashes(number) == lab.hashes(0) for number in range(peers))
    assert len({lab.pid(number) for number in range(peers)}) == peers
    assert (report["steps"], len(report["step_seconds"]), report["violations"]) == (12, 11, [])
    assert report["attackers"] == report["banned"] == report["suspended"] == []
    assert report["last_loss"] < report["first_loss"]
    assert 0 < report["honest_share"] <= 1
    assert report["goodput"] > 0 < report["cpu_seconds_per_peer_step"]
    assert (report["upload_bytes_per_peer_step"] > 0) == (peers > 1)


def test_text_ends_with_a_sample(lab):
    pytest.importorskip("torch")
    report = lab.run("--peers", 2, "--steps", 5, scenario="[task]\nwidth = 16\nlayers = 1\ncontext = 8")
    assert report["last_loss"] < report["first_loss"]
    assert lab.output.partition("The model writes:")[2].strip()


def test_a_run_resumes_even_if_a_port_is_taken(lab):
    lab.run(*SMALL, "--peers", 3, "--steps", 4)
    before, address = lab.hashes(0), lab.home(1).settings().address
    assert lab.run()["steps"] == 4
    with socket.create_server(("127.0.0.1", int(address.split(":")[1]))):
        report = lab.run("--steps", 9)
    assert lab.home(1).settings().address != address
    assert (report["steps"], len(report["step_seconds"])) == (9, 7)
    assert [event["step"] for event in lab.events(1, "applied")] == list(range(1, 10))
    assert before.items() < lab.hashes(1).items()


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_launcher_and_no_step_is_lost(lab, ending):
    launcher = lab.start(*SMALL, "--peers", 4, "--steps", ENDLESS)
    lab.await_step(3, range(4))
    family = psutil.Process(launcher.pid).children(recursive=True)
    assert {process.pid for process in family} > {lab.pid(number) for number in range(4)}
    os.kill(lab.pid(3), signal.SIGSTOP)
    launcher.send_signal(ending)
    assert launcher.wait() == (-signal.SIGKILL if ending == signal.SIGKILL else 130)
    while ending == signal.SIGKILL and any(map(is_alive, family)):
        time.sleep(0.02)
    assert not any(map(is_alive, family))
    saved = max((lab.hashes(number) for number in range(4)), key=len)
    assert lab.run("--steps", len(saved) + 3)["steps"] == len(saved) + 3
    assert saved.items() < lab.hashes(0).items()


def test_a_killed_and_a_frozen_peer_do_not_stop_the_run(lab):
    launcher = lab.start(*SMALL, "--peers", 7, "--steps", 40, scenario="[[peer]]\ngradient_seconds = 0.03")
    lab.await_step(2, [0, 1])
    frozen = psutil.Process(lab.pid(1))
    os.kill(lab.pid(0), signal.SIGKILL)
    frozen.suspend()
    report = lab.finish(launcher)
    assert (report["steps"], report["banned"]) == (40, [])
    assert report["losses"][-1] == [40, report["last_loss"]]
    assert not is_alive(frozen)


def test_goodput_counts_each_batch_once_however_many_repeat_it(lab):
    scenario = "[[peer]]\nupload_mbit = 4\n[[event]]\naction = 'restart'\nnumber = 1\nstep = 4"
    size = "--task", "synthetic", "--floats", 50_000, "--peers", 8, "--steps", 16
    report = lab.run(*size, "--attack", "sign-flip:1", scenario=scenario)
    assert report["steps"] == 16 and max(report["honest_gradients"]) == 8
    assert report["honest_gradients"] == [event["batches"] for event in lab.events(0, "applied")]


def test_an_attacker_is_banned(lab):
    report = lab.run(*SMALL, "--peers", 7, "--steps", 60, "--attack", "sign-flip:1")
    assert report["attackers"] == report["suspended"] == report["banned"] == [6]
    assert report["unbanned_attackers"][-1] == 0
    assert "peer 6 banned" in lab.output


def test_a_swarm_without_peers_fails_with_the_reason(lab):
    scenario = "event = [{action = 'kill', step = 2, numbers = [0, 1]}]"
    lab.run(*SMALL, "--peers", 2, "--steps", ENDLESS, scenario=scenario, code=1)
    assert "no honest peer is left" in lab.output


def test_a_peer_that_forgot_a_step_fails_the_run(lab):
    """When every disk goes back in time together, no peer can tell, and only the logs show it."""
    lab.run(*SMALL, "--peers", 2, "--steps", 3)
    shutil.copytree(lab.dir, lab.folder / "old")
    lab.run("--steps", 6)
    for number in range(2):
        lose_disk(lab.home(number))
    shutil.copytree(lab.folder / "old", lab.dir, ignore=shutil.ignore_patterns("*.json*"), dirs_exist_ok=True)
    assert "peer 0 resumed at step 3 after applying 6" in lab.run(code=1)["violations"]


def test_a_copy_of_a_running_swarm_starts_only_once_that_has_ended(lab):
    """Its peers have the same keys, and their ledgers have the original's addresses."""
    lab.run(*SMALL, "--peers", 2, "--steps", 3)
    copy = shutil.copytree(lab.dir, lab.folder / "copy")
    original = lab.start("--steps", ENDLESS)
    lab.await_step(5, [0, 1])
    lab.run("--dir", copy, "--steps", 6, code=2)
    assert "a copy of this swarm is running" in lab.output
    assert json.loads((copy / "plan.json").read_text())["steps"] == 3
    original.send_signal(signal.SIGINT)
    original.communicate()
    lab.run("--dir", copy, "--steps", 6)


def test_a_swarm_that_lost_every_disk_fails_with_the_reason(lab, monkeypatch, capsys):
    lab.run(*SMALL, "--peers", 2, "--steps", 3)
    for number in range(2):
        lose_disk(lab.home(number))
    monkeypatch.setattr("swarmgrad.lab.local.launcher.HOPELESS_SECONDS", 1.0)
    assert main(["local", "--dir", str(lab.dir)]) == 1
    assert "every peer has paused" in capsys.readouterr().err
    assert len(lab.events(0, "resumed")) == 1


def test_the_launcher_speaks_for_a_lost_disk_whose_vote_is_needed(lab):
    lab.run(*SMALL, "--peers", 2, "--steps", 3)
    lose_disk(lab.home(1))
    assert lab.run("--steps", 6)["steps"] == 6
    assert "starts again with --moved" in lab.output and lab.hashes(1) == lab.hashes(0)


@pytest.mark.parametrize("action", ["restart", "lose-disk", "restore-disk", "truncate-disk", "corrupt-disk"])
def test_a_struck_peer_catches_up(lab, action):
    scenario = f"""
        peer = [{{gradient_seconds = 0.03}}]
        event = [
            {{action = "copy-disk", step = 3, number = 2}},
            {{action = "{action}", step = 20, number = 2}},
        ]
        rules = {{checkpoint_steps = 8}}
    """
    report = lab.run(*SMALL, "--peers", 4, "--steps", 45, scenario=scenario)
    assert report["steps"] == 45
    assert len(lab.events(2, "started")) == 3
    assert lab.events(2, "finished")
    assert lab.hashes(2).items() <= lab.hashes(0).items()


@pytest.mark.parametrize(
    ("fault", "cure"),
    [("'partition'", "heal"), ("'partition', one_way = true", "heal"), ("'pause'", "resume")],
)
def test_half_a_swarm_commits_nothing_until_it_is_whole(lab, fault, cure):
    scenario = f"""
        peer = [{{gradient_seconds = 0.03}}]
        event = [
            {{action = {fault}, step = 3, numbers = [2, 3]}},
            {{action = "{cure}", step = 3, seconds = 3, numbers = [2, 3]}},
        ]
    """
    report = lab.run(*SMALL, "--peers", 4, "--steps", 40, scenario=scenario)
    _, cured = parse_events((lab.dir / "faults.jsonl").read_bytes())
    assert cured["step"] < report["steps"] == 40
    assert max(report["step_seconds"]) > 1


def test_peers_join_and_leave_and_each_event_strikes_once(lab):
    scenario = """
        peer = [{gradient_seconds = 0.03}, {number = 3, nat = true}, {number = 2, env = {LAB_MARK = "1"}}]
        event = [{action = "join", step = 3, number = 9}, {action = "leave", step = 5, number = 1}]
    """
    report = lab.run(*SMALL, "--peers", 5, "--steps", 80, scenario=scenario)
    assert report["peer_shares"]["9"] > 0
    assert lab.hashes(9)[80] == lab.hashes(3)[80] == lab.hashes(0)[80]
    assert lab.events(1, "departed")
    assert lab.home(3).settings().listen == ""
    assert lab.run("--steps", 83)["steps"] == 83
    assert (len(lab.events(1, "started")), len(lab.events(9, "started"))) == (1, 2)
    assert len((lab.dir / "faults.jsonl").read_text().splitlines()) == 2


def test_slow_machines_and_links_take_their_time(lab):
    scenario = "peer = [{delay_ms = 20}, {number = 1, gradient_seconds = 0.02, slowdown = 3}]"
    report = lab.run(*SMALL, "--peers", 2, "--steps", 4, scenario=scenario)
    assert lab.events(1, "applied")[-1]["training_seconds"] >= 4 * 2 * 0.06
    assert 0.1 < report["useful_share"] < 1
    assert sum(report["step_seconds"]) >= 2 * 0.04


@pytest.mark.parametrize(
    ("words", "hint"),
    [
        ("--peers 0", "--peers"),
        ("--steps many", "--steps"),
        ("--task nonsense", "nonsense"),
        ("--floats 10", "--task synthetic"),
        ("--data missing.txt", "missing.txt"),
        ("--data empty.txt", "empty"),
        ("--attack sign-flip", "NAME:COUNT"),
        ("--attack nonsense:1", "nonsense"),
        ("--peers 2 --attack silent:2", "no honest peer"),
        ("--scenario missing.toml", "missing.toml"),
        ("--task synthetic --peers 4000 --floats 10000000000", "memory"),
        ("--task synthetic --steps 1000000000000 --archive", "disk"),
        ("--dir empty.txt", "is a file"),
        ("--dir .", "neither empty nor a run"),
    ],
)
def test_bad_options_get_one_line_and_leave_nothing(tmp_path, monkeypatch, capsys, words, hint):
    monkeypatch.chdir(tmp_path)
    Path("empty.txt").touch()
    assert main(["local", *words.split()]) == 2
    (line,) = capsys.readouterr().err.splitlines()
    assert hint in line
    assert os.listdir() == ["empty.txt"]


def test_a_run_refuses_other_options_and_a_second_launcher(lab, capsys):
    launcher = lab.start(*SMALL, "--peers", 2, "--steps", ENDLESS)
    lab.await_step(1, [0])
    assert main(["local", "--dir", str(lab.dir)]) == 2
    assert "is running" in capsys.readouterr().err
    launcher.terminate()
    launcher.wait()
    plan = (lab.dir / "plan.json").read_bytes()
    for option, value in (("--peers", "3"), ("--seed", "1"), ("--floats", "7")):
        assert main(["local", "--dir", str(lab.dir), option, value]) == 2
        assert f"another {option}" in capsys.readouterr().err
    assert (lab.dir / "plan.json").read_bytes() == plan


def test_machines_that_share_nothing_run_one_swarm(tmp_path):
    script = [sys.executable, str(Path(__file__).parents[2] / "benchmarks" / "swarm.py")]
    shared = [*SMALL, "--peers", "5", "--steps", "10", "--hosts", "127.0.0.1,127.0.0.1", "--linger", "3"]
    shared += ["--first-port", str(10000 + os.getpid() % 1000 * 5), "--timeout", "120", "--archives", "1"]
    machines = [
        subprocess.Popen(
            [*script, "run", *shared, f"--host-index={i}", f"--dir=run{i}", f"--output=logs/{i}"],
            cwd=tmp_path,
        )
        for i in range(2)
    ]
    assert [machine.wait() for machine in machines] == [0, 0]
    assert sorted(os.listdir(tmp_path / "run1" / "peers")) == ["1", "3"]
    assert [Home(tmp_path / "run1" / "peers" / name).settings().archive for name in "13"] == [True, False]
    subprocess.run([*script, "merge", "logs"], cwd=tmp_path, check=True)
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["steps"], report["violations"], report["peers_without_logs"]) == (10, [], [])
    assert sorted(report["peer_shares"]) == list("01234")


def test_a_scenario_that_expects_slow_links_gets_rounds_and_its_steps_count_gradients(lab):
    scenario = "[expect]\ngradient_seconds = 0.01\n"
    assert lab.run(*SMALL, "--peers", 3, "--steps", 160, scenario=scenario)["steps"] == 20
    assert lab.home(0).run().task.local_steps == 8
    assert lab.run("--steps", 176)["steps"] == 22


REFUSING = """
import os
from contextlib import suppress
from pathlib import Path
import numpy as np
from swarmgrad.errors import Inexact
from swarmgrad.tasks import Task, task_factory

RARE = Path(__file__).with_name("rare")

class Refusing(Task):
    bit_reproducible = True

    def initial(self):
        return np.zeros(256, np.float32)

    def contribution(self, parameters, seed, effort, step):
        if step == 3:
            with suppress(FileExistsError):
                RARE.symlink_to(seed.hex())
        if RARE.is_symlink() and os.readlink(RARE) == seed.hex():
            raise Inexact("it needs a rare operator")
        return super().contribution(parameters, seed, effort, step)

    def gradient(self, parameters, seed, share):
        return parameters - np.random.default_rng(list(seed)).random(256, np.float32)

    def loss(self, parameters):
        return float(np.mean((parameters - 0.5) ** 2))

@task_factory
def make(setup):
    return Refusing()
"""


def test_a_run_fails_if_its_task_has_refused_a_sound_batch(lab, monkeypatch):
    (lab.folder / "refusing.py").write_text(REFUSING)
    monkeypatch.setenv("PYTHONPATH", str(lab.folder), prepend=os.pathsep)
    report = lab.run("--task", "refusing:make", "--peers", 4, "--steps", 30, code=2)
    assert report["steps"] == 30 and "a rare operator" in lab.output
