"""What a batch does beside computing its loss takes effect as in PyTorch, or is refused by name."""

import numpy as np
import pytest
from msgspec import UNSET, json
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.setup.founding import Inheritance, found
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.tasks.base import HiddenState
from swarmgrad.tasks.custom.guard import rehearse

torch = pytest.importorskip("torch")

SCRIPT = """
import copy, numpy, torch
from torch import nn
from torch.optim.lr_scheduler import *
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DataLoader
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

class Lora(nn.Linear):
    merged = False
    def __init__(self):
        super().__init__(4, 4)
        self.requires_grad_(False)
        self.extra = nn.Parameter(torch.zeros(4, 4))
    def train(self, mode=True):
        super().train(mode)
        if self.merged == mode:
            self.weight.data += self.extra * (-1 if mode else 1)
            self.merged = not mode
    def forward(self, x):
        return super().forward(x) + (0 if self.merged else x @ self.extra.T)

class Frozen(nn.Linear):
    def train(self, mode=True):
        return super().train(mode).requires_grad_(False)

class Thawed(nn.Linear):
    def train(self, mode=True):
        return super().train(mode).requires_grad_(True)

class Follows(nn.Linear):
    def train(self, mode=True):
        return super().train(mode).requires_grad_(mode)

class Halved(nn.Sequential):
    def train(self, mode=True):
        self.keep = 0.5 if mode else 1.0
        super().train(mode)
    def forward(self, x):
        return super().forward(x) * self.keep

@training_script
def main(setup):
    model, scheduler, extras = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 1)), None, {{"epochs": 10}}
    model.register_buffer("step", torch.zeros(()))
    {model}
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    {build}

    def loss(x):
        out = model[1](model[0](x))
        if model.training:
            model.step += 1
            late = bool(model.step > 100)
            {batch}
        return out.square().mean()

    loader = DataLoader(torch.eye(4), 2)
    return ScriptTask(setup, model, loss, loader, loader, optimizer, scheduler, **extras)
"""
SEED = bytes(32)


@pytest.fixture
def spec_of(founder, install):
    def prepare(batch="pass", build="pass", model="pass"):
        install("busy.py", SCRIPT.format(batch=batch, build=build, model=model))
        return replace(founder.prepare("busy:main", arithmetic="exact"), revised=True)

    return prepare


@pytest.fixture
def founded(founder, spec_of):
    def found(*parts, **named):
        task = founder.load(spec_of(*parts, **named))
        rehearse(task, task.initial())
        return task

    return found


def late(task):
    """The first parameters, with the script's own count at 200."""
    return np.append(task.initial()[:-1], np.float32(200))


THERE_AND_BACK = (
    "scheduler = LambdaLR(optimizer, lambda k: min(k, 19 - k)); group = optimizer.param_groups[0]"
)
TEACHER = "teacher = copy.deepcopy(model[0]).requires_grad_(False)"
TWO_OPTIMIZERS = "optimizer, other = (torch.optim.SGD(part.parameters(), 0.1) for part in model)"
UPPER = "optimizer = torch.optim.AdamW(model[1].parameters(), 0.01)"
COUNTER = "counter = nn.Module(); counter.register_buffer('calls', torch.zeros(()))"


@pytest.mark.parametrize(
    ("batch", "build", "name"),
    [
        ("optimizer.param_groups[0]['lr'] = float(model.step) / 1e4", "pass", "optimizer's `param_groups`"),
        ("group['weight_decay'] = 0.5", THERE_AND_BACK, "optimizer's `weight_decay`"),
        (
            "out = out * (1 + optimizer.state.get(model[0].bias, {}).get('step', 0))",
            "pass",
            "optimizer's `state`",
        ),
        ("out = out * (1 + len(state))", "state = optimizer.state", "optimizer.state"),
        ("out = out * (1 + optimizer.param_groups[0].get('lr'))", THERE_AND_BACK, "`param_groups`"),
        ("out = out * (1 + group['lr'])", THERE_AND_BACK, "optimizer's `lr`"),
        ("out.register_hook(lambda grad: grad * (1 + group['lr']))", THERE_AND_BACK, "optimizer's `lr`"),
        ("other.step()", TWO_OPTIMIZERS, "steps an optimizer of '1.weight'"),
        ("counter.calls += 1", COUNTER, "counter.calls"),
        ("teacher.weight.lerp_(model[0].weight.detach(), 1e-4)", TEACHER, "teacher.weight"),
    ],
)
def test_a_batch_that_uses_what_peers_do_not_share_is_refused_by_name(founded, batch, build, name):
    with pytest.raises(UserError, match=name):
        founded(batch, build)


