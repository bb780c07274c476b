"""A long run of real peers under churn, with the memory, descriptors and disk of two that stay up.

python benchmarks/endurance.py DIR --steps 5000
"""

import argparse
import json
import random
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
from msgspec.structs import replace

from swarmgrad.node.events import recent_events
from swarmgrad.node.home import Home

PEERS, WATCHED = 8, (0, 1)
HISTORY_BYTES = 8 << 20
"""Small enough that a short run reaches it."""
CURES = {"kill": "restart", "pause": "resume", "partition": "heal", "lose-disk": None, "restart": None}


def scenario(steps: int) -> str:
    """One fault in every 100 steps. The first event restarts everybody under the disk limit."""
    chance = random.Random(0)
    events = [("restart", list(range(PEERS)), 50, 0.0)]
    for step in range(100, steps - 100, 100):
        action = chance.choice(sorted(CURES))
        victims = chance.sample(range(len(WATCHED), PEERS), chance.choice([1, 2]))
        events.append((action, victims, step, 0.0))
        if cure := CURES[action]:
            events.append((cure, victims, step, chance.uniform(0.5, 3)))
    return "".join(
        f'[[event]]\naction = "{action}"\nnumbers = {numbers}\nstep = {step}\nseconds = {seconds}\n'
        for action, numbers, step, seconds in events
    )


def step_of(home: Home) -> int:
    events = recent_events(home.events_file)
    return max((event["step"] for event in events if event.get("event") == "applied"), default=0)


def usage(home: Home) -> str:
    process = psutil.Process(int(home.pid_file.read_text()))
    stored = [*home.path.glob("packs/*"), *home.path.glob("ledger.sqlite*")]
    megabytes = sum(path.stat().st_size for path in stored) / 1e6
    memory = process.memory_info().rss / 1e6
    return (
        f"{memory:.1f} MB memory, {process.num_fds()} descriptors, {megabytes:.1f} MB in {len(stored)} files"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--steps", type=int, default=5000)
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    (options.dir / "churn.toml").write_text(scenario(options.steps))
    run = options.dir / "run"
    words = f"-m swarmgrad local --task synthetic --floats 20000 --peers {PEERS} --steps {options.steps}"
    command = [sys.executable, *words.split(), "--dir", run, "--scenario", options.dir / "churn.toml"]
    homes = [Home(run / "peers" / str(number)) for number in range(PEERS)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
        while launcher.poll() is None and not all(home.pid_file.exists() for home in homes):
            time.sleep(0.05)
        for home in homes:
            home.save_settings(replace(home.settings(), disk_bytes=HISTORY_BYTES))
        due = options.steps // 20
        while launcher.poll() is None:
            time.sleep(0.5)
            with suppress(psutil.Error, FileNotFoundError):
                if (step := step_of(homes[0])) >= due:
                    print(f"step {step}:", "; ".join(usage(homes[number]) for number in WATCHED), flush=True)
                    due += options.steps // 10
    report = json.loads((run / "report.json").read_text())
    print({key: report[key] for key in ("steps", "violations", "median_step_seconds", "honest_share")})
    sys.exit(launcher.returncode)


if __name__ == "__main__":
    main()
