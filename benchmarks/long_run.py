"""Whether a volunteer's costs level off. Real peers that use `join` train a small vector, under churn.

    python benchmarks/long_run.py DIR --at 3000 30000 100000

Between the measurements a member is killed and restarted, or a newcomer joins and leaves for good.
"""

import argparse
import itertools
import random
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import psutil
from launching import command

from swarmgrad.lab.local.watch import Tail
from swarmgrad.node.events import Event
from swarmgrad.node.home import Home
from swarmgrad.node.storage.store import file_bytes

RUN = 'name = "long"\nsteps = 10000000\n[task]\nname = "synthetic"\nfloats = 500\n'
PATIENCE_SECONDS, REPEATS = 600, 3


def run(*words: object) -> str:
    return subprocess.run(command(*words), check=True, stdout=subprocess.PIPE, text=True).stdout


class Member:
    def __init__(self, folder: Path, *options: object) -> None:
        self.home, self.last = Home(folder), dict[str, Event]()
        self.start(*options)

    def start(self, *options: object) -> None:
        # A log that has rotated twice unread may have its old inode again, and the old tail would skip lines.
        self._tail = Tail(self.home.events_file)
        self.read()
        self.last, self._started = {}, time.time()
        line = command("join", *options, "--home", self.home.path)
        self.process = subprocess.Popen(line, stdout=subprocess.DEVNULL)

    def read(self) -> None:
        self.last |= {event["event"]: event for event in self._tail.read()}

    def until(self, condition: Callable[[], object]) -> None:
        deadline = time.time() + PATIENCE_SECONDS
        while not condition():
            if time.time() > deadline or self.process.poll() is not None:
                raise SystemExit(f"{self.home.path} is stuck")
            time.sleep(0.1)
            self.read()

    def seconds_to_resume(self) -> float:
        self.until(lambda: "resumed" in self.last and "applied" in self.last)
        return float(self.last["resumed"]["time"] - self._started)

    @property
    def step(self) -> int:
        return int(self.last.get("applied", {}).get("step", 0))

    def reach(self, step: int) -> None:
        self.read()
        self.until(lambda: self.step >= step)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def restart(self, after: float = 0) -> float:
        self.kill()
        time.sleep(after)
        self.start()
        return self.seconds_to_resume()


class Swarm:
    def __init__(self, folder: Path, port: int) -> None:
        self._folder, self._ports, self.members = folder, itertools.count(port), list[Member]()

    def found(self, peers: int) -> None:
        (self._folder / "run.toml").write_text(RUN)
        home, address = self._folder / "organizer", f"127.0.0.1:{next(self._ports)}"
        run("init", self._folder / "run.toml", "--home", home, "--address", address)
        self.members.append(Member(home))
        for _ in range(1, peers):
            self._admit().seconds_to_resume()

    def _admit(self) -> Member:
        invitation, port = run("invite", "--home", self.members[0].home.path).strip(), next(self._ports)
        self.members.append(Member(self._folder / str(port), invitation, "--address", f"127.0.0.1:{port}"))
        return self.members[-1]

    def visit(self) -> tuple[float, float]:
        """A newcomer's seconds until it takes part, and its most memory in MB."""
        guest = self._admit()
        costs = guest.seconds_to_resume(), guest.last["applied"]["peak_memory_bytes"] / 1e6
        guest.process.terminate()
        guest.process.wait(PATIENCE_SECONDS)
        run("leave", "--home", guest.home.path)
        shutil.rmtree(self.members.pop().home.path)
        return costs

    def measure(self) -> str:
        """The organizer is restarted only if it is alone, so a leak would show in it."""
        first = self.members[0]
        disk, memory = (
            file_bytes(first.home.path, "**/*"),
            psutil.Process(first.process.pid).memory_info().rss,
        )
        restarts = [self.members[-1].restart() for _ in range(REPEATS)]
        series = restarts, *zip(*(self.visit() for _ in range(REPEATS)), strict=True)
        cells = (", ".join(f"{value:.1f}" for value in sorted(values)) for values in series)
        return f"| {first.step:,} | {disk / 1e6:.1f} | {memory / 1e6:.1f} | {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--at", type=int, nargs="+", default=[3000, 30_000, 100_000], metavar="STEP")
    parser.add_argument("--peers", type=int, default=4)
    parser.add_argument("--churn-steps", type=int, default=2500)
    parser.add_argument("--port", type=int, default=27_000, help="the first of up to a hundred")
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    swarm, chance = Swarm(options.dir, options.port), random.Random(0)
    try:
        swarm.found(options.peers)
        print(
            "| Step | Disk, MB | Memory, MB | Restart, s | Newcomer, s | Newcomer's memory, MB |", flush=True
        )
        for step in sorted({*options.at, *range(options.churn_steps, max(options.at), options.churn_steps)}):
            swarm.members[0].reach(step)
            if step in options.at:
                print(swarm.measure(), flush=True)
            elif options.peers > 1 and chance.random() < 0.5:
                chance.choice(swarm.members[1:]).restart(chance.uniform(0, 3))
            else:
                swarm.visit()
        print(run("verify", swarm.members[0].home.path))
    finally:
        for member in swarm.members:
            member.kill()


if __name__ == "__main__":
    main()
