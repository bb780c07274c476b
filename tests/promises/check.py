"""Check the logs that separate machines left against the promises in tests/promises/README.md.

    python tests/promises/check.py logs-a logs-b logs-c

Each folder is searched at any depth for what `benchmarks/swarm.py run --output` writes. The exit status is
1 if a promise is broken.
"""

import argparse
import sys
from pathlib import Path

from checker.history import read_collected
from checker.logs import check_logs, remarks
from checker.verdict import broken


def peers(text: str) -> set[int]:
    return {int(number) for number in text.split(",")}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("folders", type=Path, nargs="+")
    add("--skew", type=float, default=0.1, help="the most that two clocks differ, in seconds (default: 0.1)")
    add("--down", type=peers, default=set(), help="peers that were stopped for good, as 3,4")
    add("--damaged", type=peers, default=set(), help="peers whose disks were rolled back or corrupted")
    options = parser.parse_args()
    try:
        history = read_collected(options.folders)
    except (OSError, EOFError, ValueError) as error:
        parser.error(str(error))
    history.skew, history.down, history.damaged = options.skew, options.down, options.damaged
    verdicts = check_logs(history)
    print(*verdicts, "", *remarks(history), sep="\n")
    return 1 if broken(verdicts) else 0


if __name__ == "__main__":
    sys.exit(main())
