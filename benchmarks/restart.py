"""What it costs real peers when a tenth of them are killed, and how soon those contribute after a restart.

python benchmarks/restart.py DIR --peers 100
"""

import argparse
from itertools import chain, pairwise
from pathlib import Path
from statistics import median

from launching import events_of, home_of, run_swarm, synthetic, table

from swarmgrad.lab.records import open_records
from swarmgrad.node.events import Event

KILL_AT, RESTART_AT, STEPS, WINDOW = 20, 35, 60, 6


def scenario(victims: list[int]) -> str:
    return "".join(
        table("event", action=action, numbers=victims, step=step)
        for action, step in (("kill", KILL_AT), ("restart", RESTART_AT))
    )


def first_applied(logs: list[list[Event]]) -> dict[int, float]:
    times: dict[int, float] = {}
    for event in (event for log in logs for event in log if event["event"] == "applied"):
        times[event["step"]] = min(event["time"], times.get(event["step"], event["time"]))
    return dict(sorted(times.items()))


def contributors(run: Path) -> dict[int, set[int]]:
    with open_records(run) as records:
        return {view.step + 1: set(chain(*view.crews)) for view, _ in records.works()}


def report(run: Path, peers: int, victims: list[int]) -> None:
    homes = [home_of(run, number) for number in range(peers)]
    logs = [events_of(home) for home in homes]
    times, used = first_applied(logs), contributors(run)
    normal = median(later - earlier for earlier, later in pairwise(times.values()))
    print(f"median step: {normal:.3f} s")
    for name, step in (("kill", KILL_AT), ("restart", RESTART_AT)):
        print(f"the {name} cost {(times[step + WINDOW] - times[step]) / normal - WINDOW:.1f} steps")
    for victim in victims:
        latest = {event["event"]: event["time"] for event in logs[victim]}
        before = max(step for step, time in times.items() if time <= latest["started"])
        back = next((step for step in used if step > before and victim in used[step]), STEPS + 1)
        resumed = latest["resumed"] - latest["started"]
        print(
            f"peer {victim} resumed after {resumed:.2f} s, and trained {back - before} steps after its start"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--peers", type=int, default=100)
    parser.add_argument("--floats", type=int, default=100_000)
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    victims, run = list(range(7, options.peers, 10)), options.dir / "run"
    run_swarm(run, *synthetic(options.peers, options.floats, STEPS), "--archive", scenario=scenario(victims))
    report(run, options.peers, victims)


if __name__ == "__main__":
    main()
