"""Carrying out a scenario's events on the peers of this machine."""

import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
from msgspec import structs

from swarmgrad.errors import UserError
from swarmgrad.lab.local.crew import Crew
from swarmgrad.lab.local.process import ORDERS_SIGNAL, orders_file, read_orders
from swarmgrad.lab.local.scenario import Fault
from swarmgrad.lab.local.swarm import Swarm
from swarmgrad.node.events import EventLog, parse_events
from swarmgrad.node.home import Home
from swarmgrad.node.storage.files import write_durably

_OLD_DISK = "old-disk"
_CORRUPTED_BYTES = 64


def _disk(folder: Path) -> Iterator[Path]:
    """What a disk fault can touch. The key, the run file, the settings and the logs are spared."""
    for pattern in ("ledger.sqlite*", "packs", "shards"):
        yield from sorted(folder.glob(pattern))


def _files(home: Home) -> list[Path]:
    """Shards are left out: they are hard links, so damage would reach every peer."""
    roots = [path for path in _disk(home.path) if path != home.shards]
    return [path for root in roots for path in (root, *sorted(root.rglob("*"))) if path.is_file()]


def lose_disk(home: Home) -> None:
    for path in _disk(home.path):
        (shutil.rmtree if path.is_dir() else Path.unlink)(path)


def _transfer(source: Path, target: Path) -> None:
    target.mkdir(exist_ok=True)
    for path in _disk(source):
        (shutil.copytree if path.is_dir() else shutil.copy)(path, target / path.name)


def _copy(home: Home) -> None:
    shutil.rmtree(home.path / _OLD_DISK, ignore_errors=True)
    _transfer(home.path, home.path / _OLD_DISK)


def _restore(home: Home) -> None:
    if not (home.path / _OLD_DISK).exists():
        raise UserError(f"the restore-disk of {home.path} came before its copy-disk: put it later")
    lose_disk(home)
    _transfer(home.path / _OLD_DISK, home.path)


def _truncate(home: Home, draws: random.Random) -> None:
    for path in _files(home):
        with path.open("r+b") as file:
            file.truncate(int(path.stat().st_size * draws.random()))


def _corrupt(home: Home, draws: random.Random) -> None:
    for path in _files(home):
        with path.open("r+b") as file:
            file.seek(int(max(0, path.stat().st_size - _CORRUPTED_BYTES) * draws.random()))
            file.write(draws.randbytes(_CORRUPTED_BYTES))


_DISK_FAULTS: dict[str, Callable[[Home, random.Random], None]] = {
    "lose-disk": lambda home, _: lose_disk(home),
    "copy-disk": lambda home, _: _copy(home),
    "restore-disk": lambda home, _: _restore(home),
    "truncate-disk": _truncate,
    "corrupt-disk": _corrupt,
}


class Faults:
    """Each event strikes once, also across launches: those that have struck are in the run's faults.jsonl."""

    def __init__(self, swarm: Swarm, crew: Crew) -> None:
        self._swarm, self._crew = swarm, crew
        self._path = swarm.folder / "faults.jsonl"
        logged = parse_events(self._path.read_bytes()) if self._path.exists() else ()
        struck = Counter(msgspec.convert(event["fault"], Fault) for event in logged)
        self.pending: list[Fault] = []
        for fault in swarm.plan.scenario.timeline:
            struck[fault] -= 1
            if struck[fault] < 0:
                self.pending.append(fault)
        self.killed: set[int] = set()
        """Peers whose exit is the scenario's doing."""
        self._reached: dict[int, float] = {}
        self._current: tuple[Fault, set[int]] | None = None
        for number in swarm.numbers:
            if orders_file(swarm.home(number)).exists():
                self._order(number, blocked=frozenset(), muted=frozenset())

    def waiting_on_clock(self, step: int) -> bool:
        """Whether an event will strike even if the swarm stands still."""
        return bool(self._current) or any(fault.step <= step for fault in self.pending)

    def advance(self, step: int) -> list[Fault]:
        """Strike what is due, in order, and return what has struck."""
        now, struck = time.monotonic(), []
        for fault in self.pending:
            if fault.step <= step:
                self._reached.setdefault(fault.step, now)
        while self._current or self._begin(now):
            assert self._current
            fault, dying = self._current
            if dying & self._crew.running.keys():
                break
            self._current = None
            self._strike(fault, dying)
            log = EventLog(self._path)
            log.write("fault", {"fault": msgspec.to_builtins(fault), "step": step})
            log.close()
            struck.append(fault)
        return struck

    def _begin(self, now: float) -> bool:
        """Take the next event that is due, and kill the peers that must be down for it."""
        due = [
            (self._reached[fault.step] + fault.seconds, place)
            for place, fault in enumerate(self.pending)
            if fault.step in self._reached and self._reached[fault.step] + fault.seconds <= now
        ]
        if not due:
            return False
        fault = self.pending.pop(min(due)[1])
        lethal = fault.action in ("kill", "restart", *_DISK_FAULTS)
        dying = self._crew.running.keys() & fault.named if lethal else set()
        for number in dying:
            self._crew.signal(number, signal.SIGKILL)
        self.killed |= dying
        self._current = fault, dying
        return True

    def _strike(self, fault: Fault, were_running: set[int]) -> None:
        swarm, crew = self._swarm, self._crew
        for number in filter(swarm.site.holds, fault.named or swarm.numbers):
            if fault.action == "join":
                swarm.admit(number)
            if number not in swarm.numbers:
                continue
            match fault.action:
                case "pause" | "resume":
                    crew.signal(number, signal.SIGSTOP if fault.action == "pause" else signal.SIGCONT)
                case "partition":
                    self._cut(number, fault)
                case "heal":
                    self._order(number, blocked=frozenset(), muted=frozenset())
                case "leave" | "join" | "restart":
                    self._order(number, leave=fault.action == "leave")
                case action if action in _DISK_FAULTS:
                    draws = random.Random(f"{swarm.plan.seed} {number} {fault.step}")
                    _DISK_FAULTS[action](swarm.home(number), draws)
            comes_back = fault.action in _DISK_FAULTS and number in were_running
            if (comes_back or fault.action in ("restart", "join")) and number not in crew.running:
                crew.start(swarm.role(number))

    def _cut(self, number: int, fault: Fault) -> None:
        plan, site = self._swarm.plan, self._swarm.site
        elsewhere = (joiner for joiner in plan.scenario.joiners if not site.holds(joiner))
        others = {*range(plan.peers), *self._swarm.numbers, *elsewhere} - set(fault.named)
        side = "muted" if fault.one_way else "blocked"
        earlier = getattr(read_orders(self._swarm.home(number)), side)
        self._order(number, **{side: earlier | set(map(self._swarm.key, others))})

    def _order(self, number: int, **changes: object) -> None:
        home = self._swarm.home(number)
        before = read_orders(home)
        if (orders := structs.replace(before, **changes)) != before:
            write_durably(orders_file(home), msgspec.json.encode(orders))
            self._crew.signal(number, ORDERS_SIGNAL)
