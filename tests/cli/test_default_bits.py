"""A new run sends 8 bits for each value, since attackers can steer by choosing among coarser roundings."""

import pytest

from swarmgrad.node.setup.founding import outline
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.numeric.specs import Precision
from swarmgrad.tasks.founding.stopwatch import Stopwatch

pytest.importorskip("torch")

TEXT = 'name = "text"\nwidth = 64\nlayers = 1\ncontext = 16\n'
HF = 'name = "hf"\ndata = ["text.txt"]\ncontext = 16\nbatch = 2\n'
TASKS = {
    "text": TEXT,
    "hf from scratch": f'{HF}config = "model"\n',
    "fine-tune": f'{HF}model = "model"\n',
    "adapter": f'{HF}model = "model"\nlora = {{rank = 32}}\n',
}


@pytest.mark.parametrize(("local_steps", "peers"), [(1, 20), (2, 4), (2, 20)])
@pytest.mark.parametrize("kind", TASKS)
def test_single_steps_and_rounds_get_eight_bits(tmp_path, kind, local_steps, peers):
    """Four members have too few crews for tuned rounds, and may invite more members later."""
    if kind != "text":
        pytest.importorskip("peft")
        pytest.importorskip("tests.tasks.test_hf_architectures").save(tmp_path / "model", "llama")
    (tmp_path / "text.txt").write_text("".join(f"{n} squared is {n * n}.\n" for n in range(2000)))
    task = f"[task]\n{TASKS[kind]}local_steps = {local_steps}\n"
    (tmp_path / "run.toml").write_text(
        f'name = "n"\nsteps = 20\n{task}[expect]\npeers = {peers}\ngradient_seconds = 1\n'
    )
    shards = tmp_path / "shards"
    run = outline(RunFile(tmp_path / "run.toml").charter(shards), shards, lambda _: None, Stopwatch())
    assert run.calibration.floats > 1 << 14, "short vectors have always had eight bits"
    assert run.precision == Precision(8, 8)
