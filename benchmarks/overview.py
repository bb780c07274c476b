"""How long an overview takes on a long ledger: python benchmarks/overview.py HOME [--blocks N]

HOME is a peer of a short run with a ban, as `swarmgrad local --attack sign-flip:1 --steps 100` leaves it.
Its ledger and log are padded at the front with copies of one step, so the ban is as costly to find as can be.
"""

import argparse
import json
import shutil
import tempfile
import time
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from swarmgrad.crypto.keys import Verifier
from swarmgrad.node.compute.history import SNAPSHOT, commits, latest_view
from swarmgrad.node.home import Home
from swarmgrad.node.overview.chain import REPLAY_BLOCKS
from swarmgrad.node.overview.watcher import Watcher
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types.blocks import Commit, decode_block, encode


def renumbered(commit: Commit, height: int) -> bytes:
    return encode(replace(commit, block=encode(replace(decode_block(commit.block), height=height))))


def pad(source: Home, padded: Home, blocks: int) -> None:
    with closing(Store(source.path, readonly=True)) as old, closing(Store(padded.path)) as new:
        state = latest_view(old, ledger.genesis(source.run(), source.run_blob().digest, Verifier())).state
        real = list(commits(old))
        chain = enumerate([real[1]] * (blocks - len(real)) + real, 1)
        new.append_many(1, (renumbered(commit, height) for height, commit in chain))
        state.height = blocks
        new.put(SNAPSHOT, encode(state))
    shutil.copy(source.run_file, padded.run_file)
    lines = source.events_file.read_text().splitlines(keepends=True)
    routine = {json.loads(line)["event"]: line for line in lines[: len(lines) // 2]}
    step = "".join(routine[name] for name in ("computed", "committed", "applied", "loss"))
    padded.events_file.write_text(step * blocks + "".join(lines))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("home", type=Path)
    parser.add_argument("--blocks", type=int, default=100_000)
    arguments = parser.parse_args()
    if arguments.blocks <= 2 * REPLAY_BLOCKS:
        parser.error(
            f"give over {2 * REPLAY_BLOCKS} blocks: a short ledger is replayed, and copies fail that"
        )
    with tempfile.TemporaryDirectory() as folder:
        pad(Home(arguments.home), home := Home(Path(folder)), arguments.blocks)
        for name in ("ledger.sqlite", "events.jsonl"):
            print(f"{name}: {(home.path / name).stat().st_size / 1e6:.0f} MB")
        with closing(Watcher(home)) as watcher:
            for name in ("first", "second", "third"):
                start, overview = time.perf_counter(), watcher.look()
                milliseconds = 1000 * (time.perf_counter() - start)
                print(
                    f"{name} look: {milliseconds:.1f} ms, {overview.height} blocks, {len(overview.bans)} bans"
                )


if __name__ == "__main__":
    main()
