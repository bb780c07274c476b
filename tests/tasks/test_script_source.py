"""Whatever a script writes after its `yield` to what its task reads or exports is refused, however late."""

import importlib
import re
import textwrap

import pytest

pytest.importorskip("torch")

SCRIPT = """
import argparse, copy, math, sys, torch
from torch import nn
from torch.nn.utils import prune
from torch.utils.data import DataLoader

HEAT, RESUME = 1.0, False

class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.body, self.drop, self.head = nn.Linear(2, 2), nn.Dropout(), nn.Linear(2, 1)
        self.gain, self.history = 1.0, []
    def forward(self, x):
        return self.head(self.drop(self.body(x))) * self.gain / HEAT
    def freeze(self):
        self.body.requires_grad_(False)

class Rows(torch.utils.data.Dataset):
    noise = 0.0
    def __len__(self):
        return 4
    def __getitem__(self, row):
        return torch.ones(2) + self.noise

class Stopper:
    def __init__(self, model):
        self.model, self.done = model, False
    def __call__(self, figure):
        self.done = figure > 1
    def restore(self):
        self.model.load_state_dict(torch.load("best.pt"))

def set_rate(opt, rate):
    for group in opt.param_groups:
        group["lr"] = rate

def cool():
    global HEAT
    HEAT /= 2

@torch.no_grad()
def follow(target, source):
    for own, other in zip(target.parameters(), source.parameters()):
        own.mul_(0.9).add_(other, alpha=0.1)

def fit(loader, loss, opt):
    for batch in loader:
        loss(batch).backward()
        opt.step()

def main():
    model, teacher, data, weight, seen = Net(), nn.Linear(2, 1), Rows(), 1.0, 0
    args, config = argparse.Namespace(dry_run=False, margin=1, start=0), dict(scale=1, best=9)
    loader, optimizer = DataLoader(data), torch.optim.SGD(model.parameters(), 0.1)
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 9)
    def loss(x):
        return (model(x) - teacher(x) + args.margin).mean() * weight * config["scale"]
    yield dict(model=model, loss=loss, loader=loader, optimizer=optimizer, scheduler=scheduler)
    step, waited, stopper, spare = 0, 0, Stopper(model), copy.deepcopy(model)
    for epoch in range(9):
        for batch in loader:
            error = loss(batch)
{before}
            error.backward()
            optimizer.step()
            step += 1
            if step == 5000:
{late}
{within}
{after}
"""


@pytest.fixture
def objection(install):
    from swarmgrad.tasks.founding.loop_source import objection_to

    def read(average_decay=0, **parts):
        depths = {"before": 12, "late": 16, "within": 12, "after": 4}
        lines = {key: textwrap.indent(parts.get(key, "pass"), " " * depth) for key, depth in depths.items()}
        install("reading.py", SCRIPT.format(**lines))
        script = importlib.import_module("reading").main()
        return objection_to(script, next(script) | {"average_decay": average_decay}, {"reading"})

    return read


@pytest.mark.parametrize(
    ("line", "found"),
    [
        ("optimizer.param_groups[0]['lr'] /= 10", "only through the scheduler"),
        ("set_rate(opt=optimizer, rate=0.1)", r"changes `group\['lr'\]`"),
        ("optimizer.add_param_group({})", "add_param_group"),
        ("optimizer.state.clear()", "optimizer.state.clear"),
        ("scheduler.gamma = 0.5", "scheduler.gamma"),
        ("model.freeze()", "found a run for each stage"),
        ("for name, p in model.named_parameters(): p.requires_grad = False", "p.requires_grad"),
        ("[p.data.clamp_(0, 1) for p in model.parameters()]", "p.data.clamp_"),
        ("model.apply(lambda part: nn.init.zeros_(part.weight))", "nn.init.zeros_"),
        ("w = model.head.weight.detach(); w[0] = 0", r"w\[0\]"),
        ("w = model.head.weight; w *= 2", "changes `w`"),
        ("model.state_dict()['head.bias'].zero_()", "zero_"),
        ("prune.l1_unstructured(model.head, 'weight', 0.5)", "prune.l1_unstructured"),
        ("model.drop.p = 0", "model.drop.p"),
        ("setattr(model, 'gain', 2)", "setattr"),
        ("model.gain += 1", "model.gain"),
        ("follow(teacher, model.head)", "own.mul_"),
        ("loader.dataset.noise = 1", "loader.dataset.noise"),
        ("weight = 2", "sets `weight`"),
        ("cool()", "sets `HEAT`"),
        ("args.margin = 2", "args.margin"),
        ("config['scale'] = 2", r"config\['scale'\]"),
        ("stopper.restore()", "load_state_dict"),
        ("optimizer = torch.optim.Adam(model.parameters())", "another optimizer"),
    ],
)
def test_a_write_that_no_tested_step_reaches_is_refused(objection, line, found):
    assert re.search(rf"^line \d+ of reading\.py .*{found}", objection(late=line))


