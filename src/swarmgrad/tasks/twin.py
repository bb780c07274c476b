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
from swarmgrad.tasks.registry import founding_threads, load_task
from swarmgrad.tasks.sketch import WIDTH, Summary, summarize

OLD_PROCESSOR = {
    "ATEN_CPU_CAPABILITY": "default",
    "MKL_CBWR": "COMPATIBLE",
    "ONEDNN_MAX_CPU_ISA": "SSE41",
    "OPENBLAS_CORETYPE": "Nehalem",
}
"""Makes torch and NumPy add in the order that they would without wide vector instructions."""


@dataclass(frozen=True)
class Twin:
    spec: TaskSpec
    shard_dir: Path

    def gradient(self, parameters: Vector, batch: bytes) -> Summary:
        request = msgspec.msgpack.encode((self.spec, os.fsencode(self.shard_dir), batch))
        done = subprocess.run(
            # Unbuffered, or what the task printed would follow its error and pass for the reason.
            [sys.executable, "-P", "-u", "-m", __name__],
            input=b"".join([b"%d\n" % len(request), request, parameters.data]),
            capture_output=True,
            env=os.environ | OLD_PROCESSOR | {"PYTHONPATH": os.pathsep.join(sys.path)},
        )
        if done.returncode:
            reason = done.stderr.decode(errors="replace").strip().rpartition("\n")[2]
            raise UserError(f"the task fails in a second process: {reason or 'free some memory for it'}")
        return Summary(np.frombuffer(done.stdout, np.float64, WIDTH), done.stdout[8 * WIDTH :])


def _answer() -> None:
    source = sys.stdin.buffer
    request = source.read(int(source.readline()))
    spec, folder, batch = msgspec.msgpack.decode(request, type=tuple[TaskSpec, bytes, bytes])
    with open(os.dup(1), "wb") as reply:
        os.dup2(2, 1)  # Whatever the task prints must stay out of the reply.
        threads = founding_threads(spec) + 1
        task = load_task(spec, Machine(lambda digest: Path(os.fsdecode(folder), digest.hex()), threads))
        gradient = task.gradient(np.frombuffer(source.read(), np.float32), batch, 1.0)
        summary = summarize(gradient, task.bit_reproducible)
        reply.write(summary.sketch.tobytes() + summary.digest)


if __name__ == "__main__":
    _answer()
