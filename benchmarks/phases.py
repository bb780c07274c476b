"""Where the time of a step goes, from the logs of a run on real peers.

    python benchmarks/phases.py DIR... --scenario FILE --first-step 5

Each DIR is searched for the logs that `swarmgrad local` or swarm.py leaves. The machines' clocks must agree.
Only honest members count, and the scenario says which those are and what links they have.
"""

import argparse
import gzip
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np

from swarmgrad.lab.local.scenario import Scenario
from swarmgrad.node.events import parse_events

PHASES = {
    "opened": ("Hears that the try has opened", "Waits for failed tries or for a ring"),
    "model": ("Has applied the last step", "Fetches and applies the last step"),
    "batches": ("Has its batches", "Fetches batches"),
    "computed": ("Has computed its update", "Computes its update"),
    "planned": ("Hears the plan", "Waits for other crews and for the plan's block"),
    "inputs": ("Has its column's inputs", "Waits for inputs"),
    "slice": ("Has computed its slice", "Computes its slice"),
    "whole": ("Has all slices", "Waits for slices"),
    "stored": ("Has stored them", "Writes to its disk"),
    "committed": ("Hears that the step is committed", "Waits for the others and for the step's block"),
}
"""What a member has reached at the end of each phase, and what it does until then."""
SLOW_SHARE = 0.2
"""A link or a machine counts as slow if it is among this share of the slowest."""


def read_logs(folders: Iterable[Path]) -> dict[int, list[dict]]:
    logs = defaultdict(list)
    for folder in folders:
        for path in folder.rglob("peers/*/events.jsonl"):
            logs[int(path.parent.name)] += parse_events(path.read_bytes())
        for path in folder.rglob("events-*.jsonl.gz"):
            number = int(path.name.split(".")[0].removeprefix("events-"))
            logs[number] += parse_events(gzip.decompress(path.read_bytes()))
    return logs


def timelines(logs: dict[int, list[dict]], first_step: int) -> dict[int, dict[int, dict[str, float]]]:
    """For each step and member, the seconds from the first news of the last step's commit to each phase."""
    steps = defaultdict(dict)
    for number, events in logs.items():
        for event in (event for event in events if event["event"] == "phases"):
            opened, reached = event["time"] - event["applied"], {"opened": 0} | event
            steps[event["step"]][number] = {
                name: opened + reached[name] for name in PHASES if name in reached
            }
    ends = {step: min(each.get("committed", np.inf) for each in steps[step].values()) for step in steps}
    return {
        step: {
            number: {name: at - ends[step - 1] for name, at in each.items()}
            for number, each in members.items()
        }
        for step, members in sorted(steps.items())
        if step >= first_step and step - 1 in ends
    }


def print_phases(steps: dict) -> None:
    print("| Seconds until a member... | Members | Half | 90% | Last | Last, in the worst step |")
    print("|---|--:|--:|--:|--:|--:|")
    for name, (title, _) in PHASES.items():
        times = [[each[name] for each in members.values() if name in each] for members in steps.values()]
        if rows := [[len(each), *np.percentile(each, [50, 90, 100])] for each in times if each]:
            count, half, most, last = np.median(rows, axis=0)
            print(
                f"| {title} | {count:.0f} | {half:.2f} | {most:.2f} | {last:.2f} | {np.max(rows, 0)[3]:.2f} |"
            )


def print_occupations(steps: dict) -> None:
    spent = Counter()
    for members in steps.values():
        end = np.percentile([each["committed"] for each in members.values() if "committed" in each], 90)
        for each in members.values():
            before = 0.0
            for name, at in each.items():
                spent[name] += (until := max(before, min(at, end))) - before
                before = until
    print("| Until 90% have the commit, a member... | Share of its time |\n|---|--:|")
    for name, (_, title) in PHASES.items():
        print(f"| {title} | {spent[name] / spent.total():.0%} |")


