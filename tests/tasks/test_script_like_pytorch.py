"""A ported script trains as its own loop would, and each key of its run file takes effect or is refused."""

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.numeric.rates import for_tensor, learning_rate, momentum
from swarmgrad.numeric.specs import TensorSpec
from swarmgrad.protocol.types.run import FULL_EFFORT, TaskSpec
from swarmgrad.tasks import Machine
from swarmgrad.tasks.custom.custom import code_digest
from swarmgrad.tasks.registry import load_task, prepare_task
from tests.tasks.runs import founded

torch = pytest.importorskip("torch")

SCRIPT = """
import torch
from torch import nn
from torch.optim import *
from torch.utils.data import *
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

@training_script
def main(setup):
    rows, extras, scheduler = torch.eye(12), {"epochs": 10}, None
    model = nn.Linear(12, 1)
    loss = lambda x: model(x).mean()
    loader = DataLoader(rows, 2, shuffle=True)
    optimizer = None
CHANGES
    optimizer = optimizer or SGD(model.parameters(), 0.1)
    return ScriptTask(setup, model, loss, loader, DataLoader(rows, 4), optimizer, scheduler, **extras)
"""
GROUPS = (
    'optimizer = AdamW([{"params": [model.bias], "weight_decay": 0}, {"params": [model.weight], "lr": 0.005}]'
    ", 0.01)"
)
ONE_CYCLE = "scheduler = lr_scheduler.OneCycleLR(optimizer, [0.01, 0.005], 60)"


@pytest.fixture
def charter_of(install, tmp_path):
    def make(*changes, file=""):
        install("ported.py", SCRIPT.replace("CHANGES", "".join(f"    {line}\n" for line in changes)))
        (tmp_path / "run.toml").write_text(f'name = "n"\n[task]\nname = "ported:main"\n{file}')
        return RunFile(tmp_path / "run.toml").charter(tmp_path / "shards")

    return make


@pytest.fixture
def task_of(charter_of, tmp_path):
    def load(*changes, file=""):
        return load_task(
            charter_of(*changes, file=file).task, Machine(lambda x: tmp_path / "shards" / x.hex())
        )

    return load


@pytest.fixture
def stored(install, tmp_path):
    """The task of a run that an earlier release founded, which may have any sampler."""

    def load(*changes):
        install("ported.py", SCRIPT.replace("CHANGES", "".join(f"    {line}\n" for line in changes)))
        earlier = TaskSpec("ported:main", code_digest=code_digest("ported:main"))
        spec = prepare_task("ported:main", {}, [], tmp_path / "shards", 0, earlier=earlier)
        return load_task(spec, Machine(lambda x: tmp_path / "shards" / x.hex()))

    return load


def settings(charter, name):
    return for_tensor(charter.optimizer, TensorSpec(name, (1, 12) if "weight" in name else (1,), "trained"))


@pytest.mark.parametrize(
    ("loader", "kinds"),
    [
        ("2, sampler=DistributedSampler(rows, 1, 0)", 40),
        ("2, sampler=DistributedSampler(rows, 3, 0, shuffle=False)", 6),
        ("2, sampler=list(range(12))", 6),
        ('2, sampler=type("Understated", (list,), {"__len__": lambda _: 8})(range(12))', 6),
        ('2, sampler=type("Understated", (list,), {"__len__": lambda _: 4})(range(12))', 6),
        ("2, sampler=WeightedRandomSampler([1e6] * 2 + [1] * 10, 12, replacement=False)", 20),
        ("batch_sampler=BatchSampler(DistributedSampler(rows, 2, 1), 2, False)", 40),
    ],
)
def test_every_row_is_trained_on_whatever_the_sampler(stored, loader, kinds):
    one, other = (stored(f"loader = DataLoader(rows, {loader})") for _ in range(2))
    seen = np.array([one.gradient(one.initial(), b"%32d" % seed, 1)[:12].copy() for seed in range(240)])
    assert seen.mean(0) * 12 == pytest.approx(np.ones(12), abs=0.5) and len(np.unique(seen, axis=0)) >= kinds
    assert (other.gradient(one.initial(), b"%32d" % 239, 1)[:12] == seen[-1]).all()


