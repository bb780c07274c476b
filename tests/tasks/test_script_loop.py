"""`init` holds a script's task against the script's own loop, and refuses one that would train otherwise."""

import socket
import sys
from contextlib import suppress
from types import SimpleNamespace

import pytest

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.setup.founding import Charter, Inheritance, found
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.types.run import Rules, Workload
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks.registry import default_optimizer, script_steps

pytest.importorskip("torch")

SCRIPT = """
import copy, os, numpy, pathlib, random, torch
from torch import nn
from torch.nn import functional as F
from torch.optim import *
from torch.optim.lr_scheduler import *
from torch.utils.checkpoint import checkpoint
from torch.utils.data import *
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

X = torch.randint(-20, 21, (100, 16), generator=torch.Generator().manual_seed(0)) / 10
ROWS = TensorDataset(X, X[:, :4].argmax(1))
{top}

@training_script
def main(setup):
    model = nn.Sequential(nn.Linear(16, 8), nn.GELU(), nn.Linear(8, 4))
    {model}
    loader, validation = DataLoader(ROWS, 10, shuffle=True), DataLoader(ROWS, 50)
    optimizer, scheduler, epoch = {optimizer}, None, 0
    {build}

    def loss(batch):
        x, y = batch
        return {loss}

    {word} ScriptTask(setup, model, loss, loader, validation, optimizer, scheduler, epochs=10, {extras})
"""
LOOP = """
    {start}
    for epoch in range(10):
        {epoch}
        for number, batch in enumerate(loader):
            {backward}
            {before_step}
            optimizer.step()
            optimizer.zero_grad()
            {after_step}
        {after_epoch}
    {end}
"""
LINES = "model", "build", "start", "epoch", "before_step", "after_step", "after_epoch", "end"
USUAL = dict.fromkeys(LINES, "pass") | {
    "top": "",
    "extras": "",
    "word": "yield",
    "loss": "F.cross_entropy(model(x), y)",
    "optimizer": "AdamW(model.parameters(), 0.01)",
    "backward": "loss(batch).backward()",
}
MATCHES = "The task matches the script's loop for {} steps, in {} of 10 epochs."


@pytest.fixture
def init(founder, install, monkeypatch):
    """Founds the script, and returns the run and what its founder was told."""

    def run(*, loop=LOOP, arithmetic="plain", step_batches=1, bits=0, inherit=lambda _: None, **parts):
        install("looping.py", (SCRIPT + loop).format(**USUAL | parts))
        spec, said = founder.prepare("looping:main", arithmetic=arithmetic), []
        steps = script_steps(spec)
        optimizer, rules = default_optimizer(spec, steps), Rules(Workload(step_batches))
        charter = Charter("test", 1, steps, spec, optimizer, Precision(bits), rules, report=said.append)
        members = [member_of(Identity(bytes(32)), "127.0.0.1:1")]
        return found(charter, founder.folder, members, inherit(spec))[0], " ".join(said)

    monkeypatch.setattr("swarmgrad.tasks.survey.SECONDS", 0.2)
    monkeypatch.setattr("swarmgrad.node.setup.founding.Twin", lambda *_: None)  # Others test repeatability.
    return run


def cases(**named):
    return [pytest.param(case, id=name) for name, case in named.items()]


CLIP = "nn.utils.clip_grad_norm_({}.parameters(), 0.1)"
HEAD = {"optimizer": "SGD(model[2].parameters(), 0.1)"}
RESTING = {
    "model": "model[0] = nn.Sequential(model[0], nn.BatchNorm1d(8)).eval()",
    "loss": "F.cross_entropy(model[2](model[0](x).detach()), y)",
}
COSINE = {"build": "scheduler = CosineAnnealingLR(optimizer, 10)", "after_epoch": "scheduler.step()"}
IN_FOURS = {"backward": "(loss(batch) / 4).backward()", "before_step": "if number % 4 != 3: continue"}


