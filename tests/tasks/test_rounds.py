"""Rounds of local steps: what they compute, that every machine gets the same bytes, and their audits."""

import argparse

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import UserError
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.local.plan import add_options
from swarmgrad.lab.local.sites import Loopback
from swarmgrad.lab.local.swarm import open_swarm
from swarmgrad.lab.simulator.fakes import FakeIdentity
from swarmgrad.node.setup.founding import found
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.numeric.specs import Group, OptimizerSpec, Precision, TensorSpec
from swarmgrad.protocol.types.run import TaskSpec, decode_run
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks import Machine, Setup, Task
from swarmgrad.tasks.exact.compute import fastest, using
from swarmgrad.tasks.exact.kernels import Kernels
from swarmgrad.tasks.pytorch import device_memory, torch_task
from swarmgrad.tasks.pytorch.script_optimizer import describe
from swarmgrad.tasks.registry import default_optimizer, load_task, prepare_task
from swarmgrad.tasks.rounds.rounds import OUTER, Rounds, default_outer, seed_of_step
from swarmgrad.tasks.torch_task import TorchTask

TINY = {"width": 16, "layers": 1, "context": 16, "batch": 4, "micro_batch": 2}
TINY_TEXT = 'name = "text"\n' + "".join(f"{key} = {value}\n" for key, value in TINY.items())
SGD = OptimizerSpec("sgd", learning_rate=0.1, momentum=0.0, weight_decay=0.0)
ADAM = OptimizerSpec(learning_rate=0.1, weight_decay=0.0)
DEVICES = ["cpu", *["cuda"] * torch.cuda.is_available()]


class Slope(Task):
    """The same gradient everywhere."""

    bit_reproducible = True

    def __init__(self, slope):
        self.slope, self.calls = np.float32(slope), []

    def initial(self):
        return np.zeros(self.slope.size, np.float32)

    def table(self):
        return (TensorSpec("weights", self.slope.shape, "trained"),)

    def gradient(self, parameters, seed, share):
        self.calls.append((parameters.copy(), seed, share))
        return self.slope.ravel()

    def loss(self, parameters):
        return float(parameters @ self.slope.ravel())


def travel(task, effort=8, step=1, start=None):
    start = task.initial() if start is None else start
    start.flags.writeable = False
    return task.contribution(start, bytes(32), effort, step)


def found_run(folder, task, rest=""):
    (folder / "run.toml").write_text(f'name = "n"\nsteps = 10\n[task]\n{task}\n{rest}')
    charter = RunFile(folder / "run.toml").charter(folder / "shards")
    return decode_run(found(charter, folder / "shards", [member_of(FakeIdentity(bytes(32)), "")])[0].encode())


def test_each_step_takes_a_new_batch_from_where_the_last_one_led():
    inner = Slope([3, -4, 0])
    distance = travel(Rounds(inner, 300, SGD))
    points, seeds, shares = zip(*inner.calls, strict=True)
    assert len(set(seeds)) == 300 and set(shares) == {1}
    assert np.allclose(points[2], -0.2 * inner.slope) and np.allclose(distance, 30 * inner.slope, rtol=1e-4)


@pytest.mark.parametrize(
    ("length", "effort", "shares"), [(16, 2, [1] * 4), (4, 1, [0.5]), (3, 4, [0.75] * 2)]
)
def test_a_slow_machine_takes_fewer_steps_and_counts_by_its_tokens(length, effort, shares):
    inner = Slope([1])
    distance = travel(Rounds(inner, length, SGD), effort)
    assert [share for *_, share in inner.calls] == shares
    assert np.allclose(distance, 0.1 * len(shares) * effort / 8)


def test_the_schedule_moves_within_a_round():
    inner = Slope([1])
    task = Rounds(inner, 4, replace(SGD, warmup_steps=1, decay_steps=3, final_rate_share=0.0))
    rates = []
    for step in 1, 2, 3:
        inner.calls.clear()
        end = -travel(task, step=step)
        rates += list(-np.diff([*(point[0] for point, *_ in inner.calls), end[0]]))
    assert np.allclose(rates, 0.1 * np.array([2, 4, 6, 8, 8, 7, 6, 5, 4, 3, 2, 1]) / 8)


