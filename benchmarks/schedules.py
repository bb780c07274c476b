"""Run seeded fault schedules in the simulator: `python benchmarks/schedules.py --count 10000`.

`--kind` chooses other schedules than the usual ones. `--show SEED` prints one schedule's faults and every
peer's log.
"""

import argparse
import multiprocessing
import sys
import time
import traceback
from collections import Counter
from functools import partial
from math import inf

from swarmgrad.lab.amendments import AmendingSchedule
from swarmgrad.lab.lifetimes import Lifetime
from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.schedules import LargeSchedule, RoundsSchedule, Schedule, SlowSchedule, VolunteersSchedule
from swarmgrad.protocol.sync import stripes

KINDS: dict[str, type[Schedule | Lifetime]] = {
    "usual": Schedule,
    "rounds": RoundsSchedule,
    "large": LargeSchedule,
    "volunteers": VolunteersSchedule,
    "slow": SlowSchedule,
    "amendments": AmendingSchedule,
    "lifetimes": Lifetime,
}


def use_pieces_of(size: int) -> None:
    """The simulator's models are tiny, so only tiny pieces give their checkpoints several stripes."""
    stripes.CHUNK_BYTES = size


def attempt(schedule: Schedule | Lifetime) -> str:
    try:
        schedule.run()
    except BrokenPromise as error:
        return str(error)
    except Exception:
        return traceback.format_exc(limit=-3)
    return ""


def run(kind: type[Schedule | Lifetime], seed: int) -> tuple[str, Counter[str], tuple[float, int]]:
    """What went wrong, if anything, what the schedule exercised, and how long it took to heal."""
    schedule = kind(seed)
    failure, setting = attempt(schedule), schedule.setting
    counts = Counter({note.event for _, _, note in schedule.simulation.notes})
    counts.update(blocks=len(schedule.checker.blocks), attacked=bool(setting.hostile), failed=bool(failure))
    label = f"seed {seed}, {setting.peers} peers, mesh {setting.rules.mesh_peers} {setting.attack}"
    return failure and f"{label}: {failure}", counts, (round(schedule.healing_seconds, 1), seed)


def show(kind: type[Schedule | Lifetime], seed: int) -> None:
    schedule = kind(seed)
    failure = attempt(schedule)
    for now, host, note in schedule.simulation.notes:
        print(f"{now:.3f} host {host}", note.event, {k: v for k, v in note.fields.items() if k != "marks"})
    print(schedule.setting, *schedule.log, failure or "passed", sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--seconds", type=float, default=inf, help="stop after so long")
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--kind", choices=KINDS, default="usual")
    parser.add_argument("--show", type=int, metavar="SEED")
    parser.add_argument("--piece-bytes", type=int, default=stripes.CHUNK_BYTES, help="try 64")
    options = parser.parse_args()
    use_pieces_of(options.piece_bytes)
    if options.show is not None:
        return show(KINDS[options.kind], options.show)
    start, totals, healings = time.monotonic(), Counter[str](), []
    with multiprocessing.Pool(options.processes, use_pieces_of, [options.piece_bytes]) as pool:
        for failure, counts, healing in pool.imap_unordered(
            partial(run, KINDS[options.kind]), range(options.first, options.first + options.count)
        ):
            totals.update(counts, schedules=1)
            healings.append(healing)
            if failure:
                print(failure, flush=True)
            if time.monotonic() > start + options.seconds:
                break
    print(f"{totals['failed']} of {totals['schedules']} failed, in {time.monotonic() - start:.0f} s")
    print("Schedules with each event, and blocks in all:", dict(sorted(totals.items())))
    healings.sort()
    print(f"Seconds to heal: median {healings[len(healings) // 2][0]}, longest with seeds {healings[-3:]}")
    sys.exit(totals["failed"] > 0)


if __name__ == "__main__":
    main()