@pytest.mark.parametrize(
    ("batch", "build", "name"),
    [
        ("if late: optimizer.param_groups[0]['lr'] = 1e-3", "pass", "optimizer's `param_groups`"),
        ("if late: group['lr'] = 1e-3", THERE_AND_BACK, "optimizer's `lr`"),
        ("if late: out = out * (1 + len(optimizer.state))", "pass", "optimizer's `state`"),
        ("with __import__('contextlib').suppress(Exception): late and optimizer.state", "pass", "`state`"),
        ("if late: teacher.weight.data.add_(1)", TEACHER, "teacher.weight"),
        ("if late: teacher.load_state_dict(model[0].state_dict())", TEACHER, "teacher.weight"),
        ("model[0].requires_grad_(late); out = model(x)", "model[0].requires_grad_(False)", "'0.weight'"),
        ("if late: model[0].requires_grad_(False)", "pass", "'0.weight'"),
    ],
)
def test_a_batch_that_does_so_only_later_gives_no_gradient(founded, batch, build, name):
    task = founded(batch, build)
    with pytest.raises(HiddenState, match=name):
        task.gradient(late(task), SEED, 1)


def test_a_later_batch_that_takes_the_rate_by_its_position_gives_no_gradient(founded):
    build = f"{THERE_AND_BACK}; at = list(group).index('lr')"
    task = founded("if late: out = out * (1 + list(group.values())[at])", build)
    with pytest.raises(HiddenState, match="optimizer's `lr`"):
        task.gradient(late(task), SEED, 1)


@pytest.mark.parametrize("use", ["out = out * group['lr']", "group['lr'] = 1e-3", "optimizer.state[0]"])
def test_a_migrated_script_gives_no_gradient_for_a_late_batch_that_uses_its_optimizer(founder, spec_of, use):
    task = founder.load(replace(spec_of(f"if late: {use}", THERE_AND_BACK), strict=UNSET, dataset=None))
    task.gradient(task.initial(), SEED, 1)
    with pytest.raises(HiddenState, match="optimizer's"):
        task.gradient(late(task), SEED, 1)


def test_a_migrated_script_that_always_looks_at_its_optimizer_keeps_its_gradients(founder, spec_of):
    def gradients(batch):
        task = founder.load(replace(spec_of(batch), strict=UNSET, dataset=None))
        return [task.gradient(point, SEED, 1).tobytes() for point in (task.initial(), late(task))]

    assert gradients("setup.strict or print(optimizer.param_groups[0]['lr'])") == gradients("pass")


def test_an_evaluation_may_not_set_the_rate(founded):
    with pytest.raises(HiddenState, match="optimizer's `param_groups`"):
        founded(build="extras['metrics'] = lambda _: optimizer.param_groups[0].update(lr=1e-3) or {}")


@pytest.mark.parametrize(
    ("batch", "build"),
    [
        ("pass", THERE_AND_BACK),
        ("model[0].requires_grad_(False); model[0](x); model[0].requires_grad_(True)", "pass"),
        ("teacher(x)", "teacher = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))"),
        ("tied(x)", "tied = nn.Linear(4, 4); tied.weight = model[0].weight"),
        ("counter.calls.fill_(7)", COUNTER),
        ("torch.optim.SGD([x.clone().requires_grad_()], 0.1).step()", "pass"),
    ],
)
def test_what_changes_no_gradient_is_accepted(founded, batch, build):
    gradients = [(task := founded(*x)).gradient(late(task), SEED, 1).copy() for x in ((), (batch, build))]
    assert (gradients[0] == gradients[1]).all()


def test_what_the_optimizer_lacks_stays_frozen_whatever_train_does(founded):
    table = founded(build=UPPER, model="model[0] = Thawed(4, 4)").table()
    assert {each.name for each in table if each.role == "trained"} == {"1.weight", "1.bias"}