@pytest.mark.parametrize(("length", "last"), [(4, 2), (40, 5)])
def test_a_tuned_rounds_rate_rises_and_its_last_step_is_longer(length, last):
    inner = Slope([1])
    end = -travel(Rounds(inner, length, replace(SGD, tuned_rounds=True)))
    rates = -np.diff([*(point[0] for point, *_ in inner.calls), end[0]])
    rising = 0.1 * (0.7 + 0.6 * (np.arange(length) + 0.5) / length)
    assert np.allclose(rates, [*rising[:-1], last * rising[-1]], rtol=1e-4)


def test_a_rare_tokens_row_keeps_pace_with_a_common_ones():
    """A row's gradients grow with the root of its token's uses."""
    inner, muon = Slope(np.outer([100, 10, 2], [1, -1])), replace(ADAM, name="muon")
    inner.row_uses = lambda seeds: {"weights": np.array([9996, 96, 0])}
    tuned, plain = (
        np.abs(travel(Rounds(inner, 8, replace(muon, tuned_rounds=each))))[::2] for each in (True, False)
    )
    assert np.allclose(tuned, tuned[0], rtol=1e-4) and plain[2] < plain[0] / 20


def test_a_language_model_counts_the_tokens_of_a_whole_round(founder):
    task = founder.task("text", **TINY, local_steps=3).inner
    seeds = [seed_of_step(bytes(32), number) for number in range(3)]
    whole, parts = task.row_uses(seeds), [task.row_uses([seed])["head.weight"] for seed in seeds]
    assert whole.keys() == {"embedding.weight", "head.weight"} and whole["head.weight"].sum() == 3 * 4 * 17
    assert (whole["head.weight"] == sum(parts)).all() and whole["head.weight"].argmax() == ord(" ")


def test_groups_and_clipping_apply_to_each_local_step():
    spec = replace(SGD, clip_norm=1.0, groups=(Group(("weights",), learning_rate=0.5),))
    assert np.allclose(travel(Rounds(Slope([3, -4]), 2, spec)), [0.6, -0.8])


def test_a_gradient_of_zero_leads_nowhere():
    assert not travel(Rounds(Slope(np.zeros((3, 4))), 2, ADAM)).any()


def test_a_row_whose_gradients_are_small_begins_with_small_steps():
    inner = Slope(np.outer([1, 1e-2, 1], [1, -1, 1, 1]))
    distance = np.abs(travel(Rounds(inner, 4, ADAM))).reshape(3, 4)
    assert np.allclose(distance[::2], 4 * 0.1, rtol=0.25) and distance[1].max() < 0.01
    # It has its own moments in the end.
    travel(Rounds(inner, 400, ADAM))
    assert np.allclose(np.abs(inner.calls[-1][0] - inner.calls[-2][0]), 0.1, rtol=0.01)


def test_an_abandoned_round_leaves_no_trace(founder):
    task = founder.task("text", **TINY, local_steps=3, arithmetic="exact")
    whole, turns = travel(task), iter([None])
    task.between_steps = lambda: next(turns)
    with pytest.raises(StopIteration):
        travel(task)
    del task.between_steps
    assert travel(task).tobytes() == whole.tobytes()


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("how", ["fastest", "specification", "short of memory", "no room"])
@pytest.mark.parametrize(("tuned", "pinned"), [(False, "f5cc537df2b0e57b"), (True, "ed33aba8c6cc9779")])
def test_two_rounds_give_their_pinned_hash(founder, monkeypatch, tmp_path, device, how, tuned, pinned):
    if how in ("short of memory", "no room"):
        monkeypatch.setattr(device_memory, "free_bytes", lambda _: 1e6 + 25_000 * (how != "no room"))
        monkeypatch.setattr(device_memory, "peak_bytes", lambda _, work: work() or 1e6 / device_memory.SLACK)
        monkeypatch.setattr(torch_task, "is_beside", lambda *_: False)
    # The default text is Python's own reference, which changes with its releases.
    (text := tmp_path / "squares.txt").write_text("".join(f"{n} squared is {n * n}.\n" for n in range(3000)))
    # The hash is that of a released run, whose data keeps the split that it was founded with.
    options, released = TINY | {"local_steps": 3, "arithmetic": "exact"}, TaskSpec("text", {}, ())
    spec = prepare_task("text", options, [text], founder.folder, 1, earlier=released)
    optimizer = OptimizerSpec("muon", 0.01, clip_norm=0.5, warmup_steps=1, decay_steps=4, tuned_rounds=tuned)
    task = founder.load(replace(spec, local_optimizer=optimizer), device=device)
    point = task.initial()
    with using(Kernels() if how == "specification" else fastest(torch.device(device))):
        for step in 1, 2:
            point = point - travel(task, step=step, start=point)
    assert task.loss(point) < task.loss(task.initial())
    assert digest(point.tobytes()).hex()[:16] == pinned