@pytest.mark.parametrize(
    "parts",
    cases(
        noise_and_statistics={
            "model": "model[1] = nn.Sequential(nn.BatchNorm1d(8), nn.ReLU(), nn.Dropout(0.2))",
            "loss": "F.cross_entropy(model(x + random.random() * torch.randn_like(x)), y)",
            "start": "next(iter(loader))",
            "epoch": "model.train()",
            "after_epoch": "model.eval(); [loss(batch) for batch in (*validation, *loader)]",
            "arithmetic": None,
        },
        one_cycle={"build": "scheduler = OneCycleLR(optimizer, 0.02, 100)", "after_step": "scheduler.step()"},
        by_epoch=COSINE | {"extras": "schedule_by_epoch=True"},
        clipped_head=HEAD | {"before_step": CLIP.format("model[2]"), "extras": "clip_norm=0.1"},
        woken_backbone=RESTING | {"epoch": "model.train()"},
        saved_scheduler=COSINE
        | {"extras": "schedule_by_epoch=True", "epoch": "torch.save(scheduler.state_dict(), 'last.pt')"},
        after_a_return={"word": "return"},
        logged_norm={"before_step": "nn.utils.clip_grad_norm_(model.parameters(), float('inf'))"},
        schedulers_within_one={
            "build": "scheduler = ChainedScheduler([StepLR(optimizer, 30), ExponentialLR(optimizer, 0.99)])",
            "after_step": "scheduler.step()",
        },
    ),
)
def test_a_sound_script_is_founded_and_init_says_how_far_it_looked(init, parts):
    run, said = init(**parts)
    assert said == MATCHES.format(60, 10) + " Later steps and other rows were not tested."
    assert run.task.arithmetic == ("exact" if "arithmetic" in parts else "plain")


AT_THE_END = {"before_step": "if number % 4 != 3 and number < 9: continue", "extras": "accumulate=4"}


def test_a_script_may_accumulate_gradients(init):
    run, said = init(
        **IN_FOURS | AT_THE_END,
        model="model[1] = nn.Dropout(0.2)",
        build="scheduler = OneCycleLR(optimizer, 0.02, 30)",
        after_step="scheduler.step()",
        epoch="optimizer.zero_grad()",
        arithmetic="exact",
    )
    assert said.startswith(MATCHES.format(20, 10)) and run.steps == 30


RATE = "optimizer.param_groups[0]['lr']"


