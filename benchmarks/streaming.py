"""Training on a corpus a hundred times as large as a volunteer's room for it.

    python benchmarks/streaming.py simulate --peers 16 --steps 300    # goodput, against all data in place
    python benchmarks/streaming.py epoch --dir /var/tmp/epoch         # 40 processes, through a whole epoch
    python benchmarks/streaming.py prepare --model openai-community/gpt2    # how fast `init` reads text

`epoch` exits with 1 unless the run covers the epoch within every disk limit, and bans nobody.
"""

import argparse
import gzip
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
from launching import events_of, home_of, local, report_of, table

from swarmgrad.lab.records import Records, open_records, simulated_records
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.node.memory import peak_resident_bytes
from swarmgrad.node.setup import workload
from swarmgrad.protocol.rules import order
from swarmgrad.protocol.types.run import Rules
from swarmgrad.tasks.registry import prepare_task

SHARE = 100
"""The corpus is this many times each volunteer's room."""


def used_batches(records: Records) -> list[int]:
    """The number of each batch that a step has counted, in order."""
    return [order.batch_at(records.run, batch) for _, plan in records.works() for batch in plan.batches]


def documents(size: int) -> Iterator[str]:
    """About `size` bytes of words, drawn by their frequency in Python's language reference."""
    words, draws = (
        np.array(re.findall(r"[a-z]+", " ".join(topics.values())), object),
        np.random.default_rng(0),
    )
    while size > 0:
        size -= len(text := " ".join(words[draws.integers(len(words), size=1000)]))
        yield text


def write_text(path: Path, size: int) -> None:
    with gzip.open(path, "wt", compresslevel=1) as file:
        file.writelines(json.dumps({"text": text}) + "\n" for text in documents(size))


def simulate(options: argparse.Namespace) -> None:
    sys.path.insert(0, str(Path(__file__).parents[1] / "examples"))
    with tempfile.TemporaryDirectory() as folder:
        data = Path(folder, "records")
        data.write_bytes(np.random.default_rng(0).bytes(SHARE * options.room))
        for seed in range(options.seeds):
            (placed, _), (streamed, fetched) = (
                _goodput(options, data, seed, r) for r in (None, options.room)
            )
            print(
                f"{options.peers} peers, gradients of {options.gradient_seconds} s, seed {seed}: goodput "
                f"{placed:.2f} in place and {streamed:.2f} streamed ({streamed / placed - 1:+.1%}), "
                f"{fetched:.2f} bytes fetched for each used",
                flush=True,
            )


def _goodput(options: argparse.Namespace, data: Path, seed: int, room: int | None) -> tuple[float, float]:
    """And the bytes fetched for each one used. Three peers in four are behind NAT, 80 ms from each other."""
    profiles = [
        Profile(
            options.gradient_seconds,
            delay_seconds=0.04,
            upload_bytes_per_second=50e6 / 8,
            dialable=number % 4 == 0,
            data_bytes=room if number else None,
        )
        for number in range(options.peers)
    ]
    rules = Rules(workload=workload.of_single_steps(Rules(), options.peers, None, options.peers))
    swarm = Simulation(
        profiles,
        seed,
        steps=options.steps,
        rules=rules,
        task="records:make",
        options={},
        data=[data],
    )
    if not swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) >= options.steps, 60 * options.steps):
        sys.exit("the swarm stalled")
    batches = len(used_batches(simulated_records(swarm)))
    fetched = sum(host.shelf.fetched_bytes for host in swarm.hosts)
    return batches / swarm.now, fetched / (batches * swarm.run.task.dataset.batch_bytes)