WRAPPERS = """class Wrapper:
    def __init__(self, *inner):
        self.inner = inner
    def __len__(self):
        return sum(map(len, self.inner))
    def __iter__(self):
        return (row for sampler in self.inner for row in sampler)
class Strided:
    rank, world_size = 0, 3
    __len__, __iter__ = lambda _: 4, lambda self: iter(range(self.rank, 12, 3))
class Understated(list):
    __len__ = lambda _: 2""".splitlines()
SPREAD = ["Wrapper(Wrapper(DistributedSampler(rows, 2, 0)))", "Strided()"]


@pytest.mark.parametrize("sampler", SPREAD)
def test_every_devices_rows_are_trained_on_however_the_sampler_is_wrapped(stored, sampler):
    one, other = (stored(*WRAPPERS, f"loader = DataLoader(rows, 2, sampler={sampler})") for _ in range(2))
    assert np.bincount(np.ravel(seen := rows_of(one, 120)), minlength=12) == pytest.approx([20] * 12, abs=12)
    other.loss(other.initial())
    assert rows_of(other, 5) == seen[:5]


@pytest.mark.parametrize("sampler", [*SPREAD, "DistributedSampler(rows, 4, 1)", "Understated(range(12))"])
def test_the_held_out_loss_covers_every_row_whatever_the_sampler(task_of, sampler):
    validation = f"DataLoader(rows, 2, sampler={sampler})"
    task = task_of(
        *WRAPPERS, f"return ScriptTask(setup, model, loss, loader, {validation}, SGD(model.parameters()))"
    )
    weights = np.append(2 ** np.arange(12), 0).astype(np.float32)
    assert task.loss(weights) == pytest.approx(4095 / 12)


@pytest.mark.parametrize(
    ("sampler", "lost"),
    [
        ("range(0, 12, 2)", 6),
        ("SubsetRandomSampler(range(9))", 3),
        ("WeightedRandomSampler([0] * 2 + [1e-9] + [1] * 9, 12)", 2),
        ("DistributedSampler(range(8), 2, 0)", 4),
        ("DistributedSampler(rows, 2, 0)", 0),
    ],
)
def test_init_says_how_many_rows_a_loader_never_reaches(charter_of, tmp_path, sampler, lost):
    charter_of(f"loader = DataLoader(rows, 2, sampler={sampler})")
    prepare_task("ported:main", {}, [], tmp_path / "shards", 0, (said := []).append)
    assert said == [f"The script's training loader never reaches {lost} rows of its data set."] * bool(lost)


def test_init_says_so_for_a_large_data_set_too(charter_of, tmp_path):
    rows = "torch.zeros(1, 12).expand(600_000, 12)"
    charter_of(f"loader = DataLoader({rows}, 1000, sampler=range(0, 600_000, 2))")
    prepare_task("ported:main", {}, [], tmp_path / "shards", 0, (said := []).append)
    assert said == ["The script's training loader never reaches 300,000 rows of its data set."]


def scheduled(scheduler):
    """The script takes 60 batches in 10 epochs."""
    return GROUPS, "from functools import partial", f"scheduler = lr_scheduler.{scheduler}"


def hand_written(share):
    return f"LambdaLR(optimizer, lambda step: {share})"


@pytest.mark.parametrize(
    "scheduler",
    [
        "LambdaLR(optimizer, lambda step: max(0, 1 - step / 15))",
        "LinearLR(optimizer, 1, 0, 30)",
        "CosineAnnealingLR(optimizer, 10)",
        "StepLR(optimizer, 3)",
        "OneCycleLR(optimizer, 0.01, 15)",
        "SequentialLR(optimizer, [lr_scheduler.LinearLR(optimizer), "
        "lr_scheduler.CosineAnnealingLR(optimizer, 10)], [5])",
        "LambdaLR(optimizer, partial(lambda step, num_training_steps: 0.9**step, num_training_steps=15))",
        "ChainedScheduler([lr_scheduler.LinearLR(optimizer), lr_scheduler.CosineAnnealingLR(optimizer, 15)])",
        hand_written("1 + __import__('math').cos(torch.pi * step / 15)"),
        hand_written("max(0.1, 1 - step / 15)"),
    ],
)
def test_a_schedule_for_far_fewer_steps_than_batches_is_refused(charter_of, scheduler):
    with pytest.raises(UserError, match=r"ends after \d+ of its 60 steps.*accumulates.*schedule_by_epoch"):
        charter_of(*scheduled(scheduler))