def test_muon_takes_the_hidden_matrices_alone(founder):
    hidden = {
        tensor.name.split(".", 2)[-1] for tensor in founder.task("text", **TINY).table() if tensor.hidden
    }
    assert hidden == {
        f"{name}.weight" for name in ["query_key_value", "attention_out", "feed_forward.1", "feed_forward.3"]
    }


def test_running_statistics_move_as_in_pytorch():
    def build():
        return nn.Sequential(nn.BatchNorm1d(3), nn.Linear(3, 1))

    def loss(model, batch=None):
        return model(torch.full((8, 3), 5.0) + torch.randn(8, 3) / 100).square().mean()

    inner = TorchTask(Setup({}, 0, (), Machine(None)), build, loss, loss)
    inner.set_arithmetic(exact=True)
    task = Rounds(inner, 10, OptimizerSpec("muon"))
    end = task.tensors(task.initial() - travel(task))
    assert np.allclose(end["0.running_mean"], 5 * (1 - 0.9**10), rtol=0.01)
    assert np.allclose(end["0.running_var"], 0.9**10, rtol=0.01)


def test_every_step_of_a_long_round_reads_its_own_part_of_the_data(founder, tmp_path):
    (tmp_path / "numbers.txt").write_text(" ".join(map(str, range(20_000))))
    spec = founder.prepare("text", tmp_path / "numbers.txt", **TINY, local_steps=300)
    setup = Setup({}, 0, (), Machine(founder.fetch), spec.dataset, 300)
    assert len({setup.batch(seed_of_step(bytes(32), number)) for number in range(300)}) == 300


def test_the_run_file_sets_the_length_and_both_optimizers(tmp_path):
    tables = "[optimizer]\nlearning_rate = 0.002\naverage_decay = 0.5\n[outer]\nmomentum = 0.5"
    run = found_run(tmp_path, f"{TINY_TEXT}local_steps = 3", tables)
    local = run.task.local_optimizer
    assert (run.task.local_steps, local.name, local.learning_rate) == (3, "muon", 0.002)
    assert run.optimizer == replace(OUTER, momentum=0.5, average_decay=0.5)
    assert run.precision == Precision(8, 8)


@pytest.mark.parametrize(
    ("task", "rest"),
    [
        ("", ""),
        ("local_steps = 2", '[optimizer]\nname = "sgd"'),
        ("local_steps = 2", '[optimizer]\ngroups = [{tensors = ["norm.*"], learning_rate = 1e-6}]'),
    ],
)
def test_two_bits_are_refused_where_neighbours_may_differ_in_size(tmp_path, task, rest):
    with pytest.raises(UserError, match="2 bits suit only"):
        found_run(tmp_path, TINY_TEXT + task, f"{rest}\n[precision]\nslice_bits = 2")


def test_an_outer_optimizer_without_rounds_is_refused(tmp_path):
    with pytest.raises(UserError, match=r"\[outer\] follows rounds"):
        found_run(tmp_path, 'name = "synthetic"', "[outer]\nmomentum = 0.5")


