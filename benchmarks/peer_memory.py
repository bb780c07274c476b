"""How much of its host's memory and disk does a peer with a GPU need, in a run like the 1.3B example?

python benchmarks/peer_memory.py DIR --peers 16 --floats 20e6
python benchmarks/peer_memory.py DIR --peers 2 --floats 1.317e9 --steps 3 --interval 2 --cap-gb 14 --no-faults

The peers are real. In place of the GPU, each round takes as much memory as `round_memory.py` finds that a
12 GB device leaves on the host. One peer lies, one restarts, and one joins late. Linux only.
"""

import argparse
import ctypes
import os
import resource
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from launching import events_of, home_of, local, synthetic, table
from msgspec.structs import replace

from swarmgrad.cli import main as cli
from swarmgrad.lab.local import launcher, process
from swarmgrad.lab.local.swarm import Swarm, homes_in
from swarmgrad.node.home import Home
from swarmgrad.node.setup import capacity
from swarmgrad.node.storage.store import file_bytes
from swarmgrad.tasks.builtin.synthetic import SyntheticTask
from swarmgrad.tasks.rounds.rounds import Rounds

HOST_BYTES_PER_FLOAT = 3.8
M_MMAP_THRESHOLD = -3
CAP = "PEER_MEMORY_CAP"


def travel(task: Rounds, parameters: Any, seed: bytes, share: float, times: Any) -> Any:
    lasting = np.ones(int(HOST_BYTES_PER_FLOAT * len(parameters)), np.uint8)
    for _ in times:
        task.between_steps()
    del lasting
    distance = task.inner.gradient(parameters, seed, share)
    del task.inner._output
    return np.multiply(distance, np.float32(0.01), out=distance)


Rounds._travel = travel
# At full size every array and blob goes back to the system when it is freed.
process.keep_freed_memory = lambda: ctypes.CDLL(None).mallopt(M_MMAP_THRESHOLD, 1 << 17)
SyntheticTask.initial = lambda task: np.full(task._floats, 0, np.float32)
if cap := int(os.environ.get(CAP, 0)):
    resource.setrlimit(resource.RLIMIT_DATA, (cap, cap))


def usage(home: Home) -> tuple[int, int]:
    """The memory that no file backs, and the disk."""
    folder = Path("/proc", home.pid_file.read_text().split()[0])
    memory = 1024 * int((folder / "status").read_text().partition("RssAnon:")[2].split()[0])
    maps = (line for line in (folder / "maps").read_text().splitlines() if f"{home.path}/#" in line)
    spans = (line.split()[0].split("-") for line in maps)
    return memory, sum(int(end, 16) - int(start, 16) for start, end in spans) + file_bytes(home.path, "**/*")


def joining(home: Home, step: int) -> str:
    """How long the newcomer took to reach the step at which it was started."""
    events = events_of(home)
    reached = next(e for e in events if e["event"] in ("loaded", "applied") and e["step"] >= step)
    loaded = [e["step"] for e in events if e["event"] == "loaded" and e["time"] <= reached["time"]][-1]
    seconds = reached["time"] - events[0]["time"]
    return (
        f"a newcomer had step {reached['step']} after {seconds:.1f} s, from the checkpoint of step {loaded}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    numbers = {"peers": 16, "floats": 2e7, "steps": 24, "interval": 4, "cap-gb": 0.0, "round-seconds": 1.0}
    numbers |= {"local-steps": 2, "behind-nat": 0, "punch-odds": 0.7}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    for name in "faults", "mapped":
        parser.add_argument(f"--{name}", action=argparse.BooleanOptionalAction, default=True)
    args = parser.parse_args()
    folder, floats, save = args.folder.resolve(), int(args.floats), Swarm._save

    def save_least(swarm: Swarm, *arguments: Any) -> None:
        common = replace(swarm._common, mapped=args.mapped)
        swarm._common = replace(common, disk_bytes=capacity.history_needed(swarm.run, common))
        save(swarm, *arguments)

    join_step = 3 * args.steps // 4
    scenario = f"[task]\nlocal_steps = {args.local_steps}\n[rules]\ncheckpoint_steps = {args.interval}\n"
    scenario += table("peer", gradient_seconds=args.round_seconds, mapped=args.mapped)
    if hidden := list(range(1, args.behind_nat + 1)):
        scenario += table("peer", numbers=hidden, nat=True, punch_odds=args.punch_odds)
    scenario += table("event", action="restart", number=1, step=min(args.steps - 1, 2 * args.interval + 1))
    if args.faults:
        scenario += table("attack", name="sign-flip", first_step=args.interval + 4)
        scenario += table("event", action="join", number=args.peers, step=join_step)
    peaks: dict[Path, tuple[int, ...]] = {}
    bare: dict[Path, int] = {}

    def sample() -> None:
        while True:
            for home in homes_in(folder):
                with suppress(OSError, IndexError):
                    now = usage(home)
                    peaks[home.path] = tuple(map(max, peaks.get(home.path, now), now))
                    bare[home.path] = min(bare.get(home.path, now[0]), now[0])
            time.sleep(0.05)

    threading.Thread(target=sample, daemon=True).start()
    os.environ |= {"PYTHONPATH": os.pathsep.join(sys.path), CAP: str(int(args.cap_gb * 1e9))}
    Swarm._save, launcher.PRELOAD["synthetic"] = save_least, [Path(__file__).stem]
    with suppress(SystemExit):
        cli.main(local(folder, *synthetic(args.peers, floats, args.steps), scenario=scenario)[3:])

    honest = [home for n, home in enumerate(homes_in(folder)) if not (args.faults and n == args.peers - 1)]
    run, settings = honest[0].run(), replace(honest[0].settings(), device="cuda")
    least = min(bare.values())
    for kind, foretold, found in (
        ("memory", capacity.peak_memory(run, settings), [peaks[home.path][0] - least for home in honest]),
        ("disk", capacity.history_needed(run, settings), [peaks[home.path][1] for home in honest]),
    ):
        middle, most = np.median(found) / floats, max(found) / floats
        print(f"{kind}: {middle:.1f} bytes a float, at most {most:.1f}, and {foretold / floats:.1f} foretold")
    print(f"beside {least / 1e6:.0f} MB for the bare process")
    if args.faults:
        print(joining(home_of(folder, args.peers), join_step))
    events = Counter(event["event"] for home in honest for event in events_of(home))
    print({name: events[name] for name in ("computed", "skipped", "downloading", "convicted", "failed")})


if __name__ == "__main__":
    main()