def epoch(options: argparse.Namespace) -> None:
    folder, peers, rows, context = options.dir / "run", options.peers, 176, 64
    options.dir.mkdir(parents=True, exist_ok=True)
    write_text(text := options.dir / "corpus.jsonl.gz", options.corpus_mb * 1_000_000)
    steps = int(1.1 * options.corpus_mb * 1e6 / (rows * context * peers))  # Some steps are not full.
    scenario = f"[task]\nwidth = 16\nlayers = 1\ncontext = {context}\nbatch = {rows}\n"
    scenario += table("peer", numbers=[number for number in range(peers) if number % 4], nat=True)
    for turn in range(1, 9):
        action = "lose-disk" if turn == 4 else "restart"
        scenario += table("event", action=action, step=turn * steps // 10, numbers=[turn, peers - turn])
    line = local(folder, "--peers", peers, "--steps", steps, "--data", text, scenario=scenario)
    most, start = 0, time.monotonic()
    with subprocess.Popen(line, stdout=subprocess.DEVNULL) as launcher:
        while launcher.poll() is None:
            most = max(most, *(_size(home_of(folder, number).shards) for number in range(1, peers)))
            time.sleep(1)
    report, seconds = report_of(folder), time.monotonic() - start
    with open_records(folder) as records:
        task, used = records.run.task, used_batches(records)
    counts, room = Counter(used), home_of(folder, 1).settings().data_bytes
    fetched = sum(_fetched(events_of(home_of(folder, number))) for number in range(peers))
    first = used[: int(0.8 * task.dataset.batches)]
    print(f"{peers} peers took {report['steps']} of {steps} steps in {seconds:.0f} s.")
    print(f"The loss went from {report['first_loss']:.2f} to {report['last_loss']:.2f}.")
    print(f"The corpus takes {task.data_bytes:,} bytes. A volunteer may hold {room:,}, and held {most:,}.")
    print(f"{len(counts):,} of {task.dataset.batches:,} batches were used, in {len(used):,} gradients.")
    print(f"{len(first) - len(set(first))} were used twice in the first four fifths of the epoch.")
    print(f"{fetched / (len(used) * task.dataset.batch_bytes):.2f} bytes were fetched for each one used.")
    print(f"Banned: {report['banned']}. Suspended: {report['suspended']}.")
    covered = len(used) >= task.dataset.batches and len(counts) >= 0.99 * task.dataset.batches
    confined = most <= room <= task.data_bytes / SHARE
    sys.exit(not (launcher.returncode == 0 and covered and confined and not report["banned"]))


def _size(folder: Path) -> int:
    """Zero if files came or went meanwhile."""
    with suppress(FileNotFoundError):
        return sum(path.stat().st_size for path in list(folder.iterdir()))
    return 0


def _fetched(events: list[dict]) -> int:
    """Over all of a peer's processes."""
    totals = [0]
    for event in events:
        if event["event"] == "started":
            totals.append(0)
        totals[-1] = event.get("fetched_data_bytes", totals[-1])
    return sum(totals)


def prepare(options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as folder:
        seconds = []
        # The difference between two sizes leaves out loading the model.
        for size in 1, 1 + options.corpus_mb:
            write_text(text := Path(folder, f"{size}.jsonl.gz"), size * 1_000_000)
            task, given = ("hf", {"model": options.model}) if options.model else ("text", {})
            given |= {"context": options.context, "batch": options.batch}
            for _ in range(2 if size == 1 else 1):
                start, cpu = time.monotonic(), sum(os.times()[:4])
                prepare_task(task, given, [text], Path(folder, str(size)), 0)
            seconds.append((time.monotonic() - start, sum(os.times()[:4]) - cpu))
    wall, cpu = np.subtract(seconds[1], seconds[0])
    memory = peak_resident_bytes() / 1e6
    print(f"{options.corpus_mb / wall:.1f} MB/s on {cpu / wall:.1f} cores, and {memory:.0f} MB in the reader")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    commands = parser.add_subparsers(required=True)
    (simulated := commands.add_parser("simulate")).set_defaults(run=simulate)
    simulated.add_argument("--peers", type=int, default=16)
    simulated.add_argument("--steps", type=int, default=300)
    simulated.add_argument("--seeds", type=int, default=1)
    simulated.add_argument("--gradient-seconds", type=float, default=1.0)
    simulated.add_argument("--room", type=int, default=1_500_000, help="bytes of data on each volunteer")
    (real := commands.add_parser("epoch")).set_defaults(run=epoch)
    real.add_argument("--dir", type=Path, required=True)
    real.add_argument("--peers", type=int, default=40)
    real.add_argument("--corpus-mb", type=int, default=240)
    (reading := commands.add_parser("prepare")).set_defaults(run=prepare)
    reading.add_argument("--model", help="a name on the hub or a folder (default: the text task)")
    reading.add_argument("--context", type=int, default=1024)
    reading.add_argument("--batch", type=int, default=8)
    reading.add_argument("--corpus-mb", type=int, default=200)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