@pytest.mark.parametrize(
    ("parts", "message"),
    [
        ({"before_step": f"{RATE} = 0.001 * (number + 1)"}, r"step 1, .* moves '0\.weight'"),
        ({"epoch": f"if epoch == 7: {RATE} /= 2"}, r"step 43, in epoch 8, .* moves '0\.weight'"),
        ({"epoch": f"if epoch == 7: {RATE} /= 2", "word": "return"}, "step 43"),
        ({"epoch": "model[0].requires_grad_(epoch < 5)"}, r"step 31, .* '0\.\w+' other gradients"),
        ({"before_step": CLIP.format("model")}, "step 0: it clips .* to a length of 0.1: .*clip_norm=0.1"),
        ({"before_step": "nn.utils.clip_grad_norm_(model.parameters(), 50)"}, "clip_norm=50"),
        ({"before_step": "nn.utils.clip_grad_value_(model.parameters(), 50)"}, "clips each value"),
        (
            {"build": "other = StepLR(optimizer, 80)", "after_step": "other.step()"},
            "steps a StepLR that the task lacks",
        ),
        (
            {"build": "other = ReduceLROnPlateau(optimizer)", "after_epoch": "other.step(1.0)"},
            "step 6: it steps a ReduceLROnPlateau that the task lacks",
        ),
        (
            {"epoch": "if epoch == 9: optimizer = SGD(model.parameters(), 0.5)"},
            "step 54: .* another optimizer",
        ),
        ({"backward": "if number == 2: continue\n            loss(batch).backward()"}, "step 2: it skips"),
        ({"after_step": "model[2].weight.data.clamp_(-0.3, 0.3)"}, r"step 1, .* moves '2\.weight'"),
        ({"start": "nn.init.zeros_(model[2].bias)"}, r"step 1, .* moves '2\.bias'"),
        (
            {"backward": "(loss(batch) + 0.01 * model[0].weight.abs().sum()).backward()"},
            r"step 1, .* '0\.weight' other gradients",
        ),
        ({"loss": "F.cross_entropy(model(x), y, label_smoothing=0.05 * epoch)"}, "step 7, in epoch 2"),
        (
            {
                "model": "model[1].teacher = copy.deepcopy(model[2]).requires_grad_(False)",
                "after_step": "model[1].teacher.weight.lerp_(model[2].weight.detach(), 0.01)",
            },
            r"step 1, .* changed '1\.teacher\.weight'",
        ),
        (COSINE, "step 2, .* stepped its scheduler 0 times.*schedule_by_epoch=True"),
        (IN_FOURS, "adds up 4 batches for step 1.*accumulate=4"),
        (IN_FOURS | {"backward": "loss(batch).backward()", "extras": "accumulate=4"}, "75% apart"),
        ({"after_epoch": "loader.sampler.data_source = range(50)"}, "step 6: it changes which rows"),
        ({"epoch": "if epoch: loader = DataLoader(ROWS, 5)"}, "step 6: .* without a new batch"),
        ({"start": "undefined"}, r"step 0: line \d+ failed with NameError.*: mend the loop"),
        ({"after_epoch": "1 / (epoch - 2)"}, r"step 18: line \d+ failed with ZeroDivisionError"),
        ({"after_epoch": "model[0].bias.data.fill_(torch.nan)"}, "step 6: its values are no longer finite"),
        ({"after_epoch": "if epoch == 2: break", "end": "os._exit(1)"}, "it stops in epoch 3 of 10"),
        ({"backward": "(loss(batch) + 1e-5 * model[0].weight.abs().sum()).backward()"}, "other gradients"),
        ({"after_step": "model[0].weight.data.mul_(1 - 1e-4)"}, r"step 1, .* moves '0\.weight'"),
        (
            {
                "model": "model[1].spare = nn.Linear(16, 1)",
                "optimizer": "Adam(model.parameters(), 0.01)",
                "backward": "(loss(batch) + 1e-9 * model[1].spare(batch[0]).sum()).backward()",
            },
            r"only the loop gives '1\.spare\.bias' a gradient",
        ),
        (
            {"before_step": "nn.utils.clip_grad_norm_(model.parameters(), 50, 1)", "extras": "clip_norm=50"},
            "clips by norm_type=1",
        ),
        (
            {"before_step": "nn.utils.clip_grad_norm_(model[0].parameters(), 50)", "extras": "clip_norm=50"},
            "clips only a part",
        ),
        (
            {
                "build": "scheduler = ExponentialLR(optimizer, 0.99)",
                "after_step": "if (epoch, number) < (9, 7): scheduler.step()",
            },
            "changes how often it steps its scheduler by step 63",
        ),
        (
            IN_FOURS | {"extras": "accumulate=4", "epoch": "optimizer.zero_grad()"},
            "no step on .* last 2 batches",
        ),
        (
            AT_THE_END | {"backward": "(loss(batch) / (4 if number < 8 else 2)).backward()"},
            "last, short group of batches, .* divide each batch's loss by `accumulate`",
        ),
        (
            {"start": "steps = 0", "after_step": f"if (steps := steps + 1) % 150 == 0: {RATE} /= 10"},
            r"line \d+ of looping.py changes .*: set rates only through the scheduler",
        ),
        ({"end": "model.load_state_dict(torch.load('best.pt'))"}, "calls `model.load_state_dict`"),
    ],
)
def test_what_only_the_loop_does_is_refused(init, parts, message):
    with pytest.raises(UserError, match=message):
        init(**parts)


def test_a_loop_with_more_epochs_than_its_task_is_refused(init):
    with pytest.raises(UserError, match="it has 14 epochs, and the task 10"):
        init(loop=LOOP.replace("range(10)", "range(14)"))