@pytest.mark.parametrize(
    ("parts", "found"),
    [
        (
            {"after": "model.load_state_dict(spare.state_dict())"},
            "exports the weights of its optimizer's last",
        ),
        ({"after": "stopper.restore()"}, "load_state_dict"),
        ({"after": "torch.optim.swa_utils.update_bn(loader, spare)"}, "update_bn"),
        ({"after": "fit(loader, loss, optimizer)"}, "trains a second time"),
        ({"within": "if error < 0.1: break"}, "stop the training early"),
        ({"within": "stopper(error)\nif stopper.done: return"}, "stop the training early"),
        (
            {"within": "if error > 1: waited += 1\nelse: waited = 0\nif waited > 3: break"},
            "stop the training",
        ),
        ({"within": "if step < 5000: scheduler.step()"}, "scheduler only for some values of `step`"),
        (
            {"before": "if step > 5000: error = error + model.head.weight.sum()"},
            "loss that depends on `step`",
        ),
        ({"before": "share = max(0, step - 5000); error = error + share * error"}, "depends on `step`"),
        ({"before": "if step > 5000: model.head.weight.sum().backward()"}, "depends on `step`"),
        ({"before": "if step % 500 == 499: error = error + model.head.weight.sum()"}, "depends on `step`"),
        ({"before": "error = error + waited * model.head.weight.sum()", "late": "waited = 1"}, "on `step`"),
        ({"before": "error = error * share", "within": "share = 1\nif step > 5000: share = 2"}, "on `step`"),
        ({"within": "if error < 0.1: sys.exit()"}, "stop the training early"),
        ({"within": "if error < 0.1: exit(0)"}, "stop the training early"),
    ],
)
def test_a_course_that_a_swarm_would_not_take_is_refused(objection, parts, found):
    assert found in objection(**parts)


@pytest.mark.parametrize(
    "parts",
    [
        {"within": "scheduler.step(); print(optimizer.param_groups[0]['lr'], model.head.weight.norm())"},
        {"within": "model.history.append(error); config['best'] = error; args.start = epoch; seen += 1"},
        {"within": "follow(spare, model); spare.freeze(); spare.load_state_dict(model.state_dict())"},
        {"within": "for p in model.parameters(): p.grad = None"},
        {"within": "model = torch.compile(model.to('cpu')); model.train(); batch.mul_(2)"},
        {"within": "best = {k: v.clone() for k, v in model.state_dict().items()}; best['epoch'] = epoch"},
        {"within": "if step >= 9 * len(loader) or args.dry_run: break"},
        {"within": "if not math.isfinite(error.item()): return"},
        {"within": "for x in loader:\n    if model(x) > 0: break"},
        {"within": "if RESUME and step > 9: stopper.restore()"},
        {"within": "if step < 70 or not RESUME: scheduler.step()"},
        {"within": "if step > 0 and step % 100 == 0: error = error.item()"},
        {"within": "if step % 100 == 0:\n    for batch in loader: error = loss(batch) + step"},
        {"before": "if step % 100 == 0: x = batch[0]\nx = batch\nerror = loss(x)"},
        {"within": "if error > 1e9: sys.exit('it has diverged')"},
        {"within": "if step == 9 * len(loader): sys.exit(0)"},
        {"after": "model.freeze(); model.drop.p = 0; weight = 0; loss(batch).backward()"},
        {"after": "model = Net(); model.load_state_dict(torch.load('last.pt'))"},
        {"after": "model.load_state_dict(spare.state_dict())", "average_decay": 0.9},
    ],
)
def test_what_leaves_the_training_and_the_export_alone_is_accepted(objection, parts):
    assert objection(**parts) == ""


