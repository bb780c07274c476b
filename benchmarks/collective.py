"""A collective's life on real peers, with the commands of the README: `python benchmarks/collective.py DIR`.

One founder invites everybody. The attackers join first and can be dialled, and most honest peers are behind
NAT. A third of the way through, half of the honest go to sleep one by one, and later they come back. The run
must end with one model and no honest ban, and with no command but `init`, `invite` and `join`.
"""

import argparse
import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import closing
from itertools import cycle, pairwise
from pathlib import Path
from statistics import median

from swarmgrad.node.events import Event, parse_events
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader

ATTACKS = "purge", "lurk", "sign-flip", "purge", "lurk", "cry-wolf"
DIALABLE_SHARE = 0.15
RUN = """\
name = "collective"
steps = {steps}

[expect]
peers = {peers}

[task]
name = "text"
width = 16
layers = 1
context = 16
batch = 4
"""


def free_address() -> str:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


def attack(name: str, allies: str, *words: str) -> None:
    """The body of an attacker's process, which joins with an invitation like anybody else."""
    from swarmgrad.cli import enrolment, join
    from swarmgrad.lab import drill
    from swarmgrad.lab.attacks import parts_for
    from swarmgrad.node.net import addresses

    join.configure(parser := argparse.ArgumentParser())
    enrolment.enrol(arguments := parser.parse_args(words))
    parts = parts_for(name, first_step=2, settings={}, allies=range(1, int(allies) + 1))
    addresses.runner("machine").run(drill.attack(arguments.home, parts))
    os._exit(0)