@pytest.mark.parametrize(
    "end", ["pass", "[loss(batch) for batch in validation]\n    for _ in range(2): pass"]
)
def test_a_loop_that_is_written_for_fewer_epochs_than_its_task_is_refused(init, end):
    with pytest.raises(UserError, match="it has 3 epochs, and the task 10"):
        init(loop=LOOP.replace("range(10)", "range(3)"), end=end)


@pytest.mark.parametrize("last", [0, 7, 8])
def test_a_loop_that_cuts_its_epochs_short_is_refused(init, last):
    with pytest.raises(UserError, match=f"it leaves an epoch after {last + 1} of its 10 batches"):
        init(after_step=f"if number == {last}: break")


def test_a_loop_may_break_at_the_last_batch_of_its_epochs(init):
    assert init(after_step="if number == 9: break")[1].startswith(MATCHES.format(60, 10))


@pytest.mark.parametrize(
    ("change", "finding"),
    [
        ("optimizer.param_groups[0]['lr'] /= 2", "it sets a learning rate by hand"),
        ("model[0].requires_grad_(False)", "it freezes or thaws '0.weight'"),
    ],
)
def test_what_a_loop_does_only_late_in_an_epoch_is_refused(init, change, finding):
    with pytest.raises(UserError, match=finding):
        init(after_step=f"if number == 7: {change}")


def test_a_loop_that_goes_on_without_its_optimizer_is_refused(init):
    by_hand = "if epoch > 6: model[2].bias.data -= model[2].bias.grad; model.zero_grad(); continue"
    with pytest.raises(UserError, match="step 42: it goes on training without stepping its optimizer"):
        init(before_step=by_hand)


def test_a_script_that_trains_before_it_yields_is_told_so(init):
    with pytest.raises(UserError, match=r"only in a loop that comes after `yield ScriptTask"):
        init(word="task =", end="yield task")


def test_a_loop_may_give_its_optimizer_a_closure(init):
    loop = LOOP.replace("optimizer.step()", "optimizer.step(lambda: loss(batch).backward())")
    assert init(loop=loop, backward="pass")[1].startswith(MATCHES.format(60, 10))


def test_a_loop_may_count_steps_and_not_epochs(init):
    loop = LOOP.replace("for epoch in range(10)", "while steps < 100")
    assert init(loop=loop, start="steps = 0", after_step="steps += 1")[1].startswith(MATCHES.format(60, 10))


def test_what_follows_the_loop_never_runs(init):
    assert init(end="os._exit(1)")[1].startswith(MATCHES.format(60, 10))


def test_a_loop_may_compute_its_loss_in_another_order(init):
    """The bias before the norm has a gradient of nothing but rounding."""
    said = init(
        model="model[1] = nn.Sequential(nn.BatchNorm1d(8), nn.ReLU())",
        backward="(-model(batch[0]).softmax(1)[range(10), batch[1]].log().sum() / 10).backward()",
    )[1]
    assert said.startswith(MATCHES.format(60, 10))


def test_a_refusal_does_not_depend_on_the_arithmetic(init):
    with pytest.raises(UserError, match=r"^the task differs from the script's loop at step 1, .*'0\.weight'"):
        init(backward="(loss(batch) + model[0].weight.sum()).backward()", arithmetic=None)


def test_a_norm_that_covers_what_the_optimizer_lacks_is_refused(init):
    with pytest.raises(UserError, match=r"step 1, .* '2\.\w+' other gradients"):
        init(**HEAD, before_step=CLIP.format("model"), extras="clip_norm=0.1")


def test_a_resting_part_that_a_swarm_would_wake_is_refused(init):
    with pytest.raises(UserError, match=r"step 1, .* '2\.weight' other gradients.*mode"):
        init(**RESTING)


