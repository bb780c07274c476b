"""Writes a peer's progress as TensorBoard scalars."""

import os
import time
from collections.abc import Callable
from contextlib import suppress
from importlib import import_module
from importlib.util import find_spec
from pathlib import Path

from swarmgrad.errors import UserError
from swarmgrad.node.events import Event
from swarmgrad.node.overview.timing import Stopwatch

_TAGS = {
    "loss": {"loss": "loss/held_out"},
    "applied": {
        "batches": "swarm/batches_counted",
        "radius": "swarm/radius",
        "links": "peer/links",
        "memory_bytes": "peer/memory_bytes",
        "uploaded_bytes": "peer/uploaded_bytes",
    },
}


class _Scalars:
    """Writes each point at once. TensorBoard's threaded writer dies at an error, and loses its queue."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._path = self._new_path()
        self._stopwatch = Stopwatch()

    def __call__(self, event: Event) -> None:
        tags = _TAGS.get(event["event"], {})
        scalars = {tag: event[field] for field, tag in tags.items() if field in event}
        scalars |= {f"metrics/{name}": value for name, value in event.get("metrics", {}).items()}
        if step := self._stopwatch.observe(event):
            scalars["seconds/step"] = step.seconds
            scalars |= {f"seconds/{phase}": seconds for phase, seconds in step.phases.items()}
        if scalars:
            try:
                self._write(event["step"], event["time"], scalars)
            except OSError:
                # Readers stop at a torn record, so the next point begins a new file.
                with suppress(OSError):
                    if self._path.stat().st_size:
                        self._path = self._new_path()

    def _new_path(self) -> Path:
        return self._folder / f"events.out.tfevents.{time.time_ns()}.{os.getpid()}"

    def _write(self, step: int, when: float, scalars: dict[str, float]) -> None:
        from tensorboard.compat.proto import event_pb2
        from tensorboard.summary.writer.record_writer import RecordWriter

        record = event_pb2.Event(wall_time=when, step=step)
        for tag, value in scalars.items():
            record.summary.value.add(tag=tag, simple_value=value)
        with self._path.open("ab") as file:
            writer = RecordWriter(file)
            if file.tell() == 0:
                writer.write(
                    event_pb2.Event(wall_time=when, file_version="brain.Event:2").SerializeToString()
                )
            writer.write(record.SerializeToString())


def observer(folder: Path) -> Callable[[Event], None]:
    """For `Parts.observers`. A log that cannot be written loses points, and never stops the peer."""
    if find_spec("tensorboard") is None:
        raise UserError("TensorBoard logs need the module tensorboard: run pip install tensorboard")
    # Now, and not in the middle of the first step.
    import_module("tensorboard.summary.writer.record_writer")
    folder.mkdir(parents=True, exist_ok=True)
    return _Scalars(folder)