@pytest.mark.parametrize(
    ("scheduler", "by_epoch"),
    [
        ("CosineAnnealingLR(optimizer, 10)", True),
        ("StepLR(optimizer, 3)", True),
        ("StepLR(optimizer, 1, 0.01)", True),
        ("CosineAnnealingLR(optimizer, 3)", True),
        ("LinearLR(optimizer, 1, 0, 58)", None),
        ("LinearLR(optimizer, 0.1, 1, 5)", None),
        ("LambdaLR(optimizer, [lambda step: step < 5, lambda step: 1])", None),
        ("CosineAnnealingWarmRestarts(optimizer, 10)", None),
        (hand_written("min(1, step / 5)"), None),
        (hand_written("max(0.1, 1 - step / 50)"), None),
        (hand_written("(step + 1) ** -0.5"), None),
        (hand_written("max(0.1, 1 - step / 15)"), False),
    ],
)
def test_a_schedule_that_lasts_is_accepted(charter_of, scheduler, by_epoch):
    charter = charter_of(*scheduled(scheduler), f'extras["schedule_by_epoch"] = {by_epoch}')
    assert charter.rules.workload.total_batches == 60


@pytest.mark.parametrize("batches", [1, 2, 5])
def test_a_step_has_the_rates_and_momentum_that_the_script_has_after_as_many_batches(charter_of, batches):
    charter = charter_of(GROUPS, ONE_CYCLE, file=f"[rules]\nstep_batches = {batches}")
    optimizer = torch.optim.AdamW([{"params": [torch.ones(1)]} for _ in range(2)])
    scheduler, scripts = torch.optim.lr_scheduler.OneCycleLR(optimizer, [0.01, 0.005], 60), []
    for _ in range(60):
        scripts.append([(group["lr"], group["betas"][0]) for group in optimizer.param_groups])
        optimizer.step()
        scheduler.step()
    groups = [settings(charter, name) for name in ("bias", "weight")]
    runs = [[(learning_rate(own, n), momentum(own, n)) for own in groups] for n in range(charter.steps)]
    assert np.array(runs) == pytest.approx(np.array(scripts[::batches]), rel=1e-3)


ENDLESS = """class Endless:
    def __len__(self):
        return 12
    def __iter__(self):
        for _ in range(1000):
            yield from torch.randperm(12).tolist()
        raise AssertionError("read without end")
loader = DataLoader(rows, 2, sampler=Endless())
return ScriptTask(setup, model, loss, loader, loader, SGD(model.parameters(), 0.1))"""


def test_a_sampler_that_never_ends_trains_and_validates(stored):
    task = stored(*ENDLESS.splitlines())
    seen = sum(task.gradient(task.initial(), b"%32d" % seed, 1)[:12] for seed in range(60))
    assert seen.all() and seen.sum() == 60
    assert task.loss(np.arange(13, dtype=np.float32)) == pytest.approx(5.5 + 12)


def understated(order):
    methods = f'"__len__": lambda _: 4, "__iter__": lambda self: iter({order}), "epoch": 0'
    methods += ', "set_epoch": lambda self, epoch: setattr(self, "epoch", epoch)'
    return f'loader = DataLoader(rows, 2, sampler=type("Understated", (), {{{methods}}})())'


@pytest.mark.parametrize("order", ["torch.randperm(12)", "torch.arange(12).roll(self.epoch)"])
def test_a_sampler_that_understates_its_length_and_shuffles_reaches_every_row(stored, order):
    task = stored(understated(f"{order}.tolist()"), 'extras["epochs"] = 1')
    assert sum(task.gradient(task.initial(), b"%32d" % seed, 1)[:12] for seed in range(60)).all()


def test_a_sampler_that_understates_its_length_needs_none_of_its_data_set(stored):
    unsized = 'DataLoader(type("Rows", (), {"__getitem__": lambda _, at: rows[at]})()'
    task = stored(understated("range(8)").replace("DataLoader(rows", unsized))
    assert sum(task.gradient(task.initial(), b"%32d" % seed, 1)[:8] for seed in range(60)).all()


def test_a_model_in_float64_is_refused_by_name_unless_it_trains_in_float32(task_of):
    with pytest.raises(UserError, match=r"model\.double\(\)"):
        task_of("model.double()", "loss = lambda x: model(x.double()).mean()")
    task = task_of("model.double()", "loss = lambda x: model(x.to(model.bias.dtype)).mean()")
    assert task.gradient(task.initial(), bytes(32), 1)[-1] == 1