def test_a_successor_names_the_weight_that_its_stored_run_trained(founder, spec_of, tmp_path):
    stored = founder.load(replace(spec_of(model="model[0] = Frozen(4, 4)"), revised=False))
    (tmp_path / "run.toml").write_text('name = "n"\n[task]\nname = "busy:main"\n')
    charter = RunFile(tmp_path / "run.toml").charter(founder.folder)
    with pytest.raises(UserError, match=r"'0\.weight' is trainable: leave it so, also in the model's train"):
        found(charter, founder.folder, [], Inheritance(None, stored.initial(), (), b"", stored.table()))


def test_what_a_models_train_method_freezes_is_frozen(founded):
    layers = "Frozen(4, 4)", "nn.Linear(4, 4).requires_grad_(False)"
    one, other = (founded(model=f"model[0] = {layer}") for layer in layers)
    assert one.table() == other.table()
    assert (one.gradient(late(one), SEED, 1) == other.gradient(late(other), SEED, 1)).all()


ENCODER = (
    "model.encoder = nn.TransformerEncoder(nn.TransformerEncoderLayer(4, 2, 4, batch_first=True), 1).eval()"
)
POOLED = (
    "x, padding = torch.eye(4)[None], torch.arange(4)[None] > 1; "
    "out = model[1](model.encoder(x, src_key_padding_mask=padding).mean(1))"
)
FROZEN_ENCODER = f"{ENCODER}.requires_grad_(False)"
NESTED = pytest.mark.filterwarnings("ignore:The PyTorch API of nested tensors")


def is_like_pytorch(founder, spec, *, thawed):
    """Compares the head's gradient with that of the script's own loss, in a model that no run has used."""
    task, own = founder.load(spec), founder.load(replace(spec, revised=False))
    own._model.encoder.requires_grad_(thawed)
    own._loss(torch.eye(4)[:2]).backward()
    expected = torch.cat([weight.grad.flatten() for weight in own._model[1].parameters()])
    return np.allclose(task.gradient(task.initial(), SEED, 1)[:5], expected, atol=1e-3)


@NESTED
@pytest.mark.parametrize(
    ("model", "arithmetic"),
    [
        (ENCODER, "exact"),
        (ENCODER, "plain"),
        (FROZEN_ENCODER, "plain"),
    ],
    ids=["lacked-exact", "lacked-plain", "frozen-plain"],
)
def test_an_encoders_padded_positions_are_as_in_pytorch(founder, spec_of, model, arithmetic):
    spec = replace(spec_of(POOLED, UPPER, model), arithmetic=arithmetic)
    assert is_like_pytorch(founder, spec, thawed=model == ENCODER)


@NESTED
def test_only_an_encoders_first_layer_decides_that():
    from swarmgrad.tasks.pytorch.padded_positions import keep_padded_positions

    nn = torch.nn
    layer = nn.TransformerEncoderLayer(4, 2, 4, dropout=0, batch_first=True)
    encoder = nn.TransformerEncoder(layer, 2).eval().requires_grad_(False)
    x, padding = torch.eye(4)[None], torch.arange(4)[None] > 1
    norm = encoder.norm = nn.LayerNorm(4)
    expected = encoder(x, src_key_padding_mask=padding)
    keep_padded_positions(encoder, set(norm.requires_grad_(False).parameters()))
    assert torch.equal(encoder(x, src_key_padding_mask=padding), expected)


def same_training(one, other):
    for task in one, other:
        task.metrics(task.initial())
    gradients = [task.gradient(task.initial(), SEED, 1) for task in (one, other)]
    return gradients[0].any() and np.array_equal(*gradients)


def test_a_train_method_need_not_return_the_model(founded):
    task = founded(model="model.__class__ = Halved")
    assert task.tensors(task.initial()).keys() == {"step", "0.weight", "0.bias", "1.weight", "1.bias"}


@pytest.mark.parametrize(
    ("part", "plain"),
    [
        (
            "model[0] = Halved(model[0].requires_grad_(False)); model[0].eval()",
            "model[0].requires_grad_(False)",
        ),
        ("model[0] = Halved(model[0]); model[0].eval(); model[0][0].train()", "pass"),
        ("model[0].__class__ = Follows; model[0].eval()", "model[0].requires_grad_(False)"),
    ],
)
def test_a_part_that_is_kept_in_evaluation_mode_is_told_so(founded, part, plain):
    assert same_training(founded(model=part), founded(model=plain))


def test_in_a_stored_run_only_its_flag_is_set(founder, spec_of):
    spec = spec_of(model="model[0] = Halved(model[0].requires_grad_(False)); model[0].eval()")
    assert not same_training(founder.load(spec), founder.load(replace(spec, revised=False)))


