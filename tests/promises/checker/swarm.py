"""Runs `swarmgrad local`, and strikes its peers through their pid files."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from checker.history import History, read_events, read_local

PATIENCE_S = 150
"""For each wait. It only turns a hang into a failure."""
STALL_S = 75
"""Without a new step. The longest outage in a trial is 20 s."""
TASKS = Path(__file__).parent.parent
Table = tuple[str, dict[str, Any]]
"""Of a scenario: its heading, and its keys."""


def toml(tables: Iterable[Table]) -> str:
    return "".join(
        f"{heading}\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
        for heading, table in tables
    )


def fault(action: str, step: int, seconds: float = 0, *numbers: int, **more: Any) -> Table:
    named = {"numbers": numbers} if numbers else {}
    return "[[event]]", {"action": action, "step": step, "seconds": seconds, **named, **more}


class Swarm:
    """The last 15% of the founders attack. Seven is the fewest among whom that is one."""

    founders = 7
    skew = 0.0
    """The most that two peers' clocks differ, in seconds."""
    workers = 4
    patience_s: float = PATIENCE_S
    stall_s: float = STALL_S

    def __init__(self, folder: Path, build: Path | None = None) -> None:
        """`build` holds another copy of the package for the peers. The checker's commands never use it."""
        self.folder, self.directory = folder, folder / "run"
        self.witness_file = folder / "witness.jsonl"
        self.states = folder / "states"
        """In an archived run, the witness task keeps here all parameters that it is handed, by their hash."""
        self.build = build
        self.archives: set[int] = set()
        """The founders that keep all history."""
        self.down: set[int] = set()
        self.crashes: list[str] = []
        self._launcher: psutil.Popen | None = None

    def __enter__(self) -> "Swarm":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()

    @property
    def attackers(self) -> set[int]:
        return set(range(self.founders - self.founders * 15 // 100, self.founders))

    def environment(self, *paths: Path | None, archived: bool = False) -> dict[str, str]:
        search = [*paths, TASKS, os.environ.get("PYTHONPATH")]
        return os.environ | {
            "WITNESS_STATES": str(self.states) if archived else "",
            "PYTHONPATH": os.pathsep.join(str(path) for path in search if path),
            "WITNESS_FILE": str(self.witness_file),
        }

    def start(
        self,
        steps: int,
        attack: str,
        *tables: Table,
        archive: bool = False,
        environment: dict[str, str] | None = None,
    ) -> None:
        scenario = self.folder / "scenario.toml"
        scenario.write_text(toml(tables))
        options = {"peers": self.founders, "task": "witness:make", "steps": steps}
        options |= {"scenario": scenario, "dir": self.directory}
        options |= {"attack": f"{attack}:{len(self.attackers)}"} if self.attackers else {}
        arguments = [f"--{name}={value}" for name, value in options.items()] + ["--archive"] * archive
        if archive:
            self.archives = set(range(self.founders))
            self.states.mkdir()
        with (self.folder / "output.log").open("ab") as output:
            self._launcher = psutil.Popen(
                [sys.executable, "-m", "swarmgrad", "local", *arguments],
                env=self.environment(self.build, archived=archive) | (environment or {}),
                stdout=output,
                stderr=subprocess.STDOUT,
            )

    def command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [sys.executable, "-m", "swarmgrad", *map(str, arguments)],
            env=self.environment(),
            capture_output=True,
            text=True,
            timeout=PATIENCE_S,
        )

    def commands(self, arguments: dict[int, tuple]) -> dict[int, subprocess.CompletedProcess[str]]:
        """One for each peer, a few at a time."""
        with ThreadPoolExecutor(self.workers) as pool:
            return dict(
                zip(arguments, pool.map(lambda each: self.command(*each), arguments.values()), strict=True)
            )

    def home(self, peer: int) -> Path:
        return self.directory / "peers" / str(peer)

    def status(self, peer: int) -> dict[str, Any]:
        return json.loads(self.command("status", "--json", self.home(peer)).stdout)

    @property
    def output(self) -> str:
        return (self.folder / "output.log").read_text()[-2000:]

    def history(self) -> History:
        history = read_local(self.directory, self.founders, self.attackers)
        history.down, history.crashes, history.skew = self.down, self.crashes, self.skew
        return history

    def pids(self) -> dict[int, int]:
        """The peer behind every process so far, attackers included."""
        return {
            event["pid"]: int(log.parent.name)
            for log in self.directory.glob("peers/*/events.jsonl")
            for event in read_events(log)
            if event["event"] == "started"
        }

    def wait_until(self, what: str, condition: Callable[[History], object]) -> None:
        if not self._wait(condition, 0.1):
            raise TimeoutError(f"the swarm never came to {what}:\n{self.output}")

    def _wait(self, condition: Callable[[History], object], poll_s: float) -> bool:
        """False if the swarm ends, stalls or takes too long."""
        start, reached = time.monotonic(), {}
        while True:
            ended, history, now = self._launcher.poll() is not None, self.history(), time.monotonic()
            if condition(history):
                return True
            stalled = now > reached.setdefault(history.last_step, now) + self.stall_s
            if ended or stalled or now > start + self.patience_s:
                return False
            with suppress(psutil.TimeoutExpired):
                self._launcher.wait(poll_s)

    def wait_for_step(self, step: int) -> None:
        self.wait_until(f"step {step}", lambda history: history.last_step >= step)

    def strike(self, sign: signal.Signals, *peers: int) -> None:
        ours = {process.pid: process for process in self._launcher.children(recursive=True)}
        for peer in peers:
            ours[int((self.home(peer) / "pid").read_text())].send_signal(sign)

    def finish(self) -> None:
        self._wait(lambda _: False, 5)
        status = "a hang" if self._launcher.poll() is None else self._launcher.wait()
        self.kill()
        if status:
            self.crashes.append(f"swarmgrad local ended with {status}:\n{self.output}")

    def kill(self) -> None:
        """All are frozen before any dies, so none sees another go, as in a power cut."""
        if self._launcher is None or self._launcher.poll() is not None:
            return
        processes = [self._launcher, *self._launcher.children(recursive=True)]
        for sign in (signal.SIGSTOP, signal.SIGKILL):
            for process in processes:
                with suppress(psutil.NoSuchProcess):
                    process.send_signal(sign)
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    time.sleep(0.01)
        self._launcher.wait()