def print_resources(logs: dict[int, list[dict]], scenario: Scenario, first_step: int) -> None:
    totals, processor, links = Counter(), [], []
    for number, events in logs.items():
        own, applied = Counter(), (event for event in events if event["event"] in ("applied", "started"))
        for before, after in pairwise(applied):
            if before["event"] == after["event"] == "applied" and after["step"] >= first_step:
                for name in "step", "time", "cpu_seconds", "training_seconds", "uploaded_bytes":
                    own[name] += after[name] - before[name]
                links.append(after["links"])
        if own["step"]:
            own["sending"] = 8e-6 * own["uploaded_bytes"] / (scenario.traits(number).upload_mbit or np.inf)
            processor.append(own["cpu_seconds"] / own["step"])
            totals.update(own)
    training, sending = (totals[name] / totals["time"] for name in ("training_seconds", "sending"))
    print(
        f"A member trained for {training:.0%} of the time, and its uplink was {sending:.0%} busy with "
        f"{totals['uploaded_bytes'] / totals['step'] / 1e6:.1f} MB a step. A step took "
        f"{np.median(processor):.2f} s of the median member's processor, and {max(processor):.2f} s of the "
        f"busiest's. The median had {np.median(links):.0f} links, and the busiest {max(links)}."
    )


def print_laggards(steps: dict, logs: dict[int, list[dict]], scenario: Scenario) -> None:
    traits = {number: scenario.traits(number) for number in logs}
    uplinks = {number: each.upload_mbit or np.inf for number, each in traits.items()}
    paces = {number: each.gradient_seconds * max(1, each.slowdown) for number, each in traits.items()}
    thin, slow = (
        np.quantile([*uplinks.values()], SLOW_SHARE, method="lower"),
        np.quantile([*paces.values()], 1 - SLOW_SHARE),
    )
    struck = {number for fault in scenario.event for number in fault.named}
    kinds = {
        "Slow uplink": lambda number: uplinks[number] < thin,
        "Slow machine": lambda number: paces[number] > slow,
        "Cannot punch": lambda number: traits[number].nat and not traits[number].punch_odds,
        "Can be dialled": lambda number: not traits[number].nat,
        "Had a fault": lambda number: number in struck,
    }
    rows = {"All members": [*logs]}
    for name in "model", "computed", "inputs", "whole", "committed":
        rows[f"The last tenth that {PHASES[name][0].lower()}"] = last = []
        for members in steps.values():
            order = sorted((each[name], number) for number, each in members.items() if name in each)
            last += [number for _, number in order[int(0.9 * len(order)) :]]
    print(f"| | {' | '.join(kinds)} |\n|---|{'--:|' * len(kinds)}")
    for title, numbers in rows.items():
        shares = [
            np.mean([bool(is_kind(number)) for number in numbers or logs]) for is_kind in kinds.values()
        ]
        print(f"| {title} | {' | '.join(f'{share:.0%}' for share in shares)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folders", type=Path, nargs="+", metavar="DIR")
    parser.add_argument("--scenario", type=Path, required=True)
    parser.add_argument("--peers", type=int, help="attackers included, if the last ones have left no log")
    parser.add_argument("--first-step", type=int, default=2, help="earlier steps are left out")
    parser.add_argument("--last-step", type=int, default=1 << 62)
    options = parser.parse_args()
    scenario, logs = (
        msgspec.toml.decode(options.scenario.read_bytes(), type=Scenario),
        read_logs(options.folders),
    )
    honest = (options.peers or max(logs, default=0) + 1) - sum(attack.count for attack in scenario.attack)
    logs = {
        number: [event for event in events if (event.get("step") or 0) <= options.last_step]
        for number, events in logs.items()
        if number < honest
    }
    if not (steps := timelines(logs, options.first_step)):
        parser.error("these logs hold no such steps")
    print(f"Steps {min(steps)} to {max(steps)}, {len(logs)} honest members. Times are the steps' medians.\n")
    print_phases(steps)
    print()
    print_occupations(steps)
    print()
    print_resources(logs, scenario, options.first_step)
    print()
    print_laggards(steps, logs, scenario)


if __name__ == "__main__":
    main()
