"""Owners leave a run of real peers and delete their folders, while reads fail and shards rot.

    python tests/promises/departures.py DIR --seed 1

The exit status is 1 if a promise is broken.
"""

import argparse
import sys
from pathlib import Path

from checker.departures import KINDS, Departures
from checker.verdict import broken


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("dir", type=Path)
    add("--leavers", nargs="+", choices=KINDS, default=["archive", *KINDS], help="beside the organizer")
    add("--seed", type=int, default=0)
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    verdicts = Departures(options.dir.absolute(), options.leavers, options.seed).run()
    print(*verdicts, sep="\n")
    return bool(broken(verdicts))


if __name__ == "__main__":
    sys.exit(main())
