"""Common habits of scripts port as they are, and a mistake in porting gets a sentence that names it."""

import numpy as np
import pytest

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.setup.founding import Charter, found
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks.registry import default_optimizer, script_steps

torch = pytest.importorskip("torch")

SCRIPT = """
import random, torch, types
from torch import nn
from torch.nn import functional as F
from torch.optim import *
from torch.utils.data import *
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

X = torch.randint(-20, 21, (64, 16), generator=torch.Generator().manual_seed(0)) / 10
Y = X[:, :4].argmax(1)
ROWS, BATCHES = TensorDataset(X, Y), list(zip(X.split(16), Y.split(16)))

@training_script
def main(setup):
    model = nn.Sequential(nn.Linear(16, 8), nn.Tanh(), nn.Linear(8, 4))
    loader, validation = DataLoader(ROWS, 16, shuffle=True), DataLoader(ROWS, 16)
    optimizer, scheduler, extras = SGD(model.parameters(), 0.1), None, dict(epochs=3)
    loss = lambda batch: F.cross_entropy(model(batch[0]), batch[1])
    {change}
    yield ScriptTask(setup, model, loss, {loader}, validation, optimizer, scheduler, **extras)
    for epoch in range(extras["epochs"]):
        {epoch}
        for batch in {loader}:
            optimizer.zero_grad()
            ({loss}).backward()
            if "clip_norm" in extras:
                nn.utils.clip_grad_norm_(model.parameters(), extras["clip_norm"])
            optimizer.step()
"""
USUAL = {"loader": "loader", "epoch": "pass", "loss": "loss(batch)"}
FIXED_SIZE = "loss = lambda batch: F.cross_entropy(model(batch[0].view(16, 16)), batch[1])"
SEED = bytes(32)


@pytest.fixture
def prepare(founder, install):
    def run(change="pass", options=None, **parts):
        install("porting.py", SCRIPT.format(change=change, **USUAL | parts))
        return founder.prepare("porting:main", **options or {})

    return run


@pytest.fixture
def init(founder, prepare, monkeypatch):
    """Founds the script, which must match its loop in every epoch."""

    def run(*arguments, **parts):
        spec, said = prepare(*arguments, **parts), []
        steps = script_steps(spec)
        charter = Charter("test", 1, steps, spec, default_optimizer(spec, steps), report=said.append)
        founded = found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]
        assert f"matches the script's loop for {steps} steps" in said[0]
        return founded

    monkeypatch.setattr("swarmgrad.tasks.survey.SECONDS", 0.2)
    monkeypatch.setattr("swarmgrad.node.setup.founding.Twin", lambda *_: None)  # Others test repeatability.
    return run


def test_adam_with_weight_decay_ends_where_the_scripts_loop_does(init, founder):
    run = init(
        "loader, extras = [(X, Y)], dict(epochs=40, clip_norm=0.1); "
        "optimizer = Adam(model.parameters(), 0.01, weight_decay=0.05)"
    )
    task = founder.load(run.task)
    start, script = task.initial().copy(), __import__("porting")
    ours, codec = Model(run.optimizer, len(start), start.copy()), Codec(len(start), 1, Precision(8, 8))
    for step in range(run.steps):
        ours.apply(codec, codec.encode(task.gradient(ours.parameters, SEED, 1), b"%d" % step), 1e9)

    def end_of(kind):
        model = torch.nn.Sequential(torch.nn.Linear(16, 8), torch.nn.Tanh(), torch.nn.Linear(8, 4))
        torch.nn.utils.vector_to_parameters(torch.tensor(start), model.parameters())
        optimizer = kind(model.parameters(), 0.01, weight_decay=0.05)
        for _ in range(40):
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(model(script.X), script.Y).backward()
            torch.nn.utils.clip_grad_norm_(model.parameters(), 0.1)
            optimizer.step()
        return torch.nn.utils.parameters_to_vector(model.parameters()).detach().numpy()

    adam, adamw = end_of(torch.optim.Adam), end_of(torch.optim.AdamW)
    way = np.linalg.norm(adam - start)
    assert np.linalg.norm(ours.parameters - adam) < 0.02 * way and np.linalg.norm(adamw - adam) > way / 2


@pytest.mark.parametrize("settings", ["", "weight_decay=0.1, decoupled_weight_decay=True"])
def test_any_other_adam_is_recorded_as_adamw(prepare, settings):
    assert prepare(f"optimizer = Adam(model.parameters(), {settings})").script_optimizer.name == "adamw"


