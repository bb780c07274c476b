"""The tasks of runs that 8c65cc67 founded keep giving the same bytes."""

from contextlib import closing
from hashlib import sha256
from pathlib import Path

import pytest

from swarmgrad.cli.main import main
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.tasks.founding.calibrate import self_test

RUNS = sorted(path.stem for path in Path(__file__).with_name("folders").glob("*.json"))
TASKS = [name for name in RUNS if name.startswith(("script", "chat"))]


@pytest.mark.parametrize("name", RUNS)
def test_a_folder_verifies_and_exports_the_same_bytes(name, unpack, tmp_path):
    for home, said in unpack(name).items():
        exported = tmp_path / f"{home.name}.safetensors"
        assert main(["verify", str(home)]) == main(["export", str(home), str(exported)]) == 0
        assert sha256(exported.read_bytes()).hexdigest() == said["export_sha256"]


@pytest.mark.parametrize("name", TASKS)
def test_the_task_computes_the_same_gradients(name, unpack):
    ((home, said),) = unpack(name).items()
    assert len(said["gradients"]) >= said["step"] > 0
    with closing(Reader(Home(home))) as reader:
        run, task = reader.run, reader.task
        self_test(task, reader.model_at(0).parameters, run.calibration, run.seed)
        for gradient in said["gradients"]:
            parameters = reader.model_at(gradient["parameters_of_step"]).parameters
            seeds = list(map(bytes.fromhex, gradient["seeds"]))
            computed = task.mean(parameters, seeds, gradient["effort"], gradient["step"])
            assert sha256(computed.tobytes()).hexdigest() == gradient["sha256"]
