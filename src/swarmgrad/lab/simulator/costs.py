"""What a real peer's work costs its processor, and cores that several simulated peers share.

journal/simulated-costs.md has the measurements behind these figures, and how near they come to real runs.
"""

import heapq
import itertools
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator.hosts import Action, Clock, Host
from swarmgrad.protocol import core_jobs, jobs
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.net.batches import unpacked
from swarmgrad.protocol.types import messages, net_messages
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Certified, Proposal
from swarmgrad.protocol.types.records import Record, Signed
from swarmgrad.protocol.types.statements import Proof

CORES_PER_MACHINE = 4
JOB_SECONDS, WRITE_SECONDS = 250e-6, 1.2e-3
FLOAT_SECONDS = 2e-9
"""To draw, pack and hash one value of a gradient. `Profile.gradient_seconds` is spent on a device."""
JOB_BYTE_SECONDS: dict[type, float] = {
    jobs.ClipTile: 1.4e-9,  # With hashing its inputs to their roots.
    jobs.RemakeTile: 1.4e-9,
    jobs.ClipSlice: 0.9e-9,
    jobs.Preview: 3.3e-9,
    core_jobs.Apply: 3.3e-9,
}
COPIED_BYTE_SECONDS, LINK_BYTE_SECONDS, HEADER_BYTE_SECONDS = 0.4e-9, 0.85e-9, 100e-9
EVENT_SECONDS, MESSAGE_SECONDS, SIGNATURE_SECONDS, PAIRING_SECONDS = 60e-6, 45e-6, 75e-6, 2e-3
COPY_SECONDS = 1e-6
"""To find out whether a statement in a batch is news."""


class _Machine:
    """All running tasks share its cores evenly."""

    def __init__(self, clock: Clock, cores: float) -> None:
        self._clock, self._cores, self._order = clock, cores, itertools.count()
        self._tasks: list[tuple[float, int, Action]] = []
        self._served = self._served_at = 0.0
        """How much time a task would have had that had always been running."""
        self._alarm = -1

    def run(self, seconds: float, then: Action) -> None:
        self._advance()
        heapq.heappush(self._tasks, (self._served + seconds, next(self._order), then))
        self._set_alarm()

    @property
    def _slowdown(self) -> float:
        return max(1, len(self._tasks) / self._cores)

    def _advance(self) -> None:
        self._served += (self._clock.now - self._served_at) / self._slowdown
        self._served_at = self._clock.now

    def _set_alarm(self) -> None:
        self._alarm = next(self._order)
        if self._tasks:
            self._clock.at(max(0, self._tasks[0][0] - self._served) * self._slowdown, self._wake, self._alarm)

    def _wake(self, alarm: int) -> None:
        if alarm == self._alarm:
            self._advance()
            then = heapq.heappop(self._tasks)[2]
            self._set_alarm()
            then()


@dataclass
class _Process:
    life: int
    backlog: deque[fx.Event] = field(default_factory=deque)
    """The first is being handled."""
    known: deque[object] = field(default_factory=partial(deque, maxlen=16))
    """What it has lately checked or computed, and so gets for nothing a second time."""
    batched: set[bytes] = field(default_factory=set)

    def is_unread(self, signed: Signed) -> bool:
        new = (name := signed.digest) not in self.batched
        self.batched.add(name)
        return new

    def is_new(self, work: object) -> bool:
        if new := work not in self.known:
            self.known.append(work)
        return new


