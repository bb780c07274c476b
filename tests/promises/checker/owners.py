"""Volunteers on one machine, who have only the commands of the manual, and whose disks may fail."""

import os
import subprocess
import sys
from pathlib import Path
from signal import Signals

from blake3 import blake3
from safetensors import safe_open

from checker.history import HOLDING, read_events
from checker.swarm import PATIENCE_S, TASKS


def failing_library(folder: Path) -> Path:
    library, source = folder / "failing.so", Path(__file__).with_name("failing.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", library, source, "-ldl"], check=True)
    return library


class Owner:
    def __init__(self, folder: Path, library: Path, *options: object) -> None:
        """`folder` is the owner's own. It outlasts the peer's, which is in it."""
        folder.mkdir()
        self.name, self.options, self.invitation = folder.name, options, ""
        self.home, self.exports, self.failing, self._said, self._model = (
            folder / name for name in ("home", "exports", "failing", "said", "model.safetensors")
        )
        self.process: subprocess.Popen | None = None
        search = TASKS / "loaded", TASKS.parents[1] / "examples", os.environ.get("PYTHONPATH")
        self._environment = os.environ | {"PYTHONPATH": os.pathsep.join(str(path) for path in search if path)}
        self._faults = {"LD_PRELOAD": library, "FAILING": self.failing}
        self._said.touch()

    def _line(self, *words: object) -> list[str]:
        return [sys.executable, "-m", "swarmgrad", *map(str, words), "--home", str(self.home)]

    @property
    def is_running(self) -> bool:
        return bool(self.process and self.process.poll() is None)

    @property
    def is_archive(self) -> bool:
        return "--archive" in self.options

    @property
    def said(self) -> str:
        """All that `join` and `leave` have printed, on one line."""
        return " ".join(self._said.read_text().split())

    def _run_peer(self, *words: object) -> None:
        environment = self._environment | {name: str(path) for name, path in self._faults.items()}
        with self._said.open("a") as output:
            self.process = subprocess.Popen(
                self._line(*words), env=environment, stdin=subprocess.DEVNULL, stdout=output, stderr=output
            )

    def join(self) -> None:
        invitation = [self.invitation, "--private-network"] * (not (self.home / "run.bin").exists())
        self._run_peer("join", *invitation, *self.options)

    def stop(self, sign: Signals) -> int:
        self.process.send_signal(sign)
        return self.process.wait(PATIENCE_S)

    def leave(self) -> tuple[int, str]:
        """The exit code, and what it printed."""
        before = len(self.said)
        self._run_peer("leave")
        return self.process.wait(2 * PATIENCE_S), self.said[before:]

    def command(self, *words: object) -> subprocess.CompletedProcess[str]:
        line = self._line(*words)
        return subprocess.run(line, env=self._environment, capture_output=True, text=True, timeout=PATIENCE_S)

    @property
    def steps(self) -> list[int]:
        """Those that its log shows it to have held."""
        logs = sorted(self.home.glob("events.jsonl*"), reverse=True)
        return [event["step"] for log in logs for event in read_events(log) if event["event"] in HOLDING]

    @property
    def step(self) -> int:
        return max(self.steps, default=0)

    @property
    def shards(self) -> dict[str, str]:
        """The hash of each file, by its name."""
        found = {}
        for path in self.home.glob("shards/*"):
            try:
                found[path.name] = blake3(path.read_bytes()).hexdigest()
            except FileNotFoundError:
                continue
        return found

    def export(self, step: int | None = None) -> tuple[int, str] | None:
        """The step that its folder gives, and the hash of the weights."""
        if self.command("export", self._model, *[f"--step={step}"] * (step is not None)).returncode:
            return None
        with safe_open(self._model, "np") as tensors:
            weights = tensors.get_tensor("parameters").tobytes()
            found = int(tensors.metadata()["step"]), blake3(weights).hexdigest()
        self._model.unlink()
        return found
