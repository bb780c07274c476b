"""What a new run computes as PyTorch does, while one founded at revision 1 keeps its bytes."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")
from tokenizers import Tokenizer, models, pre_tokenizers  # noqa: E402

from swarmgrad.cli.main import main  # noqa: E402
from swarmgrad.crypto.hashing import derive, digest  # noqa: E402
from swarmgrad.node.home import Home  # noqa: E402
from swarmgrad.node.storage.shelf import Shelf  # noqa: E402
from swarmgrad.numeric.codec import Codec  # noqa: E402
from swarmgrad.numeric.model import Model  # noqa: E402
from swarmgrad.numeric.rates import with_spans  # noqa: E402
from swarmgrad.numeric.specs import OptimizerSpec, Precision  # noqa: E402
from swarmgrad.tasks.draws import draw_integers  # noqa: E402
from swarmgrad.tasks.rounds.local_optimizer import LocalOptimizer, places_of  # noqa: E402

SEED = bytes(32)
MUON = OptimizerSpec("muon", 0.01, weight_decay=0)
SCRIPT = """
import torch
from torch.nn import functional as F
from torch.utils.data import DataLoader
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

@training_script
def main(setup):
    loader, model = DataLoader(torch.eye({rows}), {rows}), torch.nn.Linear({rows}, 1, bias=False)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    return ScriptTask(setup, model, lambda x: model(x).sum() * {factor}, loader, loader, optimizer, epochs=5)
"""
WRAPPER = """
from counting import main as inner
from swarmgrad.tasks import Task, training_script

@training_script
def main(setup):
    task = inner(setup)
    task.widen()
    calls = {name: staticmethod(getattr(task, name)) for name in ("initial", "gradient", "loss", "optimizer")}
    return type("Wrapper", (Task,), calls | {"in_float64": True})()