def test_another_default_type_is_refused_by_name(charter_of):
    try:
        with pytest.raises(UserError, match="set_default_dtype"):
            charter_of("torch.set_default_dtype(torch.float64)")
    finally:
        torch.set_default_dtype(torch.float32)


def test_a_sampler_that_claims_a_huge_length_is_refused_unread(task_of):
    huge = 'type("Huge", (), {"__len__": lambda _: 2**62, "__iter__": lambda _: iter(range(12))})()'
    with pytest.raises(UserError, match="Huge claims"):
        task_of(f"loader = DataLoader(rows, 2, sampler={huge})")


LAYERS = "model = nn.Sequential(nn.Sequential(nn.Linear(12, 3), nn.BatchNorm1d(3)), nn.Linear(3, 1))"


@pytest.mark.parametrize(
    ("change", "learns"),
    [
        ("model[0].requires_grad_(False).eval()", False),
        ("model[0][1].eval()", False),
        ("model.eval()", True),
        ("model[0].eval()", True),
        ("model.eval()[1].train(); model[0].requires_grad_(False)", False),
        ("model[0].eval().from_pretrained = None", True),
        ("model[0].requires_grad_(False).eval().from_pretrained = None", False),
    ],
)
def test_a_part_that_the_script_put_in_evaluation_mode_keeps_its_statistics(task_of, change, learns):
    task = task_of(LAYERS, change)
    task.loss(task.initial())
    assert task.gradient(task.initial(), bytes(32), 1)[-6:].any() == learns


@pytest.mark.parametrize("beside", [True, False], ids=["on the device", "on the host"])
@pytest.mark.parametrize(("then", "bias"), [("model.zero_grad()", 1), ("None", 6)])
def test_a_loss_may_make_a_backward_pass_of_its_own_and_keep_or_clear_it(
    task_of, monkeypatch, then, bias, beside
):
    monkeypatch.setattr("swarmgrad.tasks.pytorch.torch_task.is_beside", lambda *_: beside)
    inner = "torch.is_grad_enabled() and (model(x).mean() * 5).backward()"
    task = task_of(f"loss = lambda x: ({inner}, {then}, model(x).mean())[-1]")
    task.gradient(task.initial(), bytes(32), 1)
    assert task.gradient(task.initial(), bytes(32), 1)[-1] == bias
    assert task.gradient(task.initial(), bytes(32), 1)[:12].sum() == bias


@pytest.mark.parametrize(
    "change",
    [
        'model = type("Labelled", (nn.Linear,), {"get_extra_state": lambda _: {"a": 1}})(12, 1)',
        'model.register_buffer("graph", torch.eye(4).to_sparse())',
    ],
)
def test_extra_state_does_not_stop_an_export(task_of, change):
    task = task_of(change)
    assert list(task.tensors(task.initial())) == ["weight", "bias"]


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ("model.filter = nn.Parameter(torch.ones(3) * 1j)", "'filter' is complex"),
        ('loader = type("Own", (DataLoader,), {"__iter__": lambda _: iter(())})(rows, 2)', "Own.__iter__"),
    ],
)
def test_what_a_swarm_would_drop_is_refused(task_of, change, message):
    with pytest.raises(UserError, match=message):
        task_of(change).table()


def test_a_weight_that_gets_no_gradient_does_not_decay(charter_of):
    charter = charter_of(
        "model.spare = nn.Linear(12, 1)", "optimizer = SGD(model.parameters(), 0.1, weight_decay=0.01)"
    )
    assert [settings(charter, name).weight_decay for name in ("weight", "spare.weight")] == [0.01, 0]


def test_decay_of_a_weight_that_few_batches_reach_is_refused_with_advice_that_works(charter_of):
    def decay(own, added="0"):
        charter = charter_of(
            "model.rare = nn.Linear(12, 1, bias=False)",
            f"loss = lambda x: model(x).mean() + (model.rare(x).mean() if x[:, 0].any() else 0) + {added}",
            f"rare = dict(params=[model.rare.weight], weight_decay={own})",
            "optimizer = SGD([dict(params=[model.weight]), rare], 0.1, weight_decay=0.01)",
        )
        return settings(charter, "rare.weight").weight_decay

    with pytest.raises(UserError, match=r"give 'rare.weight' no gradient"):
        decay(0.01)
    assert [decay(0), decay(1e-4), decay(0.01, "0 * model.rare.weight.sum()")] == [0, 1e-4, 0.01]