class Collective:
    def __init__(self, folder: Path, patience: float) -> None:
        self._folder, self._patience, self._start = folder, patience, time.monotonic()
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def home(self, number: int) -> Path:
        return self._folder / f"p{number}"

    def command(self, *words: object) -> str:
        line = [sys.executable, "-m", "swarmgrad", *map(str, words)]
        return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(self, number: int, *words: str, program: tuple[str, ...] = ("-m", "swarmgrad", "join")) -> None:
        with (self._folder / f"p{number}.log").open("a") as log:
            line = [sys.executable, *program, *words, "--home", str(self.home(number))]
            self.processes[number] = subprocess.Popen(line, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def events(self, number: int, name: str) -> list[Event]:
        path = self.home(number) / "events.jsonl"
        return [e for e in parse_events(path.read_bytes() if path.exists() else b"") if e["event"] == name]

    @property
    def step(self) -> int:
        return int(max((event["step"] for event in self.events(0, "committed")), default=0))

    def until(self, done: Callable[[], object], seconds: float | None = None) -> bool:
        """Without `seconds`, running out of patience is a failure."""
        end = time.monotonic() + (seconds or self._patience)
        while not done():
            if time.monotonic() > end:
                return False if seconds else sys.exit(f"stuck at step {self.step}")
            time.sleep(0.5)
        return True

    def say(self, what: str) -> None:
        with closing(Reader(Home(self.home(0)))) as reader:
            voters = len(reader.view().voters)
        print(
            f"{time.monotonic() - self._start:5.0f} s, step {self.step}, {voters} voters: {what}", flush=True
        )


def grow(swarm: Collective, folder: Path, peers: int, steps: int) -> list[int]:
    """Returns the numbers of the honest volunteers' folders."""
    (folder / "run.toml").write_text(RUN.format(steps=steps, peers=peers))
    swarm.command("init", folder / "run.toml", "--home", swarm.home(0), "--address", free_address())
    invitations = ["", *swarm.command("invite", "--home", swarm.home(0), "--count", peers - 1).split()]
    swarm.start(0)
    hostile = peers * 15 // 100
    for number, name in zip(range(1, hostile + 1), cycle(ATTACKS)):
        program = __file__, "--attacker", name, str(hostile)
        swarm.start(number, invitations[number], "--address", free_address(), program=program)
    swarm.until(lambda: len(swarm.events(0, "joined")) == hostile)
    swarm.say(f"{hostile} attackers have joined")
    honest = list(range(hostile + 1, peers))
    dialable = round(DIALABLE_SHARE * (len(honest) + 1)) - 1
    for place, number in enumerate(honest):
        words = ["--address", free_address()] if place < dialable else []
        if place == len(honest) - 1:
            # Its owner has not forwarded the port.
            words = ["--address", free_address(), "--listen", free_address()]
        swarm.start(number, invitations[number], *words)
    swarm.until(lambda: len(swarm.events(0, "joined")) == peers - 1)
    swarm.say("everybody has joined")
    return honest


def sleep_and_wake(swarm: Collective, sleepers: list[int], night: float) -> None:
    """Some press Ctrl-C, some switch off, and some close their laptops."""
    ways = dict(zip(sleepers, cycle([signal.SIGINT, signal.SIGKILL, signal.SIGSTOP])))
    for number, way in ways.items():
        swarm.processes[number].send_signal(way)
        step = swarm.step
        swarm.until(lambda step=step: swarm.step >= step + 2, night / 4)  # type: ignore[misc]
    swarm.say(f"{len(sleepers)} honest peers sleep")
    time.sleep(night)
    swarm.say("they begin to wake")
    for number, way in ways.items():
        if way is signal.SIGSTOP:
            swarm.processes[number].send_signal(signal.SIGCONT)
        else:
            swarm.processes[number].wait()
            swarm.start(number)
        time.sleep(1)


def judge(swarm: Collective, honest: list[int], hostile: int, steps: int) -> bool:
    applied = [event for number in honest for event in swarm.events(number, "applied")]
    hashes = {(event["step"], event["state_hash"]) for event in applied}
    finished = sum(event["step"] == steps for event in applied)
    banned = sorted(event["peer"] for event in swarm.events(0, "banned"))
    gaps = [later["time"] - earlier["time"] for earlier, later in pairwise(swarm.events(0, "applied"))]
    leaves = [
        stopped["time"] - leaving["time"]
        for number in honest
        for leaving, stopped in zip(
            swarm.events(number, "leaving"), swarm.events(number, "stopped"), strict=False
        )
    ]
    losses, pauses = swarm.events(0, "loss"), swarm.events(0, "paused")
    swarm.command("verify", swarm.home(0))
    report = {
        "honest peers with the last step": f"{finished} of {len(honest)}",
        "steps with two hashes": len(hashes) - len({step for step, _ in hashes}),
        "banned": banned,
        "attackers": list(range(1, hostile + 1)),
        "loss": [round(losses[0]["loss"], 3), round(losses[-1]["loss"], 3)],
        "median and longest step, s": [round(median(gaps), 2), round(max(gaps), 1)],
        "longest leave, s": round(max(leaves, default=0), 1),
        "last pause": pauses[-1]["reason"] if pauses else None,
    }
    print(json.dumps(report, indent=1))
    return finished == len(honest) and len(hashes) == steps and all(1 <= peer <= hostile for peer in banned)


def main() -> None:
    if sys.argv[1:2] == ["--attacker"]:
        return attack(*sys.argv[2:])
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, metavar="DIR")
    parser.add_argument("--peers", type=int, default=40)
    parser.add_argument("--steps", type=int, default=240)
    parser.add_argument("--night", type=float, default=20, help="seconds for which all the sleepers are away")
    parser.add_argument("--patience", type=float, default=1200, help="seconds for each part of the run")
    options = parser.parse_args()
    options.folder.mkdir(parents=True)
    os.environ["OMP_NUM_THREADS"] = "1"
    swarm = Collective(options.folder, options.patience)
    try:
        volunteers = grow(swarm, options.folder, options.peers, options.steps)
        swarm.until(lambda: swarm.step >= options.steps // 3)
        swarm.say("night falls")
        sleep_and_wake(swarm, random.Random(0).sample(volunteers, (len(volunteers) + 1) // 2), options.night)
        swarm.until(lambda: swarm.step >= options.steps)
        swarm.say("the last step is committed")
        swarm.until(lambda: all(swarm.processes[number].poll() is not None for number in [0, *volunteers]))
        sys.exit(not judge(swarm, [0, *volunteers], options.peers * 15 // 100, options.steps))
    finally:
        for process in swarm.processes.values():
            process.kill()


if __name__ == "__main__":
    main()