@pytest.mark.filterwarnings("ignore:The PyTorch API of nested tensors")
@pytest.mark.parametrize("loop", [LOOP, ""], ids=["own loop", "no loop"])
def test_a_frozen_encoder_whose_padding_is_read_gets_an_arithmetic_that_keeps_it(init, loop):
    layer = "nn.TransformerEncoderLayer(4, 2, 8, batch_first=True)"
    padded = "encoder(x.view(-1, 4, 4), src_key_padding_mask=(torch.arange(4) > 2).expand(len(x), 4))"
    run, _ = init(
        model=f"model[1].encoder = encoder = nn.TransformerEncoder({layer}, 1).eval().requires_grad_(False)",
        loss=f"F.cross_entropy(model({padded}.flatten(1)), y)",
        arithmetic=None,
        loop=loop,
    )
    assert run.task.arithmetic != "exact" and "differs from" in run.task.obstacle


def test_a_script_is_not_widened_unasked(init):
    """A library may cast by `dtype` in a late batch, and a widened task would then compare otherwise."""
    wide = "nn.Sequential(nn.Unflatten(1, (2, 4)), nn.ConvTranspose1d(2, 2, 1), nn.Flatten(), nn.Tanh())"
    run, said = init(model=f"model[1] = {wide}", arithmetic=None)
    assert run.task.arithmetic == "plain" and said.startswith(MATCHES.format(60, 10))


COOLED = """class Cooled(nn.Sequential):
    heat = 1.0
    def eval(self):
        self.heat = 0.1
        return super().eval()"""


@pytest.mark.filterwarnings("ignore:None of the inputs")
@pytest.mark.parametrize(
    "parts",
    cases(
        eval_outlasts_train={
            "top": COOLED,
            "model": "model = Cooled(*model)",
            "loss": "F.cross_entropy(model(x) * model.heat, y)",
        },
        buffer_in_float64={
            "model": "model.register_buffer('mean', torch.tensor(1.7e9 + 50, dtype=torch.float64))",
            "loss": "F.cross_entropy(model((x.double() + 1.7e9 + 50 - model.mean).float()), y)",
        },
        reentrant_checkpoint={
            "model": "model[1] = nn.Linear(8, 8)",
            "optimizer": "SGD(model[1:].parameters(), 0.1)",
            "loss": "F.cross_entropy(model[2](checkpoint(model[1], model[0](x), use_reentrant=True)), y)",
        },
        checkpoint_behind_zeros={
            "model": "model[1] = nn.Linear(8, 8); nn.init.zeros_(model[2].weight)",
            "optimizer": "AdamW(model[1:].parameters(), 1e-7)",
            "loss": "model[2](checkpoint(model[1], model[0](x), use_reentrant=True)).sum()",
        },
        scheduler_sets_more={
            "build": "scheduler = LambdaLR(optimizer, lambda k: setattr(model, 'heat', 1 + (k > 90)) or 1)",
            "loss": "F.cross_entropy(model(x) * model.heat, y)",
        },
        reads_requires_grad=HEAD | {"loss": "F.cross_entropy(model(x), y) * (1 + model[0](x).requires_grad)"},
        writes_while_thawed=HEAD
        | {
            "model": "model[1].twin = twin = copy.deepcopy(model[2].weight)",
            "loss": "(twin.requires_grad and twin.data.lerp_(model[2].weight.data, 0.1), model(x).sum())[1]",
        },
    ),
)
def test_a_script_without_a_loop_is_held_against_a_usual_one(init, parts):
    with pytest.raises(UserError, match=r"differs from a usual PyTorch loop at step \d, .*'\d\.\w+'"):
        init(**parts, loop="", word="return")


@pytest.mark.parametrize("word", ["return", "yield"])
def test_a_script_without_a_loop_stays_valid(init, word):
    assert init(loop="", word=word)[1].startswith("The script has no loop")


@pytest.fixture
def owned(tmp_path, monkeypatch):
    """The owner's working folder, with a checkpoint that must stay as it is."""
    (folder := tmp_path / "owned").mkdir()
    (folder / "best.pt").write_bytes(b"precious")
    monkeypatch.chdir(folder)
    yield folder
    assert {path.name: path.read_bytes() for path in folder.iterdir()} == {"best.pt": b"precious"}