@pytest.mark.parametrize("count", ["0", "4097", "2.5", "true", '"4"'])
def test_a_bad_count_is_refused(tmp_path, count):
    with pytest.raises(UserError, match="whole number from 1 to 4096"):
        found_run(tmp_path, f'name = "synthetic"\nlocal_steps = {count}')


@pytest.mark.parametrize("task", [f'{TINY_TEXT}arithmetic = "plain"', 'name = "synthetic"'])
def test_a_task_that_is_not_exact_gets_no_rounds_but_advice_that_works(tmp_path, monkeypatch, task):
    monkeypatch.setattr("swarmgrad.tasks.builtin.synthetic.SyntheticTask.bit_reproducible", False)
    with pytest.raises(UserError, match=r"rounds need exact ones.*set local_steps = 1$"):
        found_run(tmp_path, f"{task}\nlocal_steps = 4096")
    assert found_run(tmp_path, f"{task}\nlocal_steps = 1").task.arithmetic != "exact"


def test_a_crew_repeats_the_steps_and_catches_a_liar():
    options = {"floats": 300, "local_steps": 3}
    skirmish = Skirmish("sign-flip", 14, steps=100, task_options=options).run_until_caught()
    assert skirmish.banned == skirmish.attackers >= skirmish.suspended
    task, model = skirmish.simulation.task, skirmish.simulation.hosts[0].engine.model
    assert isinstance(task, Rounds) and task.loss(model.parameters) < task.loss(task.initial())


class Late(Slope):
    """The round's first batch misses it."""

    def gradient(self, parameters, seed, share):
        return super().gradient(parameters, seed, share) * np.float32(len(self.calls) > 1)


@pytest.mark.parametrize(
    "inner",
    [Late(np.ones((2, 3))), Slope(np.eye(5000, 1)), Slope([[1000, 1, -1]] * 2), Slope([1000, 1])],
    ids=["missed at first", "one row in use", "unlike features", "unlike values"],
)
def test_a_round_of_adam_goes_about_as_far_as_pytorchs(inner):
    distance = travel(Rounds(inner, 8, replace(ADAM, beta2=0.999)))
    weights = torch.zeros(inner.slope.size)
    optimizer, inner.calls = torch.optim.Adam([weights], 0.1), []
    for _ in range(8):
        weights.grad = torch.tensor(inner.gradient(distance, b"", 1))
        optimizer.step()
    assert distance == pytest.approx(-weights.numpy(), rel=0.25)


def test_muons_other_tensors_soon_forget_their_start_whatever_beta2():
    usual, slow = (replace(ADAM, name="muon", beta2=beta2) for beta2 in (0.95, 0.999))
    assert travel(Rounds(Late([1]), 8, slow)) == pytest.approx(travel(Rounds(Late([1]), 8, usual)), rel=0.2)


@pytest.mark.parametrize("steps", [2, 4, 8, 64])
@pytest.mark.parametrize(("momentum", "nesterov"), [(0.5, False), (0.9, False), (0.98, False), (0.9, True)])
def test_rounds_of_sgd_keep_its_rate_and_are_stable_wherever_pytorch_is(steps, momentum, nesterov):
    """The first value is on an even slope, and each other in a bowl of its own."""
    sgd = replace(SGD, learning_rate=1.0, momentum=momentum, nesterov=nesterov)
    steepest = 2 * (1 + momentum) / (1 + 2 * momentum * nesterov)
    bowls, curvatures = Slope(np.eye(1, 200)), np.linspace(0, 0.99 * steepest, 200, dtype=np.float32)
    bowls.gradient = lambda parameters, *_: parameters * curvatures + bowls.slope[0]
    rounds, outer = Rounds(bowls, steps, sgd), default_outer(sgd, steps, 400, script=True)
    point, pace = np.ones(200, np.float32), 0
    for step in range(1, 401):
        pace = outer.momentum * pace + (distance := rounds.gradient(point, bytes(32), 1, step))
        point = point - (move := outer.learning_rate * (distance + outer.momentum * pace))
    assert move[0] == pytest.approx(steps / (1 - momentum), rel=0.04)
    assert np.abs(point[1:]).max() < 0.01