def test_a_train_method_may_be_set_on_the_model_itself(founded):
    patch = "model.train = lambda on=True: nn.Module.train(model, on)[0].requires_grad_(False)"
    assert same_training(founded(model=patch), founded(model="model[0].requires_grad_(False)"))


def test_train_may_thaw_what_eval_froze(founded):
    assert same_training(founded(model="model[0].__class__ = Follows"), founded())


def test_train_may_not_thaw_a_weight_that_was_built_frozen(founded):
    with pytest.raises(HiddenState, match=r"`requires_grad` of '0\.weight'.*make it trainable throughout"):
        founded(model="model[0] = Thawed(4, 4).requires_grad_(False)")


def test_an_evaluation_may_not_freeze_what_train_leaves_frozen(founded):
    freezing = "extras['metrics'] = lambda _: model[1].requires_grad_(False) and {}"
    with pytest.raises(HiddenState, match=r"`requires_grad` of '1\.weight'"):
        founded(build=freezing, model="model[0].__class__ = Follows")


def test_a_backward_pass_before_the_training_reaches_no_gradient(founder, spec_of):
    build = "model(torch.ones(4)).sum().backward()"
    table = founder.load(spec := spec_of(build=build)).table()
    volunteer = founder.load(replace(spec, tensors=table))
    first, second = (volunteer.gradient(volunteer.initial(), SEED, 1).copy() for _ in range(2))
    assert np.array_equal(first, second)


def test_an_optimizer_may_not_step_a_weight_twice(spec_of):
    with pytest.raises(UserError, match=r"lists '0\.bias' twice"):
        spec_of(build="optimizer.param_groups[0]['params'].append(model[0].bias)")


def test_a_layer_that_merges_its_adapter_for_evaluation_is_refused(founded):
    with pytest.raises(HiddenState, match=r"train\(\) writes to '0.weight'"):
        founded(model="model[0] = Lora()")


def test_a_trace_that_a_batch_reads_and_then_clears_reaches_no_gradient(founder, spec_of, tmp_path):
    build = "model.stale = False; extras['metrics'] = lambda _: setattr(model, 'stale', True) or {}"
    spec = spec_of("out = out * (1 + (late and model.stale)); model.stale = False", build)
    task = founder.load(replace(spec, tensors=founder.load(spec).table()), files=tmp_path / "files")
    expected = task.gradient(late(task), SEED, 1).copy()
    for point in task.initial(), late(task):
        task.metrics(point)
        found = task.gradient(point, SEED, 1)
    assert (found == expected).all()


def test_trial_batches_may_recompute_their_dropout(founder, spec_of):
    model = (
        "model[0] = nn.Sequential(model[0], nn.Dropout(0.5), nn.LayerNorm(4)); model.spare = nn.Linear(1, 1)"
    )
    plain = spec_of(model=model)
    table = founder.load(plain).table()
    spec = spec_of("out = model[1](checkpoint(model[0], x, use_reentrant=False))", model=model)
    assert spec.script_optimizer == plain.script_optimizer and spec.script_optimizer.groups
    assert founder.load(spec).table() == table


@pytest.mark.parametrize(
    ("given", "plain"),
    [
        ("extras.update(clip_norm=None, average_decay=None, epochs=10.0)", "pass"),
        ("extras.update(clip_norm=numpy.float32(2), epochs=numpy.int64(10))", "extras['clip_norm'] = 2"),
        (
            "half = numpy.float64(0.5); "
            "optimizer.param_groups[0].update(weight_decay=half, eps=half, betas=(half,) * 2)",
            "optimizer.param_groups[0].update(weight_decay=0.5, eps=0.5, betas=(0.5, 0.5))",
        ),
    ],
)
def test_numbers_of_other_types_mean_the_same(spec_of, given, plain):
    one, other = (json.encode(spec_of(build=build).script_optimizer) for build in (given, plain))
    assert one == other


@pytest.mark.parametrize(
    "given", ["epochs=2.5", "epochs=0", "clip_norm='auto'", "average_decay=-1", "accumulate=0"]
)
def test_an_argument_that_is_no_such_number_is_refused_by_name(spec_of, given):
    with pytest.raises(UserError, match=f"`{given.partition('=')[0]}` is"):
        spec_of(build=f"extras.update({given})")