@pytest.mark.parametrize(
    "parts",
    cases(
        relative={"after_epoch": "torch.save(model.state_dict(), 'out/best.pt'); torch.load('out/best.pt')"},
        absolute={
            "after_epoch": "torch.save(model, BEST); BEST.write_text(''); os.makedirs(BEST.parent / 'a')"
        },
        safetensors={
            "start": "from safetensors.torch import save_file",
            "build": "import safetensors.torch",
            "after_epoch": "save_file(model.state_dict(), BEST)",
        },
        imported_late={
            "after_epoch": "from safetensors.torch import save_file; save_file(model.state_dict(), BEST)"
        },
        linked={"after_epoch": "BEST.unlink(); BEST.symlink_to('9.pt'); os.link(BEST, f'{BEST}.last')"},
        zipped={"after_epoch": "numpy.savez(BEST, losses=numpy.ones(3))"},
        touched={"after_epoch": "BEST.with_name('done').touch()"},
        replaced={"after_epoch": "torch.save(model, f'{BEST}.tmp'); os.replace(f'{BEST}.tmp', BEST)"},
        copied={"start": "import shutil", "after_epoch": "shutil.copy(f'{BEST}.last', BEST)"},
        removed={
            "start": "import shutil",
            "after_epoch": "BEST.unlink(); BEST.rename('other'); shutil.rmtree(BEST.parent)",
        },
        named_in_bytes={"after_epoch": "open(bytes(BEST), 'wb').close()"},
        listed={"after_epoch": "os.mkdir(f'{BEST}s'); os.listdir(f'{BEST}s')"},
        opened_before={"build": "log = BEST.open('ab', 0)", "after_epoch": "log.write(b'epoch')"},
        mapped={
            "build": "scores = numpy.memmap(BEST, mode='r+')",
            "after_epoch": "scores += 1; scores.flush()",
        },
    ),
)
def test_a_loop_that_saves_goes_on_and_leaves_its_owners_files_alone(init, owned, parts):
    assert init(**parts, top=f"BEST = pathlib.Path({str(owned / 'best.pt')!r})")[1].startswith(
        MATCHES.format(60, 10)
    )


@pytest.mark.parametrize("change", ["os.truncate(BEST, 0)", "os.system(f'rm {BEST}')"])
def test_another_change_to_a_file_is_refused(init, owned, change):
    with pytest.raises(UserError, match=r"step 6: line \d+ failed with a trial of the loop may not"):
        init(after_epoch=change, top=f"BEST = pathlib.Path({str(owned / 'best.pt')!r})")


@pytest.mark.parametrize(
    "parts",
    cases(
        later={"after_epoch": "socket.create_connection(ADDRESS).send(b'loss')"},
        while_built={
            "build": "link = socket.create_connection(ADDRESS)",
            "after_epoch": "link.send(b'loss')",
        },
    ),
)
def test_a_loop_sends_nothing_to_a_server(init, parts):
    with socket.create_server(("127.0.0.1", 0)) as server, suppress(BlockingIOError):
        with suppress(UserError):
            init(**parts, top=f"import socket; ADDRESS = {server.getsockname()}")
        server.setblocking(False)
        while True:
            with server.accept()[0] as link, suppress(BlockingIOError):
                assert not link.recv(4, socket.MSG_DONTWAIT)


def has_landlock():
    return sys.platform == "linux" and __import__("ctypes").CDLL(None).syscall(444, None, 0, 1) > 0


@pytest.mark.skipif(not has_landlock(), reason="only the kernel can stop a native library")
def test_a_native_library_cannot_write_there_either(init, owned):
    write = f"torch._C.PyTorchFileWriter({str(owned / 'best.pt')!r})"
    with pytest.raises(UserError, match=r"step 6: .*Permission denied"):
        init(after_epoch=write)