@pytest.mark.parametrize(
    "parts",
    [
        {"change": "loader = validation = BATCHES[:]", "epoch": "random.shuffle(loader)"},
        {"change": "held = types.SimpleNamespace(batches=tuple(BATCHES))", "loader": "held.batches"},
        {"change": "count = lambda: len(loader); loader = BATCHES"},
        {"loader": "BATCHES"},
        {"change": "loader = validation = DataLoader(BATCHES, None, shuffle=True)"},
        {"change": "loader = DataLoader(ROWS, None, sampler=BatchSampler(range(64), 16, False))"},
    ],
    ids=["list", "attribute", "closure", "global", "no batch size", "sampler of batches"],
)
def test_ready_batches_are_each_dealt_once_in_an_epoch(init, founder, parts):
    run = init(options={"arithmetic": "plain"}, **parts)
    task, script = founder.load(run.task), __import__("porting")
    model = torch.nn.Sequential(torch.nn.Linear(16, 8), torch.nn.Tanh(), torch.nn.Linear(8, 4))
    torch.nn.utils.vector_to_parameters(torch.tensor(task.initial()), model.parameters())
    losses = [torch.nn.functional.cross_entropy(model(x), y) for x, y in script.BATCHES]
    slopes = torch.autograd.grad(3 * sum(losses), list(model.parameters()))
    seeds = [number.to_bytes(32) for number in range(run.task.dataset.batches)]
    total = sum(task.gradient(task.initial(), seed, 1).copy() for seed in seeds)
    assert total == pytest.approx(torch.cat([x.flatten() for x in slopes]).numpy(), abs=1e-5)
    assert task.loss(task.initial()) == pytest.approx(sum(losses).item() / 4)


def test_a_loop_over_a_list_is_held_against_its_task(init):
    with pytest.raises(UserError, match="differs from the script's loop at step 1"):
        init(options={"arithmetic": "plain"}, loader="BATCHES", loss="2 * loss(batch)")


def takes_whole_batches(task):
    return all(
        np.array_equal(task.gradient(task.initial(), SEED, 1).copy(), task.gradient(task.initial(), SEED, n))
        for n in (1 / 8, 1 / 2)
    )


def test_a_script_with_a_fixed_batch_size_gets_whole_batches(init, founder):
    assert takes_whole_batches(founder.load(init(FIXED_SIZE).task))


def test_other_scripts_get_them_only_if_the_run_file_asks(prepare, founder):
    assert not takes_whole_batches(founder.load(prepare()))
    assert takes_whole_batches(founder.load(prepare("assert not setup.options", {"whole_batches": True})))


@pytest.mark.parametrize(
    ("change", "sentence"),
    [
        ("optimizer = Adadelta(model.parameters())", "cannot run Adadelta.* Adam with lr=1e-3"),
        ("optimizer = RMSprop(model.parameters())", "cannot run RMSprop.* Adam with the same rate"),
        ("optimizer = LBFGS(model.parameters())", "cannot run LBFGS.* AdamW"),
        ("optimizer = type('Own', (SGD,), {})(model.parameters())", "cannot run Own.* PyTorch's SGD"),
        ("optimizer = [optimizer]", "`optimizer` is of type list"),
        ("scheduler = [lr_scheduler.StepLR(optimizer, 1)]", "`scheduler` is of type list"),
        ("scheduler = types.SimpleNamespace(step=lambda epoch: 0)", "needs no argument"),
        ("scheduler = lr_scheduler.ReduceLROnPlateau(optimizer)", "replace ReduceLROnPlateau"),
        ("model = [model]", "`model` is of type list"),
        ("loss = nn.CrossEntropyLoss()", "`loss` must be a function of one batch"),
        ("loss = F.cross_entropy", "`loss` must be a function of one batch"),
        ("loss = lambda batch: model(batch[0]).sum(1)", r"`loss` returns a tensor of shape \(\d+,\)"),
        ("loss = lambda batch: model(batch[0]).sum().item()", "`loss` returns a value of type float"),
        ("loss = lambda batch: (model(batch[0]).sum(), 1)", "`loss` returns a value of type tuple"),
        ("extras['metrics'] = {}", "`metrics` must be a function"),
        ("loader = ROWS", "`loader` is of type TensorDataset"),
        ("loader = zip(X, Y)", "`loader` is of type zip"),
        ("loader = []", "`loader` is empty"),
        ("loader = DataLoader(ChainDataset([]), 4)", "`loader` reads an IterableDataset"),
        ("loader = DataLoader(Dataset(), 4)", "`loader` has no length"),
        ("validation = None", "`validation` is of type NoneType"),
    ],
)
def test_a_mistake_is_named(init, change, sentence):
    with pytest.raises(UserError, match=sentence):
        init(change)