class Processors:
    def __init__(self, clock: Clock, cores: float, floats: int, scale: float) -> None:
        count = max(1, round(cores / CORES_PER_MACHINE))
        self._machines = [_Machine(clock, cores / count) for _ in range(count)]
        self._floats, self._scale = floats, scale
        self._processes: dict[Host, _Process] = {}

    def _process(self, host: Host) -> _Process:
        if host not in self._processes or self._processes[host].life != host.life:
            self._processes[host] = _Process(host.life)
        return self._processes[host]

    def _spend(self, host: Host, seconds: float, then: Action) -> None:
        host.cpu_seconds += seconds
        self._machines[host.number % len(self._machines)].run(seconds, partial(host.act, host.life, then))

    def perform(self, host: Host, job: core_jobs.Job[Any], then: Action, *, gradient: bool) -> None:
        given = (part for value in vars(job).values() for part in (value if type(value) is list else [value]))
        size = sum(part.size for part in given if isinstance(part, Blob))
        if isinstance(job, jobs.Preview | core_jobs.Apply):
            size *= self._process(host).is_new(job.work.digests)
        of_inputs = isinstance(job, jobs.ClipSlice) and not job.recipe.weights
        seconds = size * JOB_BYTE_SECONDS.get(jobs.ClipTile if of_inputs else type(job), COPIED_BYTE_SECONDS)
        seconds += gradient * self._floats * FLOAT_SECONDS
        overhead = WRITE_SECONDS if job.queue is core_jobs.Queue.DISK else JOB_SECONDS
        self._spend(host, overhead + self._scale * seconds, then)

    def feed(
        self,
        host: Host,
        event: fx.Event,
        handle: Callable[[Host, fx.Event], list[fx.Effect]],
        carry_out: Callable[[Host, list[fx.Effect]], None],
    ) -> None:
        """A peer handles one event at a time, and its effects leave once it has had the processor for it."""
        process = self._process(host)

        def begin() -> None:
            effects = handle(host, process.backlog[0])
            seconds = self._to_take(process, process.backlog[0]) + self._to_send(effects)
            self._spend(host, seconds, partial(end, effects))

        def end(effects: list[fx.Effect]) -> None:
            carry_out(host, effects)
            process.backlog.popleft()
            if process.backlog and host.life == process.life:
                begin()

        process.backlog.append(event)
        if len(process.backlog) == 1:
            begin()

    def _on_link(self, blob: Blob | None) -> float:
        return MESSAGE_SECONDS + (blob.size * self._scale * LINK_BYTE_SECONDS if blob else 0)

    def _to_send(self, effects: Iterable[fx.Effect]) -> float:
        return sum(
            SIGNATURE_SECONDS + len(send.to) * self._on_link(send.blob)
            for send in effects
            if isinstance(send, fx.Send)
        )

    def _to_take(self, process: _Process, event: fx.Event) -> float:
        if not isinstance(event, fx.Received):
            begins_step = isinstance(event, fx.Done) and isinstance(event.request.job, core_jobs.Apply)
            if begins_step:
                process.batched.clear()
            return PAIRING_SECONDS if begins_step else EVENT_SECONDS
        return EVENT_SECONDS + self._on_link(event.blob) + self._to_read(process, event.message)

    def _to_read(self, process: _Process, message: Record) -> float:
        seconds = 0.0
        if isinstance(message, messages.Attested):
            return SIGNATURE_SECONDS * len(message.words)
        if isinstance(message, net_messages.Batch):
            news = (signed for signed in unpacked(message) if process.is_unread(signed))
            return COPY_SECONDS * len(message.statements) + sum(self._to_read(process, s) for s in news)
        if isinstance(message, Certified):
            return PAIRING_SECONDS * process.is_new(message.certificate)
        if isinstance(message, Signed):
            told = None
            with suppress(Invalid):
                told = messages.read_sent(message)
            if isinstance(told, Proof):
                seconds += SIGNATURE_SECONDS * len(told.reports) * process.is_new(message.signature)
            elif isinstance(told, Proposal):
                if not process.is_new(message.signature):
                    return seconds
                seconds += 2 * PAIRING_SECONDS
                with suppress(Invalid):
                    seconds += SIGNATURE_SECONDS * len(decode_block(told.block).pledges)
            return seconds + SIGNATURE_SECONDS + HEADER_BYTE_SECONDS * len(message.body)
        return seconds