def test_a_successor_keeps_the_outer_step_that_all_runs_once_had(tmp_path):
    task, sgd = 'name = "synthetic"\nlocal_steps = 4', '[optimizer]\nname = "sgd"\nmomentum = 0.9'
    earlier = found_run(tmp_path, task, f"{sgd}\n[outer]\nmomentum = 0.7")
    (tmp_path / "run.toml").write_text(f'name = "n"\nsteps = 20\n{sgd}')
    assert RunFile(tmp_path / "run.toml").charter(tmp_path / "shards", earlier=earlier).outer == OUTER


@pytest.mark.parametrize(("first", "later"), [(0.5, 0.95), (0.95, 0.5)])
def test_the_outer_step_suits_the_momentum_that_a_schedule_mostly_has(tmp_path, first, later):
    task, sgd = 'name = "synthetic"\nlocal_steps = 4', '[optimizer]\nname = "sgd"\nmomentum'
    steady = found_run(tmp_path, task, f"{sgd} = {later}").optimizer
    varied = found_run(tmp_path, task, f"{sgd}_schedule = [[0, {first}], [0.1, {later}]]").optimizer
    assert varied.momentum == pytest.approx(steady.momentum, abs=0.02)


def test_a_momentum_just_under_one_gets_an_outer_momentum_under_one(tmp_path):
    sgd = '[optimizer]\nname = "sgd"\nmomentum = 0.9999'
    assert 0.99 < found_run(tmp_path, 'name = "synthetic"\nlocal_steps = 2', sgd).optimizer.momentum < 1


@pytest.mark.parametrize("momentum", [1.0, 1.5])
def test_a_scripts_momentum_of_one_or_more_is_refused(momentum):
    model = torch.nn.Linear(1, 1)
    with pytest.raises(UserError, match="momentum must be"):
        describe(model, torch.optim.SGD(model.parameters(), 0.1, momentum), None, 4, 1)


def test_a_successor_does_not_take_a_derived_outer_momentum_for_the_usual_one(tmp_path):
    sgd = '[optimizer]\nname = "sgd"\nmomentum'
    earlier = found_run(tmp_path, 'name = "synthetic"\nlocal_steps = 4', f"{sgd} = 0.743")
    assert earlier.optimizer.momentum == OUTER.momentum
    (tmp_path / "run.toml").write_text(f'name = "n"\nsteps = 20\n{sgd} = 0.75')
    outer = RunFile(tmp_path / "run.toml").charter(tmp_path / "shards", earlier=earlier).outer
    assert outer.learning_rate == pytest.approx(earlier.optimizer.learning_rate, abs=0.01)


@pytest.mark.parametrize("momentum", [0, 0.7])
def test_a_files_own_outer_momentum_comes_with_the_usual_rate(tmp_path, momentum):
    rest = f'[optimizer]\nname = "sgd"\nmomentum = 0.9\n[outer]\nmomentum = {momentum}'
    outer = found_run(tmp_path, 'name = "synthetic"\nlocal_steps = 4', rest).optimizer
    assert (outer.learning_rate, outer.momentum) == (1, momentum)


def test_a_local_swarm_gets_the_outer_step_of_init(tmp_path):
    sgd = '[optimizer]\nname = "sgd"\nmomentum = 0.9'
    (tmp_path / "scenario.toml").write_text(f"[task]\nlocal_steps = 8\n{sgd}")
    add_options(parser := argparse.ArgumentParser())
    words = [
        "--peers=2",
        "--task=synthetic",
        f"--scenario={tmp_path}/scenario.toml",
        f"--dir={tmp_path}/swarm",
    ]
    with open_swarm(parser.parse_args(words), Loopback()) as swarm:
        assert (
            swarm.run.optimizer == found_run(tmp_path, 'name = "synthetic"\nlocal_steps = 8', sgd).optimizer
        )


