"""The model that a calm swarm exports is as good as plain PyTorch's on the same batches.

The swarm is simulated, so that no result depends on timing. With PARITY_PROCESSES=1 it is `swarmgrad local`
and `swarmgrad export` instead. `pytest -rP` shows the losses.
"""

import importlib
import os
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive
from swarmgrad.lab.simulator import simulation
from swarmgrad.node.home import Home
from swarmgrad.numeric.model import learning_rate

from . import calm

torch = pytest.importorskip("torch")
pytest.importorskip("transformers")
from safetensors.torch import load_file  # noqa: E402

from swarmgrad.tasks.pytorch.torch_random import seeded  # noqa: E402
from swarmgrad.tasks.pytorch.torch_task import Batch  # noqa: E402

FOLDER = str(Path(__file__).parent)
sys.path.insert(0, FOLDER)
PROBLEMS = importlib.import_module("zoo").PROBLEMS

PEERS = int(os.environ.get("PARITY_PEERS", 4))
SEED = int(os.environ.get("PARITY_SEED", 0))
TOLERANCE, SEEDS = 0.02, 8
CPU = torch.device("cpu")


def simulated_swarm(name, monkeypatch, folder, peers=PEERS, /, **settings):
    problem, usual = PROBLEMS[name], simulation.default_optimizer
    settings = {"learning_rate": problem.rate} | settings
    monkeypatch.setattr(simulation, "default_optimizer", lambda *given: replace(usual(*given), **settings))
    swarm, model = calm.train(peers, problem.steps, "zoo:make", {"problem": name}, SEED)
    tensors = {name: torch.tensor(array) for name, array in swarm.task.tensors(model.parameters).items()}
    return swarm.run, calm.batch_seeds(swarm.run), tensors


def swarm_of_processes(name, monkeypatch, folder):
    problem, home = PROBLEMS[name], folder / "run" / "peers" / "0"
    (folder / "s.toml").write_text(
        f'[optimizer]\nlearning_rate = {problem.rate}\n[task]\nproblem = "{name}"\n'
    )
    train = f"local --task zoo:make --scenario s.toml --dir run --peers {PEERS} --steps {problem.steps}"
    monkeypatch.setenv("PYTHONPATH", FOLDER, prepend=os.pathsep)
    for words in f"{train} --seed {SEED}", f"export {home} model.safetensors":
        subprocess.run([sys.executable, "-m", "swarmgrad", *words.split()], cwd=folder, check=True)
    run = Home(home).run()
    return run, calm.batch_seeds(run), load_file(folder / "model.safetensors")


def build(problem, run):
    with seeded(derive("build", run.seed), CPU):
        return problem.build()


def optimizers_of(model, run):
    spec, hidden = run.optimizer, {tensor.name for tensor in run.task.tensors if tensor.hidden}
    weights = {name: weight for name, weight in model.named_parameters() if weight.requires_grad}
    if spec.name == "sgd":
        return [torch.optim.SGD(weights.values(), 0, spec.momentum, weight_decay=spec.weight_decay)]
    matrices = [weights.pop(name) for name in sorted(hidden)] if spec.name == "muon" else []
    betas = spec.momentum, spec.beta2
    found = [torch.optim.AdamW(weights.values(), 0, betas, spec.epsilon, spec.weight_decay)]
    if spec.name == "muon":
        settings = {"weight_decay": spec.weight_decay, "momentum": spec.momentum}
        found.append(torch.optim.Muon(matrices, adjust_lr_fn="match_rms_adamw", **settings))
    return found


def train_alone(problem, run, batches):
    """With PyTorch's own optimizers in float32, accumulating each step's batches."""
    optimizers = optimizers_of(model := build(problem, run).train(), run)
    for step, seeds in enumerate(batches):
        model.zero_grad()
        for seed in seeds:
            with seeded(seed, CPU):
                (problem.batch_loss(model, Batch(seed, 1, CPU)) / len(seeds)).backward()
        for optimizer in optimizers:
            optimizer.param_groups[0]["lr"] = learning_rate(run.optimizer, step)
            optimizer.step()
    return model


@pytest.mark.parametrize("name", PROBLEMS)
def test_the_exported_model_is_as_good_as_one_processs(name, monkeypatch, tmp_path):
    swarm = swarm_of_processes if os.environ.get("PARITY_PROCESSES") else simulated_swarm
    check_loss(name, *swarm(name, monkeypatch, tmp_path))


@pytest.mark.skipif(not hasattr(torch.optim, "Muon"), reason="this PyTorch has no Muon")
def test_it_is_as_good_under_muon(monkeypatch, tmp_path):
    """Muon lengthens the faintest directions of a gradient, rounding errors too, so only the losses agree."""
    name = "StatisticsInALargerModel"
    check_loss(name, *simulated_swarm(name, monkeypatch, tmp_path, name="muon"))


def check_loss(name, run, batches, tensors):
    problem = PROBLEMS[name]()

    @torch.no_grad()
    def loss(model):
        return float(problem.held_out_loss(model.eval()))

    exported = build(problem, run)
    first = loss(exported)
    exported.load_state_dict(tensors)
    ours, alone = loss(exported), loss(train_alone(problem, run, batches))
    print(
        f"PARITY {name}: from {first:.4g}, swarm {ours:.4g}, one process {alone:.4g}: {ours / alone - 1:+.2%}"
    )
    assert alone < 0.8 * first, "a problem that is not learnt would prove nothing"
    losses = [alone]
    # A lower loss is no fault. Averaged running statistics are steadier than one process's.
    while not ours - alone <= max(TOLERANCE * alone, max(losses) - min(losses)):
        assert len(losses) < SEEDS, f"{ours} against {alone} is outside one process's spread: {losses}"
        other = [[derive("other", len(losses), seed) for seed in seeds] for seeds in batches]
        losses.append(loss(train_alone(problem, replace(run, seed=1000 + len(losses)), other)))
        print(f"PARITY {name}: one process with another seed {losses[-1]:.4g}")


@pytest.mark.parametrize(
    ("name", "settings"),
    [
        ("MixedScales", {}),
        ("HeavyTails", {"name": "sgd", "learning_rate": 0.003, "weight_decay": 0}),
    ],
    ids=["adamw", "sgd"],
)
def test_three_crews_end_where_one_process_does(name, settings, monkeypatch, tmp_path):
    run, batches, tensors = simulated_swarm(name, monkeypatch, tmp_path, 6, **settings)
    assert set(map(len, batches)) == {6}
    exported = build(problem := PROBLEMS[name](), run)
    exported.load_state_dict(tensors)

    def distance(other):
        ours, theirs = (torch.nn.utils.parameters_to_vector(m.parameters()) for m in (exported, other))
        return float((ours - theirs).detach().norm())

    way, gap = distance(build(problem, run)), distance(train_alone(problem, run, batches))
    halved = distance(train_alone(problem, run, [seeds[::2] for seeds in batches]))
    print(f"PARITY {name}: {gap / way:.2%} of the way, and {halved / way:.2%} with half the batches")
    assert gap < 0.05 * way and gap < halved / 3