"""
WHOLE = [
    "F.avg_pool2d(torch.ones(1, 11, 11), 11) == 1",
    "F.avg_pool1d(torch.ones(1, 41), 41) == 1",
    "F.interpolate(torch.ones(1, 1, 22, 22), 2, mode='area') == 1",
    "torch.ones(41).std() == 0",
]


@pytest.fixture
def script(founder, install):
    def spec(factor=1, rows=16):
        install("counting.py", SCRIPT.format(factor=factor, rows=rows))
        return founder.prepare("counting:main", arithmetic="exact")

    return spec


@pytest.fixture
def experts(founder, tmp_path):
    sizes = {"hidden_size": 32, "intermediate_size": 48, "num_attention_heads": 2, "num_key_value_heads": 2}
    routing = {"num_local_experts": 4, "output_router_logits": True, "router_aux_loss_coef": 0.02}
    config = transformers.MixtralConfig(**sizes, **routing, vocab_size=256, num_hidden_layers=1)
    torch.manual_seed(0)
    transformers.MixtralForCausalLM(config).save_pretrained(folder := tmp_path / "model")
    letters = sorted(pre_tokenizers.ByteLevel.alphabet())
    inner = Tokenizer(models.BPE({letter: number for number, letter in enumerate(letters)}, []))
    transformers.PreTrainedTokenizerFast(tokenizer_object=inner).save_pretrained(folder)
    rows = ((1 + draw_integers("row", n, 8 if n % 3 else 60, 200)).tolist() for n in range(60))
    records = (json.dumps({"input_ids": row, "labels": [-100] * 3 + row[3:]}) for row in rows)
    (data := tmp_path / "data.jsonl").write_text("\n".join(records))
    options = {"field": "input_ids", "context": 64, "batch": 12, "arithmetic": "exact"}
    return founder.prepare("hf", data, model=str(folder), **options)


def spread(seed, size):
    return (draw_integers("spread", seed, size, 1 << 12) / 2**14 - 1 / 8).astype(np.float32)


def local_step(task, gradient):
    space = task.workspace()
    point = space.load(np.zeros_like(gradient))
    places = list(places_of(task.table()))
    LocalOptimizer(MUON, places, space, point, 1, {}).step(
        [space.load(gradient[p.span]) for p in places], None
    )
    return space.unload(point)


def swarms_step(task, gradient):
    codec = Codec(len(gradient), 3, Precision(8, 8))
    model = Model(with_spans(MUON, task.table()), len(gradient), np.zeros_like(gradient))
    model.apply(codec, codec.encode(gradient, b""), 1e9)
    return model.parameters


@pytest.mark.parametrize("step", [local_step, swarms_step])
def test_muon_moves_each_expert_as_a_matrix_of_its_own(founder, experts, step):
    task = founder.load(replace(experts, revised=True))
    moved = step(task, gradient := spread(0, len(task.initial())))
    first, second = (place for place in places_of(task.table()) if len(place.tensor.shape) == 3)
    for tensor, span in first, second:
        ours, slopes = (torch.tensor(x[span]).view(tensor.shape) for x in (moved, gradient))
        for own, slope in zip(ours, slopes, strict=True):
            theirs = torch.zeros_like(slope)
            theirs.grad = slope
            torch.optim.Muon([theirs], 0.01, 0, 0.9, adjust_lr_fn="match_rms_adamw").step()
            assert (own - theirs).norm() < 0.15 * theirs.norm()


@pytest.mark.parametrize("arithmetic", ["exact", "float64", "plain"])
def test_the_experts_are_not_balanced_on_padding(founder, experts, tmp_path, arithmetic):
    task = founder.load(replace(experts, revised=True, arithmetic=arithmetic))
    windows = torch.from_numpy(task._corpus.batch(SEED, 12))
    tokens = torch.where(windows < 0, ~windows, windows)[:, :60]
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "model").train()
    # The last column is only predicted, and never read.
    mask = (tokens > 0).long().index_fill(1, torch.tensor(59), 0)
    model(tokens, attention_mask=mask, labels=windows.masked_fill(windows < 0, -100)[:, :60]).loss.backward()
    (router,) = (place for place in places_of(task.table()) if place.tensor.name.endswith("gate.weight"))
    theirs = model.get_parameter(router.tensor.name).grad.flatten().numpy()
    ours = task.gradient(task.initial(), SEED, 1)[router.span]
    assert np.linalg.norm(ours - theirs) < 0.02 * np.linalg.norm(theirs)


@pytest.mark.parametrize(("rows", "eighths"), [(16, 2), (16, 3), (16, 6), (10, 2)])
def test_a_slow_peer_takes_each_row_of_a_scripts_batch_as_often(founder, script, rows, eighths):
    task = founder.load(replace(script(rows=rows), revised=True))
    taken = np.array([task.gradient(task.initial(), derive("n", n), eighths / 8).copy() for n in range(300)])
    assert set(taken.sum(1)) == {size := -(-rows * eighths // 8)}
    assert taken.mean(0) == pytest.approx(size / rows, abs=0.1)
    assert size % 2 or (taken[:, ::2] == taken[:, 1::2]).all(), "pairs stay together"


def test_a_slow_peers_rows_keep_their_order(founder, script):
    task = founder.load(replace(script("(x.argmax(1).diff() > 0).all()", rows=10), revised=True))
    for number in range(40):
        assert task.gradient(task.initial(), derive("n", number), 1 / 4).sum() == 3


@pytest.mark.parametrize("mask", WHOLE)
def test_the_average_of_ones_is_one(founder, script, mask):
    spec = script(f"({mask}).all()")
    new = founder.load(replace(spec, revised=True))
    assert new.gradient(new.initial(), SEED, 1).all()
    assert new.loss(np.ones(16, np.float32)) == 16


@pytest.mark.parametrize("mask", WHOLE)
def test_a_stored_run_keeps_its_averages(founder, script, mask):
    task = founder.load(script(f"({mask}).all()"))
    assert not task.gradient(task.initial(), SEED, 1).any()


def test_a_stored_run_keeps_its_rows(founder, script):
    task = founder.load(script())
    for number in range(8):
        assert task.gradient(task.initial(), derive("n", number), 1 / 4).tolist() == [1] * 4 + [0] * 12


def test_a_stored_run_keeps_the_rows_and_labels_of_a_task_within_its_own(founder, install):
    install("counting.py", SCRIPT.format(factor="(torch.tensor([0.7]) * 10).long()[0]", rows=16))
    install("wrapper.py", WRAPPER)
    task = founder.load(founder.prepare("wrapper:main"))
    for number in range(8):
        assert task.gradient(task.initial(), derive("n", number), 1 / 4).tolist() == [6] * 4 + [0] * 12


def test_a_stored_run_keeps_the_bytes_of_its_experts(founder, experts):
    task = founder.load(experts)
    gradient = task.gradient(spread(1, len(task.initial())), SEED, 1).copy()
    results = gradient, local_step(task, gradient), swarms_step(task, gradient)
    assert (
        " ".join(digest(x.tobytes()).hex()[:12] for x in results) == "be7705b98436 52386951776e dd6a4c4a426f"
    )


def test_init_founds_a_revised_task(script, tmp_path):
    script(f"({WHOLE[0]}).all()")
    (path := tmp_path / "run.toml").write_text(
        'name = "n"\n[task]\nname = "counting:main"\nwithout_loop = true'
    )
    home = Home(tmp_path / "home")
    main(["init", str(path), "--home", str(home.path), "--address", "127.0.0.1:27999"])
    task = Shelf(home.shards).load_task(home.run().task)
    assert task.revised and task.gradient(task.initial(), SEED, 1).all()
