import math
import subprocess
import sys

import pytest
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from swarmgrad.errors import UserError
from swarmgrad.node import tensorboard


def read(folder):
    logs = EventAccumulator(str(folder)).Reload()
    return {tag: {point.step: point.value for point in logs.Scalars(tag)} for tag in logs.Tags()["scalars"]}


def loss(step, value=1.5):
    return {"event": "loss", "step": step, "loss": value, "time": 1.0}


def test_tensorboard_reads_a_run_back_across_a_restart(recording, tmp_path):
    before, after = tensorboard.observer(tmp_path / "logs"), tensorboard.observer(tmp_path / "logs")
    for event in [*recording.events, loss(1)]:
        before(event)
    after(loss(2, math.inf))

    scalars = read(tmp_path / "logs")
    used = {event["step"]: event["batches"] for event in recording.events if event["event"] == "applied"}
    assert scalars["swarm/batches_counted"] == pytest.approx(used)
    assert scalars["loss/held_out"] == {1: 1.5, 2: math.inf}
    parts = [points[20] for tag, points in scalars.items() if tag.startswith("seconds/")]
    assert len(parts) == 5 and sum(parts) == pytest.approx(2 * scalars["seconds/step"][20])


def test_a_full_disk_loses_points_and_nothing_else(tmp_path):
    program = """if True:
        import pathlib, resource, sys
        from swarmgrad.node.tensorboard import observer
        observe = observer(folder := pathlib.Path(sys.argv[1]))
        for step in range(3):
            room = next(folder.iterdir()).stat().st_size + 10 if step == 1 else resource.RLIM_INFINITY
            resource.setrlimit(resource.RLIMIT_FSIZE, (room, resource.RLIM_INFINITY))
            observe({"event": "loss", "step": step, "loss": 1.5, "time": 1.0})
        assert "torch" not in sys.modules
    """
    subprocess.run([sys.executable, "-c", program, tmp_path], check=True)
    assert read(tmp_path) == {"loss/held_out": {0: 1.5, 2: 1.5}}


def test_a_missing_library_is_named(tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "tensorboard", None)
    with pytest.raises(UserError, match="pip install tensorboard"):
        tensorboard.observer(tmp_path)
