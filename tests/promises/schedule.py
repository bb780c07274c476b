"""Strike a swarm of real peers with seeded faults, and give it the verdicts that need no archive.

    python tests/promises/schedule.py DIR --peers 20 --way rounds --seed 1

The exit status is 1 if a promise is broken.
"""

import argparse
import sys
from collections import Counter
from pathlib import Path

from checker.history import read_events
from checker.logs import remarks
from checker.occasions import WAYS
from checker.schedules import random_faults
from checker.swarm import Swarm
from checker.verdict import broken


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("dir", type=Path)
    add("--way", choices=WAYS, default="steps", help="single steps or local rounds (default: steps)")
    add("--peers", type=int, default=7, help="of whom 15%% attack (default: 7)")
    add("--steps", type=int, default=85, help="a fault comes every five (default: 85)")
    add("--seed", type=int, default=0)
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    with Swarm(options.dir.absolute()) as swarm:
        verdicts = random_faults(swarm, options.seed, options.peers, options.steps, WAYS[options.way])
    struck = [e["fault"]["action"] for e in read_events(swarm.directory / "faults.jsonl") if "fault" in e]
    print(*verdicts, "", *remarks(swarm.history()), f"events: {dict(Counter(struck))}", sep="\n")
    return bool(broken(verdicts))


if __name__ == "__main__":
    sys.exit(main())