EVALUATING = "if step % 500 == 0:\n    model.eval()\n    error = loss(batch).item()\n"


@pytest.mark.parametrize(
    ("parts", "found"),
    [
        (
            {"late": "model.head.weight.grad.zero_()"},
            r"`model.head.weight.grad.zero_`, depending on `step == 5000`",
        ),
        ({"late": "for p in model.body.parameters(): p.grad = None"}, "changes `p.grad`"),
        ({"late": "g = model.head.weight.grad.data; g *= 2"}, "changes `g`"),
        ({"late": "model.head.weight.grad[0] = 0"}, r"grad\[0\]"),
        ({"late": "model.body.zero_grad()"}, "zero_grad"),
        ({"late": "model.head.bias.register_hook(torch.neg)"}, "register_hook"),
        ({"late": "nn.utils.clip_grad_norm_(model.parameters(), 1)"}, "clip_grad_norm_"),
        ({"within": "model.head.bias.grad.mul_(step < 5000)"}, "depending on `step < 5000`"),
        ({"within": "if step < 5000: continue\nmodel.head.bias.grad.zero_()"}, "depending on `step < 5000`"),
        ({"within": "for p in model.parameters():\n    if p.grad.norm() > 9: p.grad.div_(9)"}, "p.grad.div_"),
        ({"late": "model.drop.eval()"}, r"calls `model.drop.eval\(\)`.*call train\(\) again"),
        ({"late": "model.train(False)"}, "model.train"),
        ({"late": "model.apply(lambda part: part.eval())"}, "part.eval"),
        ({"late": "model.drop.eval()", "within": EVALUATING + "    model.train()"}, "model.drop.eval"),
        ({"within": EVALUATING}, "depending on `step % 500 == 0`"),
        ({"within": EVALUATING + "    model.head.train()"}, "model.eval"),
        ({"before": "model.train(); model.drop.train(step < 5000)"}, "model.drop.train"),
        ({"before": "if step > 5000: model.drop.eval()\nelse: model.drop.train()"}, "model.drop.eval"),
        ({"late": "if error < 0.1: raise StopIteration"}, "stop the training early"),
        ({"within": "if error < 0.1: raise SystemExit"}, "stop the training early"),
        ({"within": "if error < 0.1: raise EarlyStopping('no progress')"}, "stop the training early"),
        (
            {"within": "if error < 0.1: raise Done", "after": "try: pass\nexcept Done: pass"},
            "stop the training",
        ),
    ],
)
def test_a_late_change_of_a_gradient_or_a_mode_and_a_stop_by_an_exception_are_refused(
    objection, parts, found
):
    assert re.search(rf"^line \d+ of reading\.py .*{found}", objection(**parts))


@pytest.mark.parametrize(
    "parts",
    [
        {"within": EVALUATING + "    model.train()"},
        {"within": EVALUATING + "model.train()"},
        {"within": EVALUATING + "    model.train(was_training)"},
        {"within": EVALUATING + "    accelerator.wrap(model).train()"},
        {"within": EVALUATING + "if step % 500 == 0: model.train()"},
        {"within": EVALUATING, "before": "model.train()"},
        {"within": "if step % 500: continue\nmodel.eval()\nmodel.train()"},
        {"late": "model.head.eval(); spare.eval(); teacher.eval()"},
        {"late": "print(model.head.weight.grad.norm(), model.head.weight.grad.clone().abs_())"},
        {"late": "print(nn.utils.clip_grad_norm_(model.parameters(), float('inf')))"},
        {"late": "model.zero_grad(); batch.grad.zero_(); spare.head.weight.grad = None"},
        {"within": "for p in model.parameters():\n    if p.grad is not None and HEAT > 1: p.grad /= 2"},
        {"within": "for p in model.parameters():\n    if p.requires_grad: p.grad.zero_()"},
        {"within": "if not math.isfinite(error): model.head.weight.grad = None"},
        {"within": "if error > 1e9: raise RuntimeError('it has diverged')"},
        {"within": "if error > 1e9: raise Diverged", "after": "try: pass\nexcept Exception: raise"},
        {"within": "if error > 1e9: raise SystemExit(1)"},
        {"after": "if error < 1: model.eval()"},
    ],
)
def test_evaluations_logs_and_reports_of_errors_are_accepted(objection, parts):
    assert objection(**parts) == ""
