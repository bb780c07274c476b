"""The tasks of runs that 8c65cc67 founded keep giving the same bytes."""

import json
from contextlib import closing
from hashlib import sha256
from pathlib import Path

import pytest

from swarmgrad.cli.main import main
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.protocol.rules import ledger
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


def test_an_earlier_run_is_verified_and_exported_without_the_rules(unpack, tmp_path, monkeypatch, capsys):
    ((home, said),) = unpack("successor").items()
    logged = map(json.loads, (home / "events.jsonl").read_text().splitlines())
    hashes = {event["step"]: event["state_hash"] for event in logged if event["event"] == "applied"}

    def genesis(run, run_id, verifier, real=ledger.genesis):
        assert run_id.hex() == said["run_id"]
        return real(run, run_id, verifier)

    monkeypatch.setattr(ledger, "genesis", genesis)
    assert main(["verify", str(home)]) == 0
    for step in 3, 9:
        assert main(["export", str(home), str(tmp_path / f"{step}.safetensors"), "--step", str(step)]) == 0
        assert f"Wrote step {step}, with state hash {hashes[step]}" in capsys.readouterr().out
