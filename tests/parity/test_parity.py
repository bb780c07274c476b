"""The model that a calm swarm exports is as good as plain PyTorch's on the same batches.

The swarm is simulated, so that no result depends on timing. With PARITY_PROCESSES=1 it is `swarmgrad local`
and `swarmgrad export` instead. `pytest -rP` shows the losses.
"""

import importlib
import os
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive
from swarmgrad.lab.records import Records, simulated_records
from swarmgrad.lab.simulator import Profile, Simulation, simulation
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.numeric.model import learning_rate
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.types.run import Rules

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


def batch_seeds(records):
    """For each step, the batch of each peer, or those of the few trainers that counted."""
    return [
        [
            seed
            for peer in (filter(work.share_of, sorted(view.authors)) if view.few_train else range(PEERS))
            for seed in gradients.due(view, peer, b"").batch_seeds
        ]
        for view, work in records.works()
    ]


def simulated_swarm(name, monkeypatch, folder, peers=PEERS, few_train=False):
    problem, usual = PROBLEMS[name], simulation.default_optimizer
    monkeypatch.setattr(
        simulation, "default_optimizer", lambda *given: replace(usual(*given), learning_rate=problem.rate)
    )
    profiles, task = [Profile() for _ in range(peers)], {"task": "zoo:make", "options": {"problem": name}}
    rules = Rules(few_train=few_train)
    swarm = Simulation(profiles, SEED, steps=problem.steps, precision=Precision(), rules=rules, **task)
    assert swarm.run_until(lambda: any(note.event == "finished" for *_, note in swarm.notes[-2:]), 3600)
    assert not [note for *_, note in swarm.notes if note.event in ("banned", "suspended")]
    model = swarm.hosts[swarm.notes[-1][1]].engine.model
    assert model.step == problem.steps
    tensors = {name: torch.tensor(array) for name, array in swarm.task.tensors(model.parameters).items()}
    return swarm.run, batch_seeds(simulated_records(swarm)), tensors


def swarm_of_processes(name, monkeypatch, folder):
    problem, home = PROBLEMS[name], folder / "run" / "peers" / "0"
    (folder / "s.toml").write_text(
        f'[optimizer]\nlearning_rate = {problem.rate}\n[task]\nproblem = "{name}"\n'
    )
    train = f"local --task zoo:make --scenario s.toml --dir run --peers {PEERS} --steps {problem.steps}"
    monkeypatch.setenv("PYTHONPATH", FOLDER, prepend=os.pathsep)
    for words in f"{train} --seed {SEED}", f"export {home} model.safetensors":
        subprocess.run([sys.executable, "-m", "swarmgrad", *words.split()], cwd=folder, check=True)
    with closing(Reader(Home(home))) as reader:
        seeds = batch_seeds(Records(reader.genesis(), [reader.store]))
    return reader.run, seeds, load_file(folder / "model.safetensors")


def build(problem, run):
    with seeded(derive("build", run.seed), CPU):
        return problem.build()


def train_alone(problem, run, batches):
    """Torch's own AdamW in float32, accumulating each step's batches."""
    model, spec = build(problem, run).train(), run.optimizer
    weights = [weight for weight in model.parameters() if weight.requires_grad]
    optimizer = torch.optim.AdamW(weights, 0, (spec.momentum, spec.beta2), spec.epsilon, spec.weight_decay)
    for step, seeds in enumerate(batches):
        optimizer.param_groups[0]["lr"] = learning_rate(spec, step)
        optimizer.zero_grad()
        for seed in seeds:
            with seeded(seed, CPU):
                (problem.batch_loss(model, Batch(seed, 1, CPU)) / len(seeds)).backward()
        optimizer.step()
    return model


@pytest.mark.parametrize("name", PROBLEMS)
def test_the_exported_model_is_as_good_as_one_processs(name, monkeypatch, tmp_path):
    swarm = swarm_of_processes if os.environ.get("PARITY_PROCESSES") else simulated_swarm
    run, batches, tensors = swarm(name, monkeypatch, tmp_path)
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


def test_few_trainers_end_where_one_process_does(monkeypatch, tmp_path):
    name = "MixedScales"
    run, batches, tensors = simulated_swarm(name, monkeypatch, tmp_path, 6, few_train=True)
    assert set(map(len, batches)) == {6}
    exported = build(problem := PROBLEMS[name](), run)
    exported.load_state_dict(tensors)

    def distance(other):
        ours, theirs = (torch.nn.utils.parameters_to_vector(m.parameters()) for m in (exported, other))
        return float((ours - theirs).detach().norm())

    way, gap = distance(build(problem, run)), distance(train_alone(problem, run, batches))
    halved = distance(train_alone(problem, run, [seeds[::2] for seeds in batches]))
    print(f"PARITY few train: {gap / way:.2%} of the way, and {halved / way:.2%} with half of the batches")
    assert gap < 0.05 * way and gap < halved / 3