@pytest.mark.parametrize(
    ("task", "rest", "expected"),
    [
        (f"{TINY_TEXT}local_steps = 3", "", (0.8, 0.999)),
        (f"{TINY_TEXT}local_steps = 3", "momentum = 0.95", (0.95, 0.999)),
        (f"{TINY_TEXT}local_steps = 3", 'name = "adamw"', (0.9, 0.95)),
        (f"{TINY_TEXT}local_steps = 3", 'name = "adamw"\nmomentum = 0.8', (0.8, 0.95)),
        (f"{TINY_TEXT}local_steps = 1", 'name = "muon"', (0.9, 0.95)),
        ('name = "synthetic"\nlocal_steps = 3', "", (0.9, 0.95)),
    ],
)
def test_only_muons_rounds_from_scratch_get_their_own_moments(tmp_path, task, rest, expected):
    (tmp_path / "run.toml").write_text(f'name = "n"\nsteps = 10\n[task]\n{task}\n[optimizer]\n{rest}')
    optimizer = RunFile(tmp_path / "run.toml").charter(tmp_path / "shards").optimizer
    assert (optimizer.momentum, optimizer.beta2) == expected


@pytest.mark.parametrize(
    ("options", "momentum"), [({"model": "m"}, 0.9), ({"config": {"hidden_size": 64}}, 0.8)]
)
def test_a_fine_tune_keeps_the_usual_momentum_in_rounds(founder, options, momentum):
    spec = replace(founder.prepare("synthetic", local_steps=3), name="hf", options=options)
    assert default_optimizer(spec, 20).momentum == momentum


@pytest.mark.parametrize("first", ["", "[optimizer]\nmomentum = 0.9\nbeta2 = 0.95"])
def test_a_successor_keeps_the_default_moments_that_its_run_began_with(tmp_path, first):
    earlier = found_run(tmp_path, f"{TINY_TEXT}local_steps = 2", first)
    (tmp_path / "run.toml").write_text('name = "n"\nsteps = 20')
    after = RunFile(tmp_path / "run.toml").charter(tmp_path / "shards", earlier=earlier).optimizer
    before = earlier.task.local_optimizer
    assert (after.momentum, after.beta2) == (before.momentum, before.beta2)


def test_rounds_of_hf_from_scratch_have_their_own_rates_unless_the_file_gives_one():
    spec = TaskSpec("hf", {"config": {"hidden_size": 300}}, local_steps=8)
    own, given, adamw = (
        default_optimizer(spec, 20, keys) for keys in ({}, {"learning_rate": 1}, {"name": "adamw"})
    )
    assert (own.learning_rate, own.muon_gain) == pytest.approx((0.01, 1 / 3))
    assert (given.learning_rate, given.muon_gain) == (adamw.learning_rate, adamw.muon_gain) == (0.002, 1)
    assert own.tuned_rounds and given.tuned_rounds and not adamw.tuned_rounds


@pytest.mark.parametrize("tuned", [True, False])
def test_a_successor_has_tuned_rounds_only_if_its_run_had_them(tmp_path, tuned):
    assert not found_run(tmp_path, f"{TINY_TEXT}local_steps = 2").task.local_optimizer.tuned_rounds
    run = found_run(tmp_path, f"{TINY_TEXT}local_steps = 2", "[expect]\npeers = 16")
    assert run.task.local_optimizer.tuned_rounds and run.precision.input_bits >= 4
    stored = default_optimizer(run.task, run.steps, tuned=tuned)
    earlier = replace(run, task=replace(run.task, local_optimizer=stored))
    assert RunFile(tmp_path / "run.toml").charter(tmp_path / "shards", earlier=earlier).optimizer == stored
    assert stored.tuned_rounds == tuned


def test_a_stored_run_that_names_no_products_keeps_the_fine_ones(tmp_path):
    spec = prepare_task(
        "text", {"width": 64, "layers": 1, "batch": 2, "arithmetic": "exact"}, [], tmp_path, 0
    )
    stored = {key: value for key, value in spec.options.items() if key != "products"}

    def gradient(options):
        task = load_task(replace(spec, options=options), Machine(lambda name: tmp_path / name.hex()))
        return task.gradient(task.initial(), bytes(32), 1).tobytes()

    assert gradient(stored) == gradient(stored | {"products": "fine"}) != gradient(spec.options)
