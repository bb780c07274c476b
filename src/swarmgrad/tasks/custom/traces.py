"""Keeps what an evaluation leaves behind in a custom task from reaching its gradients.

Peers evaluate at different steps, so they would differ. Most traces are harmless, such as a best score, and
only a task that is built anew can show which.
"""

import time
import warnings
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import UserError
from swarmgrad.tasks.base import DamagedData, Task, Vector
from swarmgrad.tasks.custom.guard import same
from swarmgrad.tasks.custom.snapshot import changes, snapshot
from swarmgrad.tasks.sketch import Sketch, sketch

MOST_PROBES = 16
PROBE_SECONDS = 5.0


class Disturbed(DamagedData):
    """The peer builds the task anew, and asks again."""

    def __str__(self) -> str:
        return "an evaluation changed the task's state: make `loss` and `metrics` leave it as it was"


@dataclass
class Findings:
    """What outlasts a build."""

    harmless: set[str] = field(default_factory=set)
    suspects: set[str] = field(default_factory=set)
    call: object = None
    """The one at which the suspects were noticed."""
    probes: dict[bytes, Sketch | None] = field(default_factory=dict)
    """The gradients that the task gave with them."""
    spare: Task | None = None
    """The build that has them, until the next one exists."""
    failure: str = ""
    """Why the next one could not be built, so that the spare goes on."""


Afresh = Callable[[Vector, list[bytes]], list[Sketch | None]]
"""The gradients of some batches in a new process."""


class Traces:
    def __init__(
        self, task: Task, packages: Collection[str], findings: Findings, afresh: Afresh, *, streams: bool
    ) -> None:
        """A task that `streams` has only its own batch at hand."""
        self._task, self._packages, self._findings, self._streams = task, packages, findings, streams
        self._gradient: Callable[..., Vector] = task.gradient
        self._afresh, self._left = afresh, set[str]()

    def watch(self) -> None:
        task, noting = self._task, self._noting
        vars(task).update(gradient=self.gradient, loss=noting()(task.loss), metrics=noting()(task.metrics))

    @contextmanager
    def _noting(self) -> Iterator[None]:
        before = snapshot(self._task, self._packages)
        try:
            yield
        finally:
            self._left |= set(changes(before, snapshot(self._task, self._packages))) - self._findings.harmless

    def gradient(self, parameters: Vector, seed: bytes, *rest: float) -> Vector:
        if self._findings.suspects and self._findings.failure:
            self._judge_spare(parameters, seed)
        elif self._findings.suspects:
            self._judge(parameters, (seed, rest))
        if not self._left:
            return self._gradient(parameters, seed, *rest)
        before = snapshot(self._task, self._packages)
        left, self._left = self._left, set()
        try:
            result = self._gradient(parameters, seed, *rest)
        finally:
            # What a gradient sets by itself, such as a layer's mode, is for the guard to judge.
            suspects = left.difference(changes(before, snapshot(self._task, self._packages)))
            if suspects:
                self._findings.suspects, self._findings.call = suspects, (seed, rest)
                self._findings.probes = self._probes(parameters, seed)
                self._findings.spare = self._task
                raise Disturbed("its state")
        # It may have read a trace before it set it again. A second gradient meets none.
        only_modes = all(name.endswith(".training") for name in left)
        return result if only_modes else self._gradient(parameters, seed, *rest)

    def _probes(self, parameters: Vector, seed: bytes) -> dict[bytes, Sketch | None]:
        end, probes = time.monotonic() + PROBE_SECONDS, {seed: probe(self._gradient, parameters, seed)}
        while not self._streams and len(probes) < MOST_PROBES and time.monotonic() < end:
            other = derive("probe", seed, len(probes))
            probes[other] = probe(self._gradient, parameters, other)
        return probes

    def _judge(self, parameters: Vector, call: object) -> None:
        findings = self._findings
        suspects, findings.suspects = findings.suspects, set()
        if call != findings.call:
            return
        pairs = [(old, probe(self._gradient, parameters, seed)) for seed, old in findings.probes.items()]
        if not all((old is None) == (new is None) and same(old, new) for old, new in pairs):
            warnings.warn(
                f"an evaluation changed the task's gradients, perhaps through `{min(suspects)}`, "
                "so the task was built anew",
                stacklevel=1,
            )
        elif any(new is not None for _, new in pairs):
            findings.harmless |= suspects

    def _judge_spare(self, parameters: Vector, seed: bytes) -> None:
        """For a task that cannot be built twice in one process."""
        findings, own = self._findings, self._probes(parameters, seed)
        name, both = (
            min(findings.suspects),
            zip(own.values(), self._afresh(parameters, list(own)), strict=False),
        )
        pairs = [(old, new) for old, new in both if old is not None and new is not None]
        if not all(same(old, new) for old, new in pairs):
            raise UserError(
                f"an evaluation changed the task's gradients, perhaps through `{name}`, and it cannot be "
                f"built anew ({findings.failure}): make `loss` and `metrics` leave its state as it was"
            )
        if not pairs:
            warnings.warn(
                f"an evaluation changed `{name}`, and the task could not be built anew ({findings.failure}): "
                "this peer goes on, and could be banned if that change affects gradients",
                stacklevel=1,
            )
        findings.harmless |= findings.suspects
        findings.suspects, findings.failure = set(), ""


def probe(gradient: Callable[..., Vector], parameters: Vector, seed: bytes) -> Sketch | None:
    try:
        return sketch(gradient(parameters, seed, 1.0))
    except Exception:  # A bad record, which shows nothing.
        return None
