"""A long run of real peers under churn, with the memory, descriptors and disk of two that stay up.

python benchmarks/endurance.py DIR --steps 5000
"""

import argparse
import random
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
from launching import home_of, local, report_of, synthetic, table, with_little_history

from swarmgrad.node.events import recent_events
from swarmgrad.node.home import Home

PEERS, FLOATS, WATCHED = 8, 20_000, (0, 1)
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
        table("event", action=action, numbers=numbers, step=step, seconds=seconds)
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
    run = options.dir / "run"
    command = local(run, *synthetic(PEERS, FLOATS, options.steps), scenario=scenario(options.steps))
    homes = [home_of(run, number) for number in range(PEERS)]
    with with_little_history(command, homes, HISTORY_BYTES) as launcher:
        due = options.steps // 20
        while launcher.poll() is None:
            time.sleep(0.5)
            with suppress(psutil.Error, FileNotFoundError):
                if (step := step_of(homes[0])) >= due:
                    print(f"step {step}:", "; ".join(usage(homes[number]) for number in WATCHED), flush=True)
                    due += options.steps // 10
    report = report_of(run)
    print({key: report[key] for key in ("steps", "violations", "median_step_seconds", "honest_share")})
    sys.exit(launcher.returncode)


if __name__ == "__main__":
    main()
