"""Seeded machines on simulated wires, with their faults. A subclass starts the peers and does their jobs."""

import heapq
import itertools
import random
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

from swarmgrad.crypto.hashing import derive
from swarmgrad.lab.simulator.fakes import FakeIdentity
from swarmgrad.lab.simulator.hosts import Action, Clock, Host, Profile
from swarmgrad.lab.simulator.wires import Wires
from swarmgrad.node.compute.workers import RETRY_SECONDS
from swarmgrad.protocol import core_jobs
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.containment import result_of


class World(ABC):
    def __init__(self, seed: int, founders: int, scale: float = 1.0, *, headers: bool = False) -> None:
        self.random, self.seed = random.Random(seed), seed
        self._clock = Clock()
        self._job_order = itertools.count()
        self._wires = Wires(self._clock, self.random, self.feed, founders, scale, headers=headers)
        self.hosts = self._wires.hosts
        self.notes: list[tuple[float, int, fx.Note]] = []
        self._by_event: dict[str, list[tuple[int, fx.Note]]] = {}
        self._indexed: tuple[int, object] = 0, None
        """How many notes `_by_event` holds, and the last of them."""
        self.observers: list[Callable[[Host, fx.Effect], None]] = []
        self.cut = self._wires.cut
        """Pairs (a, b) for which what a sends to b is lost."""
        self.strict = True
        """An error that a real peer would log and survive is raised, so that no test passes over it."""

    @abstractmethod
    def _begin(self, host: Host, request: fx.Perform) -> None:
        """Put a job into `host.working`, and have `_finish` called once it has taken its time."""

    @abstractmethod
    def _amend(self, host: Host, news: fx.Amend) -> None:
        """Have the host's later jobs follow these settings."""

    def run_until(self, done: Callable[[], object], seconds: float) -> bool:
        """Run for at most `seconds`. `done` is asked after each event that leaves a note."""
        end, seen = self.now + seconds, -1
        while True:
            if seen != len(self.notes):
                seen = len(self.notes)
                if done():
                    return True
            if not self._clock.step(end):
                return bool(done())

    def wait(self, seconds: float) -> None:
        self.run_until(lambda: False, seconds)

    def noted(self, event: str, host: Host | None = None) -> list[dict[str, Any]]:
        """`run_until` may ask this after every note, so only the notes since the last call are read."""
        count, last = self._indexed
        if count and (count > len(self.notes) or self.notes[count - 1] is not last):
            count, self._by_event = 0, {}  # The notes have been cleared.
        for _, who, note in self.notes[count:]:
            self._by_event.setdefault(note.event, []).append((who, note))
        self._indexed = len(self.notes), self.notes[-1] if self.notes else None
        return [note.fields for who, note in self._by_event.get(event, ()) if not host or who == host.number]

    def feed(self, host: Host, event: fx.Event) -> None:
        if host.peer:
            self._react(host, self._handle(host, event))

    def _add(self, profile: Profile) -> Host:
        host = Host(
            len(self.hosts), FakeIdentity(derive("simulated key", self.seed, len(self.hosts))), profile
        )
        self._wires.add(host)
        return host

    @property
    def now(self) -> float:
        return self._clock.now

    def at(self, delay: float, action: Action) -> None:
        self._clock.at(delay, action)

    def crash(self, host: Host, *, power: bool = False) -> None:
        """Everything in memory is lost, and a write under way may or may not have reached the disk.

        Without `power` it is a kill, which the others notice at once.
        """
        if host.engine and (write := host.working.get(core_jobs.Queue.DISK)) and self.random.random() < 0.5:
            with suppress(OSError):
                host.engine.perform(write.job)
        host.life += 1
        host.peer = host.engine = host.paused = host.tick_at = None
        host.queues.clear()
        host.working.clear()
        self._wires.unplug(host, silently=power)

    def pause(self, host: Host) -> None:
        if host.peer and host.paused is None:
            host.paused = []

    def resume(self, host: Host) -> None:
        backlog, host.paused = host.paused or [], None
        for action in backlog:
            action()

    def partition(self, one: Iterable[int], other: Iterable[int], *, one_way: bool = False) -> None:
        """With `one_way`, only what `one` sends is lost."""
        self._wires.partition(one, other, one_way=one_way)

    def heal(self) -> None:
        self._wires.heal()

    def _handle(self, host: Host, event: fx.Event) -> list[fx.Effect]:
        assert host.peer
        host.members_before = len(host.peer.ctx.view.membership.members)
        return host.peer.handle(event, self.now)

    def _react(self, host: Host, effects: list[fx.Effect]) -> None:
        assert host.peer
        members = host.members_before
        for effect in effects:
            for observer in self.observers:
                observer(host, effect)
            self._carry_out(host, effect)
        if len(host.peer.ctx.view.membership.members) > members:
            self._clock.later(host, 0, self._wires.rename, host)
        deadline = host.peer.deadline
        if deadline is not None and (host.tick_at is None or deadline < host.tick_at):
            host.tick_at = deadline
            self._clock.later(host, max(deadline - self.now, 0) + 1e-9, self._tick, host, deadline)

    def _tick(self, host: Host, deadline: float) -> None:
        if host.tick_at == deadline:
            host.tick_at = None
            self.feed(host, fx.Tick())

    def _carry_out(self, host: Host, effect: fx.Effect) -> None:
        match effect:
            case fx.Send():
                self._wires.send(host, effect)
            case fx.Perform():
                entry = effect.job.deferrable, next(self._job_order), effect
                heapq.heappush(host.queues[effect.job.queue], entry)
                self._work(host, effect.job.queue)
            case fx.Mishap() if self.strict:
                raise effect.error
            case fx.Note():
                self.notes.append((self.now, host.number, effect))
            case fx.Stop():
                self._clock.later(host, 0, self._exit, host, effect)
            case fx.Amend():
                self._amend(host, effect)
            case fx.Inquire():
                peers = frozenset(host.names[u.to] for u in host.uploads if u.to in host.names)
                self._clock.later(host, 0, self.feed, host, fx.Occupied(peers))
            case fx.Expire():
                self._wires.expire(host, effect.below)
            case fx.Unsend():
                self._wires.unsend(host, effect)
            case fx.Connect():
                self._wires.connect(host, effect)
            case fx.Probe():
                self._wires.probe(host, effect)
            case fx.OpenPort():
                self._wires.open_port(host, effect.peer)
            case fx.Punch():
                self._wires.punch(host, effect.peer)
            case fx.Disconnect():
                self._wires.disconnect(host, effect.peer)

    def _exit(self, host: Host, stop: fx.Stop) -> None:
        self.crash(host)
        host.stop = stop
        self.notes.append((self.now, host.number, fx.Note("exited", {})))

    def _work(self, host: Host, name: core_jobs.Queue) -> None:
        queue = host.queues[name]
        while queue and name not in host.working:
            if (request := heapq.heappop(queue)[2]).wanted():
                self._begin(host, request)

    def _finish(self, host: Host, request: fx.Perform) -> None:
        try:
            worker = host.shelf if request.job.queue is core_jobs.Queue.DATA else host.engine
            result = result_of(request.job, worker.perform) if worker else None
        except OSError:
            self.feed(host, fx.DiskFull())
            self._clock.later(host, RETRY_SECONDS, self._retry, host, request)
        else:
            self._report(host, request, result)

    def _retry(self, host: Host, request: fx.Perform) -> None:
        if request.wanted():
            return self._finish(host, request)
        del host.working[request.job.queue]
        return self._work(host, request.job.queue)

    def _report(self, host: Host, request: fx.Perform, result: object) -> None:
        del host.working[request.job.queue]
        self.feed(host, fx.Done(request, result))
        self._work(host, request.job.queue)
