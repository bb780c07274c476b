"""What the benchmarks on real processes share: writing a scenario, and running `swarmgrad local`."""

import json
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from swarmgrad.lab.local.report import Report
from swarmgrad.node.events import Event, parse_events
from swarmgrad.node.home import Home


def table(kind: str, /, settings: dict[str, Any] | None = None, **keys: Any) -> str:
    """One `[[kind]]` of a scenario. JSON writes numbers, booleans, plain text and lists as TOML does."""
    keys |= {f"settings.{key}": value for key, value in (settings or {}).items()}
    return f"[[{kind}]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def command(*words: object) -> list[str]:
    return [sys.executable, "-m", "swarmgrad", *map(str, words)]


def local(folder: Path, *options: object, scenario: str = "") -> list[str]:
    """The command for a run in `folder`. The text of a scenario goes into a file beside that."""
    if scenario:
        path = folder.with_name(f"{folder.name}.toml")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(scenario, encoding="utf-8")
        options = *options, "--scenario", path
    return command("local", "--dir", folder, *options)


def synthetic(peers: int, floats: int, steps: int) -> tuple[object, ...]:
    return "--task", "synthetic", "--peers", peers, "--floats", floats, "--steps", steps


def run_swarm(folder: Path, *options: object, scenario: str = "") -> Report:
    """The report of `swarmgrad local`, which fails if the run broke a promise."""
    subprocess.run(local(folder, *options, scenario=scenario), check=True, stdout=subprocess.DEVNULL)
    return report_of(folder)


@contextmanager
def with_little_history(
    line: list[str], homes: Iterable[Home], disk_bytes: int
) -> Iterator[subprocess.Popen[bytes]]:
    """Launch a run, and lower these peers' disk budgets. The scenario must restart them to apply that."""
    with subprocess.Popen(line, stdout=subprocess.DEVNULL) as launcher:
        for home in homes:
            while not home.pid_file.exists():
                if launcher.poll() is not None:
                    sys.exit(launcher.returncode)
                time.sleep(0.05)
            home.save_settings(replace(home.settings(), disk_bytes=disk_bytes))
        yield launcher


def report_of(folder: Path) -> Report:
    return json.loads((folder / "report.json").read_bytes())


def home_of(folder: Path, number: int) -> Home:
    return Home(folder / "peers" / str(number))


def events_of(home: Home) -> list[Event]:
    return list(parse_events(home.events_file.read_bytes()))