@pytest.mark.parametrize(("local_steps", "step_batches"), [(1, 1), (1, 10), (4, 1), (4, 3)])
def test_the_moving_average_spans_as_many_batches_as_the_scripts(
    charter_of, any_rounds, local_steps, step_batches
):
    file = f"local_steps = {local_steps}\n[rules]\nstep_batches = {step_batches}"
    charter = charter_of('extras["average_decay"] = 0.9', file=file)
    assert charter.swarms_optimizer.average_decay == pytest.approx(0.9 ** (local_steps * step_batches))


def test_the_moving_average_does_not_hinder_an_amendment_of_the_steps_size(charter_of, tmp_path):
    first = charter_of('extras["average_decay"] = 0.9', file="[rules]\nstep_batches = 2")
    (path := tmp_path / "run.toml").write_text('name = "n"\n[rules]\nstep_batches = 3')
    later = RunFile(path).charter(tmp_path / "shards", earlier=founded(first))
    assert later.optimizer.average_decay == first.optimizer.average_decay


@pytest.mark.parametrize("nesterov", [False, True])
def test_a_round_of_sgd_decays_as_pytorchs_does(task_of, any_rounds, nesterov):
    options = {"lr": 0.1, "momentum": 0.9, "weight_decay": 0.05, "nesterov": nesterov}
    script = (
        f"optimizer = SGD(model.parameters(), **{options})",
        "loss = lambda x: model.bias.sum() + model.weight.sum()",
    )
    task = task_of(*script, file="local_steps = 8")
    weights = torch.tensor(initial := task.initial())
    optimizer = torch.optim.SGD([weights], **options)
    for share in [1 / 1.9] + [1] * 7:  # A round begins with a shorter step.
        weights.grad, optimizer.param_groups[0]["weight_decay"] = share * torch.ones(13), share * 0.05
        optimizer.step()
    assert initial - task.contribution(initial, bytes(32), FULL_EFFORT) == pytest.approx(weights, abs=1e-5)


@pytest.mark.parametrize(
    ("script", "keys", "shares", "decays"),
    [
        ([], "learning_rate = 0.001", [0.1, 0.1, 0.1], [0, 0.01]),
        ([], "warmup_steps = 10\nweight_decay = 0.3", [0.1, 1, 1], [0, 0.3]),
        ([], "final_rate_share = 0.0", [1, 0.5, 0], [0, 0.01]),
        ([ONE_CYCLE], 'schedule = "cosine"\nfinal_rate_share = 0.5', [1, 0.75, 0.5], [0, 0.01]),
        ([ONE_CYCLE], "schedule = [[0, 0], [60, 1]]\nweight_decay = 0", [0, 0.5, 1], [0, 0]),
    ],
)
def test_a_run_files_keys_reach_every_group(charter_of, script, keys, shares, decays):
    charter = charter_of(GROUPS, *script, file=f"[optimizer]\nmomentum = 0.5\n{keys}")
    for name, peak, decay in zip(("bias", "weight"), (0.01, 0.005), decays, strict=True):
        own = settings(charter, name)
        assert [learning_rate(own, step) / peak for step in (0, 30, charter.steps)] == pytest.approx(shares)
        assert (own.weight_decay, momentum(own, 20)) == (decay, 0.5)


@pytest.mark.parametrize(
    ("script", "keys", "message"),
    [
        ([GROUPS, ONE_CYCLE], "warmup_steps = 5", "optimizer.warmup_steps would have no effect"),
        ([GROUPS], "nesterov = true", "optimizer.nesterov would have no effect"),
        ([], "beta2 = 0.9", "optimizer.beta2 would have no effect"),
        ([], "cooldown_steps = 5", "optimizer.cooldown_steps would have no effect"),
        ([GROUPS], "decay_vectors = false", "optimizer.decay_vectors would miss"),
        ([GROUPS, "loss(rows).backward()", "optimizer.step()"], "", "starts afresh"),
        ([GROUPS, "optimizer.register_step_post_hook(print)"], "", "step hooks"),
    ],
)
def test_what_would_have_no_effect_is_refused(charter_of, script, keys, message):
    with pytest.raises(UserError, match=message):
        charter_of(*script, file=f"[optimizer]\n{keys}")


