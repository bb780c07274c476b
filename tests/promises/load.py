"""Strike real peers with faults at delicate moments, record all that they answer, and judge the record.

    python tests/promises/load.py DIR --way rounds --seed 1

It needs root, nft and mkfs.ext4, and touches only namespaces of its own. If DIR has a record already, that
is judged again. The exit status is 1 if a promise is broken.
"""

import argparse
import os
import random
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, cycle, takewhile
from pathlib import Path

from checker.hosts import Site
from checker.migration import MigratedLoad
from checker.occasions import OCCASIONS, WAYS, CountedLoad, Load
from checker.record import Record
from checker.verdict import broken

ATTACKS = "unpunishable", "fuzz", "sign-flip", "false-history", "cry-wolf", "two-blocks"


def ask(site: Site, done: threading.Event) -> None:
    """As the peers' owners might, at any time."""
    draw = random.Random(0)
    while not done.wait(3):
        if site.step:
            draw.choice(site.honest).look(draw.choice(["status", "export", "verify"]))


def run(options: argparse.Namespace) -> None:
    site, done, end = Site(options.dir.absolute()), threading.Event(), time.monotonic() + options.seconds
    kind = CountedLoad if options.counted else Load
    kind = partial(MigratedLoad, options.migrate_from.absolute()) if options.migrate_from else kind
    load = kind(site, options.way, options.attacks, options.seed)
    again = takewhile(lambda _: time.monotonic() < end, cycle(options.occasions))
    occasions = chain(options.occasions, again)
    try:
        well = load.found(options.peers, options.dialable)
        asking = ThreadPoolExecutor().submit(ask, site, done)
        while well and (occasion := next(occasions, None)):
            site.note("occasion", kind=occasion)
            print(f"step {site.step}: {occasion}", flush=True)
            getattr(load, occasion)()
            well = load.settle()
        if well:
            load.finish()
        done.set()
        asking.result()
        for host in site.hosts:
            host.stop()
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda host: (host.look("export"), host.look("verify")), site.honest))
        site.note("ended")
    finally:
        done.set()
        for host in site.hosts:
            host.close()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("dir", type=Path)
    add("--way", choices=WAYS, default="steps", help="single steps or local rounds (default: steps)")
    either = parser.add_mutually_exclusive_group().add_argument
    either("--counted", action="store_true", help="end with an epoch, and count the batches from the weights")
    either("--migrate-from", type=Path, metavar="SRC", help="found the run with this package of format 6")
    add("--peers", type=int, default=14, help="of whom 15%% attack (default: 14)")
    add("--dialable", type=int, default=3, help="the others are behind NAT (default: 3)")
    add("--seconds", type=float, default=0, help="repeat the occasions for so long (default: each once)")
    add("--seed", type=int, default=0)
    add("--attacks", nargs="+", default=ATTACKS, help="a banned liar is replaced by the next")
    add("--occasions", nargs="+", choices=[*OCCASIONS, "upgrade_at_floor"], default=OCCASIONS)
    add("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if fresh := not (options.dir / "record").exists():
        if not options.isolated:
            os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--isolated"])
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        run(options)
    record = Record(options.dir / "record")
    print(*(verdicts := record.verdicts()), "", *record.remarks(), sep="\n")
    if fresh and not broken(verdicts):
        shutil.rmtree(options.dir / "disks")
    return bool(broken(verdicts))


if __name__ == "__main__":
    sys.exit(main())