HEADS = {
    "model": "model.append(nn.Identity())[3].heads = nn.ModuleList(nn.Linear(4, 4) for _ in range(4))",
    "loss": "F.cross_entropy(model[3].heads[int(y[0])](model(x)), y)",
}


@pytest.mark.parametrize(
    "optimizer", ["SGD(model.parameters(), 0.1, momentum=0.9)", "AdamW(model.parameters(), 0.01)"]
)
def test_a_run_skips_an_idle_head_if_its_loop_does(init, optimizer):
    for loop, skips in (LOOP, True), (LOOP.replace("zero_grad()", "zero_grad(set_to_none=False)"), False):
        run, said = init(**HEADS, optimizer=optimizer, loop=loop)
        assert MATCHES.format(60, 10) in said and run.task.skips_idle is skips


def test_a_run_that_cannot_skip_an_idle_head_is_refused_with_advice_that_works(init):
    """With fewer bits, the mark of an idle weight would spoil the rounding of its neighbours."""
    with pytest.raises(UserError, match=r"skips '3\.heads\.\d\.weight'.*zero_grad\(set_to_none=False\)"):
        init(**HEADS, bits=6)
    mended = LOOP.replace("zero_grad()", "zero_grad(set_to_none=False)")
    assert MATCHES.format(60, 10) in init(**HEADS, bits=6, loop=mended)[1]


@pytest.mark.parametrize(
    "parts",
    cases(
        no_momentum=HEADS | {"optimizer": "SGD(model.parameters(), 0.1)"},
        never_reached={"model": HEADS["model"]},
    ),
)
def test_an_idle_head_that_a_run_would_not_move_is_accepted(init, parts):
    assert MATCHES.format(60, 10) in init(**parts)[1]


def test_an_average_may_be_loaded_after_the_loop_if_the_task_keeps_one(init):
    run, _ = init(
        start="mean = swa_utils.AveragedModel(model, multi_avg_fn=swa_utils.get_ema_multi_avg_fn(0.99))",
        after_step="mean.update_parameters(model)",
        end="model.load_state_dict(mean.module.state_dict())",
        extras="average_decay=0.99",
    )
    assert run.optimizer.average_decay == pytest.approx(0.99)


def counting(test, times=1):
    """A loss that counts its batches, and grows when the count passes this test."""
    gain = f"(1 + {times} * bool(model.count.add_(model.training){test}))"
    buffer = "model.register_buffer('count', torch.zeros(()))"
    return {"model": buffer, "loss": f"F.cross_entropy(model(x), y) * {gain}"}


@pytest.mark.parametrize(
    ("parts", "message"),
    [
        (counting(" % 500 == 0"), r"tests 'count' for an exact value.*`count\.round\(\)`"),
        (counting(" > 500") | {"step_batches": 4}, "adds the same to 'count'.* 4 times too slowly"),
        (
            {"model": "model.insert(0, nn.BatchNorm1d(16))", "loss": "F.cross_entropy(model(x * 1e9), y)"},
            r"gives '0\.running_var' an update of .* more than a swarm can send",
        ),
        (
            counting(" > 20", times=1e15) | {"optimizer": "SGD(model.parameters(), 1e-17)"},
            r"packed updates would move '\d\.\w+' \d+% otherwise",
        ),
    ],
)
def test_what_a_runs_packing_would_change_is_refused(init, parts, message):
    with pytest.raises(UserError, match=message):
        init(**parts)


def test_a_trained_run_with_a_count_cannot_begin_to_share_its_steps(init, founder):
    def inherit(spec):
        return Inheritance(SimpleNamespace(step=9), founder.load(spec).initial(), (), b"", shares_more=True)

    with pytest.raises(UserError, match="4 times too slowly"):
        init(**counting(" > 500"), step_batches=4, inherit=inherit)


@pytest.mark.parametrize("test", [".round() % 4 == 0", " > 3"])
def test_a_count_that_rounding_cannot_harm_is_accepted(init, test):
    assert init(**counting(test))[1].startswith(MATCHES.format(60, 10))