def test_metrics_that_fail_at_some_steps_leave_the_loss(task_of):
    task = task_of('extras["metrics"] = lambda model: {"inverse": 1 / model.bias.item()}')
    assert task.metrics(np.ones(13, np.float32)) == {"inverse": 1, "loss": 2}
    with pytest.warns(UserWarning, match="ZeroDivisionError"):
        assert task.metrics(np.zeros(13, np.float32)) == {"loss": 0}


def rows_of(task, seeds):
    return [tuple(np.flatnonzero(task.gradient(task.initial(), b"%32d" % n, 1)[:12])) for n in range(seeds)]


def test_a_loader_that_does_not_shuffle_keeps_its_batches_unless_the_run_was_migrated(stored):
    task = stored("loader = DataLoader(rows, 5)")
    assert set(rows_of(task, 30)) == {(0, 1, 2, 3, 4), (5, 6, 7, 8, 9), (10, 11)}
    task.keeps_modes = False
    assert len(set(rows_of(task, 30))) > 20


def test_a_subclass_of_the_sequential_sampler_chooses_its_rows(stored):
    later = 'type("Later", (SequentialSampler,), {"__iter__": lambda self: iter(self.data_source)})'
    task = stored(f"loader = DataLoader(rows, 2, sampler={later}(range(8, 12)))")
    assert set(rows_of(task, 20)) == {(8, 9), (10, 11)}


COIN = """class Coins(list):
    def __getitem__(self, at):
        return rows[(at + int(torch.randint(2, ()))) % 2]
data = Coins(range(8))
loader = DataLoader(data, 32, sampler=RandomSampler(data, True, 64, torch.Generator()))"""


def test_a_samplers_own_generator_does_not_foretell_the_augmentation(task_of):
    task = task_of(*COIN.splitlines())
    agreeing = np.mean([task.gradient(task.initial(), b"%32d" % seed, 1)[0] for seed in range(20)])
    assert agreeing == pytest.approx(0.5, abs=0.1)


SELF_SEEDED = """class Endless:
    def __iter__(self):
        generator = torch.Generator().manual_seed(0)
        while True:
            yield from torch.randint(12, (12,), generator=generator).tolist()
"""


def test_an_endless_sampler_that_seeds_itself_reaches_every_row(stored):
    length = "Endless.__len__ = lambda _: 12"
    task = stored(*SELF_SEEDED.splitlines(), length, "loader = DataLoader(rows, 2, sampler=Endless())")
    assert len({row for rows in rows_of(task, 200) for row in rows}) == 12


def test_a_sampler_without_a_length_is_refused_by_name(task_of):
    with pytest.raises(UserError, match="Endless has no __len__"):
        task_of(*SELF_SEEDED.splitlines(), "loader = DataLoader(rows, 2, sampler=Endless())")


@pytest.mark.parametrize(
    "change",
    [
        "model[0][1].eval(); model[1].eval().from_pretrained = None",
        "model[0][1].eval(); model[1].eval()",
        "model.eval().from_pretrained = None; model[0].requires_grad_(False); model[1].train()",
    ],
)
def test_a_freshly_loaded_part_does_not_wake_the_norms_of_another(task_of, change):
    task = task_of(LAYERS, change)
    assert not task.gradient(task.initial(), bytes(32), 1)[-6:].any()


def test_a_script_whose_helper_seeds_torch_is_built_alike_each_time(task_of, install):
    install("config.py", "import torch\ntorch.manual_seed(42)")
    task = task_of("import config", "model = nn.Linear(12, 1)")
    torch.manual_seed(42)
    assert task.initial()[:12].tolist() == torch.nn.Linear(12, 1).weight.flatten().tolist()


@pytest.mark.parametrize(
    "batch",
    [
        '__import__("collections").UserDict(x=x)',
        '__import__("dataclasses").make_dataclass("Batch", ["x"], slots=True)(x)',
        '__import__("types").SimpleNamespace(x=x)',
        "x.numpy()",
        "x.tolist()",
        "[str(x)]",
    ],
)
def test_examples_are_compared_in_any_wrapping(task_of, batch):
    collate = f"lambda rows: (lambda x: [{batch}, str(setup.folder)])(torch.stack(rows) * SCALE)"
    loader = f"loader = DataLoader(rows, 2, collate_fn={collate})"
    one, twin, other = (task_of(loader.replace("SCALE", n)).examples_digest(bytes(32)) for n in "112")
    assert one == twin != other


