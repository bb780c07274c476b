"""Stands in for a volunteer in a fresh process, which can round differently or seem to be elsewhere."""

import atexit
import os
import subprocess
import sys
from collections.abc import Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np

from swarmgrad.errors import UserError
from swarmgrad.hash_seed import HASH_SEED
from swarmgrad.protocol.types.run import TaskSpec
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.custom.configuration import add_names
from swarmgrad.tasks.custom.outside import zone_with_another_date
from swarmgrad.tasks.sketch import Sketch, Summary, vector_digest
from swarmgrad.tasks.survey import Survey

_SIMD = np.show_config("dicts")["SIMD Extensions"]
OLD_PROCESSOR = {
    "ATEN_CPU_CAPABILITY": "default",
    "MKL_CBWR": "COMPATIBLE",
    "ONEDNN_MAX_CPU_ISA": "SSE41",
    "OPENBLAS_CORETYPE": "Nehalem",
    "NPY_ENABLE_CPU_FEATURES": "",
    "NPY_DISABLE_CPU_FEATURES": " ".join([*_SIMD.get("found", ()), *_SIMD.get("not found", ())]),
}
"""Makes torch and NumPy round as they would without wide vector instructions."""


_LIBRARIES = {"text": "swarmgrad.tasks.builtin.text_model", "hf": "swarmgrad.tasks.builtin.hf_model"}
"""The modules of the built-in tasks that take seconds to import."""
_EARLY: list[tuple[dict[str, str], subprocess.Popen[bytes]]] = []
"""A process that waits for its request, with the variables that it was given."""


def start_early(task_name: str) -> None:
    """Let the process of the next `Twin.repeat` import its libraries while the founder reads the data."""
    variables = OLD_PROCESSOR | {"TZ": zone_with_another_date()}
    if task_name in _LIBRARIES and not (_EARLY and _EARLY[0][0] == variables):
        _end_early()
        _EARLY.append((variables, _start(variables, None, _LIBRARIES[task_name])))


@atexit.register
def _end_early() -> None:
    while _EARLY:
        with _EARLY.pop()[1] as process:
            process.kill()


def _start(variables: Mapping[str, str], folder: Path | None, *modules: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen(
        # Unbuffered, or what the task printed would follow its error and pass for the reason.
        [sys.executable, "-P", "-u", "-m", "swarmgrad.tasks.twin_process", *modules],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        cwd=folder,
        env={**os.environ, **HASH_SEED, **variables, "PYTHONPATH": os.pathsep.join(sys.path)},
    )


@dataclass(frozen=True)
class Twin:
    spec: TaskSpec
    shard_dir: Path
    threads: int = 0
    """By default, one more than the founder takes."""
    device: str = "cpu"
    working_folder: Path | None = None
    tables: dict[str, str] = field(default_factory=dict)
    """As `Task.built_table_digests`, once an old processor has repeated a gradient."""
    _begun: dict[tuple[object, ...], Future[tuple[Summary, Survey]]] = field(default_factory=dict)

    def begin_repeat(self, parameters: Vector, batch: bytes) -> None:
        """Let the usual `repeat` of a built-in task run beside the founder's own work.

        Both processes then hold a batch's activations at once, so this is only for small models.
        """
        pool, usual = ThreadPoolExecutor(1), (batch, 0, True, True)
        self._begun[vector_digest(parameters), *usual] = pool.submit(self._repeat, parameters, *usual)
        pool.shutdown(wait=False)

    def repeat(
        self, parameters: Vector, batch: bytes, surveyed: int, *, abroad: bool = True, old: bool = True
    ) -> tuple[Summary, Survey]:
        """A gradient and a survey. `abroad` is in another time zone, `old` on such a processor."""
        asked = batch, surveyed, abroad, old
        if self._begun and (begun := self._begun.pop((vector_digest(parameters), *asked), None)):
            return begun.result()
        return self._repeat(parameters, *asked)

    def _repeat(
        self, parameters: Vector, batch: bytes, surveyed: int, abroad: bool, old: bool
    ) -> tuple[Summary, Survey]:
        zone = {"TZ": zone_with_another_date()} if abroad and not self.spec.lenient else {}
        sketch, digest, (count, examples), names, tables = self._ask(
            "repeat", parameters, [batch, surveyed, self.spec.name], (OLD_PROCESSOR if old else {}) | zone
        )
        add_names(self.spec.name, names)
        self.tables.update(tables if old else {})
        return Summary(np.frombuffer(sketch, np.float64), digest), (count, examples)

    def small_batches_elsewhere(self, parameters: Vector, batch: bytes, count: int) -> list[bytes]:
        """Their references on another date, host and account. A task that fails there shows nothing."""
        try:
            return list(self._ask("small batches", parameters, [batch, count], {}))
        except UserError:
            return []

    def probes(self, parameters: Vector, seeds: list[bytes]) -> list[Sketch | None]:
        """Of a task that has no past. There are none if it fails there."""
        try:
            found = self._ask("probes", parameters, [*seeds], {})
        except (UserError, OSError):
            return []
        return [data and np.frombuffer(data, np.float64) for data in found]

    def _ask(
        self,
        job: Literal["repeat", "probes", "small batches"],
        parameters: Vector,
        arguments: list[object],
        variables: Mapping[str, str],
    ) -> Any:
        is_early = self.spec.name in _LIBRARIES and bool(_EARLY) and _EARLY[0][0] == variables
        folder = self.shard_dir.absolute() if is_early else self.shard_dir
        place = os.fsencode(folder), self.threads, self.device
        request = msgspec.msgpack.encode((self.spec, place, job, arguments))
        with _EARLY.pop()[1] if is_early else _start(variables, self.working_folder) as process:
            try:
                reply, printed = process.communicate(
                    b"".join([b"%d\n" % len(request), request, parameters.data])
                )
            finally:
                process.kill()
        if process.returncode:
            reason = printed.decode(errors="replace").strip().rpartition("\n")[2]
            raise UserError(f"the task fails in a second process: {reason or 'free some memory for it'}")
        return msgspec.msgpack.decode(reply)
