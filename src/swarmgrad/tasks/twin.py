"""Stands in for a volunteer while a run is founded: a fresh process that rounds differently."""

import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from swarmgrad.errors import UserError
from swarmgrad.protocol.types.run import TaskSpec
from swarmgrad.tasks.base import Machine, Vector
from swarmgrad.tasks.outside import zone_with_another_date
from swarmgrad.tasks.registry import founding_threads, load_task
from swarmgrad.tasks.sketch import Summary, summarize
from swarmgrad.tasks.survey import Survey, survey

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


@dataclass(frozen=True)
class Twin:
    spec: TaskSpec
    shard_dir: Path

    def repeat(
        self, parameters: Vector, batch: bytes, surveyed: int, *, abroad: bool = True
    ) -> tuple[Summary, Survey]:
        """A gradient, and a survey of so many batches. `abroad` is in another time zone."""
        request = msgspec.msgpack.encode((self.spec, os.fsencode(self.shard_dir), batch, surveyed))
        elsewhere = {"TZ": zone_with_another_date()} if abroad and not self.spec.lenient else {}
        done = subprocess.run(
            # Unbuffered, or what the task printed would follow its error and pass for the reason.
            [sys.executable, "-P", "-u", "-m", __name__],
            input=b"".join([b"%d\n" % len(request), request, parameters.data]),
            capture_output=True,
            env=os.environ | OLD_PROCESSOR | elsewhere | {"PYTHONPATH": os.pathsep.join(sys.path)},
        )
        if done.returncode:
            reason = done.stderr.decode(errors="replace").strip().rpartition("\n")[2]
            raise UserError(f"the task fails in a second process: {reason or 'free some memory for it'}")
        sketch, digest, examples = msgspec.msgpack.decode(done.stdout, type=tuple[bytes, bytes, Survey])
        return Summary(np.frombuffer(sketch, np.float64), digest), examples


def _answer() -> None:
    source = sys.stdin.buffer
    request = source.read(int(source.readline()))
    spec, folder, batch, surveyed = msgspec.msgpack.decode(request, type=tuple[TaskSpec, bytes, bytes, int])
    with open(os.dup(1), "wb") as reply:
        os.dup2(2, 1)  # Whatever the task prints must stay out of the reply.
        threads = founding_threads(spec) + 1
        task = load_task(spec, Machine(lambda digest: Path(os.fsdecode(folder), digest.hex()), threads))
        gradient = task.gradient(np.frombuffer(source.read(), np.float32), batch, 1.0)
        summary = summarize(gradient, task.bit_reproducible)
        reply.write(
            msgspec.msgpack.encode((summary.sketch.tobytes(), summary.digest, survey(task, surveyed)))
        )


if __name__ == "__main__":
    _answer()