@pytest.mark.parametrize("optimizer", ["SGD(model.parameters(), 0.1)", "Adam(model.parameters())"])
def test_a_scripts_rounds_get_no_momentum_but_its_own(charter_of, any_rounds, optimizer):
    outer = charter_of(f"optimizer = {optimizer}", file="local_steps = 8").swarms_optimizer
    assert (outer.learning_rate, outer.momentum) == (1, 0)


def test_a_scripts_sgd_with_momentum_gets_the_outer_step_that_keeps_its_rate(charter_of, any_rounds):
    charter = charter_of("optimizer = SGD(model.parameters(), 0.1, 0.9)", file="local_steps = 8")
    outer = charter.swarms_optimizer
    covered = sum(1 - 0.9**step + 0.1 * 0.9**step / 1.9 for step in range(8)) / 8
    assert covered * outer.learning_rate / (1 - outer.momentum) == pytest.approx(1, rel=0.01)


MEDDLING = """class Meddling(lr_scheduler.LRScheduler):
    def get_lr(self):
        optimizer.param_groups[1].update({} if self.last_epoch != 30 else SETTING)
        return self.base_lrs
scheduler = Meddling(optimizer)"""


@pytest.mark.parametrize(
    ("scheduler", "message"),
    [
        (ONE_CYCLE.replace("60)", "60, base_momentum=[0.85, 0.2])"), "groups unlike momenta"),
        (MEDDLING.replace("SETTING", "{'weight_decay': 0.2}"), "changes `weight_decay`"),
        (MEDDLING.replace("SETTING", "{'betas': (0.9, 0.5)}"), "changes `betas"),
        (MEDDLING.replace("SETTING", "{'eps': 0.1}"), "changes `eps`"),
    ],
)
def test_a_scheduler_that_sets_more_than_a_swarm_follows_is_refused(charter_of, scheduler, message):
    with pytest.raises(UserError, match=message):
        charter_of(GROUPS, *scheduler.splitlines())


def test_a_huge_random_sampler_is_refused_only_with_a_scheduler(charter_of):
    loader = "loader = DataLoader(rows, 2, sampler=RandomSampler(rows, True, 2**21 + 2))"
    assert charter_of(loader, 'extras["epochs"] = 1').rules.workload.total_batches == 2**20 + 1
    with pytest.raises(UserError, match=r"RandomSampler claims .* its scheduler"):
        charter_of(loader, 'extras["epochs"] = 1', GROUPS, "scheduler = lr_scheduler.ConstantLR(optimizer)")


LONG = """class Long:
    def __len__(self):
        return 64 * 10**6
    def __iter__(self):
        for _ in range(MOST):
            yield from range(ROWS)
        raise AssertionError("read too far")
loader = DataLoader(rows, 1000, sampler=Long())"""


def test_a_stored_run_reads_only_some_passes_of_a_long_sampler(stored):
    task = stored(*LONG.replace("MOST", "5000").replace("ROWS", "12").splitlines())
    assert set(rows_of(task, 3)) == {tuple(range(12))}


def test_a_long_sampler_that_dwells_on_each_row_reaches_the_last(stored):
    task = stored("loader = DataLoader(rows, 1000, sampler=sorted([*range(12)] * 3000))")
    assert len(set(rows_of(task, 80))) == 12


def test_a_data_set_needs_no_length_if_its_sampler_has_one(task_of):
    data = 'type("Bare", (), {"__getitem__": lambda _, at: rows[at]})()'
    assert set(rows_of(task_of(f"loader = DataLoader({data}, 2, sampler=range(4))"), 20)) == {(0, 1), (2, 3)}


WINDOWS = """class Recordings:
    def __getitem__(self, key):
        return rows[key[0]]
class Counted(Recordings):
    def __len__(self):
        return 12
windows = [(row, start) for row in range(12) for start in range(4096)]"""


@pytest.mark.parametrize(
    "loader",
    [
        "Counted(), 512, sampler=windows",
        "Counted(), 512, sampler=[(row, start % 64) for row, start in windows]",
        "Recordings(), batch_sampler=[windows[at : at + 512] for at in range(0, len(windows), 512)]",
    ],
    ids=["windows", "repeated", "no length"],
)
def test_a_sampler_with_more_keys_than_its_data_set_counts_reaches_the_last(stored, loader):
    task = stored(*WINDOWS.splitlines(), f"loader = DataLoader({loader})")
    assert len(set(rows_of(task, 80))) == 12
