"""What `init` chooses for the links and machines that the organizer expects, and what it foretells."""

import dataclasses
import re
import time

import pytest
from msgspec.structs import replace

from swarmgrad.cli.preview import costs
from swarmgrad.crypto import merkle
from swarmgrad.errors import UserError
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import leftovers
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import capacity, ledger_size
from swarmgrad.node.setup.advice import remedies
from swarmgrad.node.setup.choice import best_rounds
from swarmgrad.node.setup.forecast import Expectation, Forecast
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.numeric.specs import OptimizerSpec, Precision, TensorSpec
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import FULL_EFFORT, Rules, TaskSpec, Workload
from swarmgrad.tasks import Machine
from swarmgrad.tasks.founding.stopwatch import Stopwatch
from swarmgrad.tasks.registry import load_task, prepare_task
from tests.protocol.bench import Bench

TEXT = '[task]\nname = "text"\nwidth = 32\nlayers = 1\ncontext = 16\nbatch = 64\n'
SLOW = "[expect]\nupload_mbit = 0.05\npeers = 16\n"


def forecast(floats, network="internet", **expected):
    task = TaskSpec("hf", {"batch": 32, "context": 2048})
    expected = {"device": "gpu"} | expected
    return Forecast(
        Expectation(**expected), network, Rules(), task, [TensorSpec("w", (floats // 1000, 1000), "trained")]
    )


def best_length(planned, gradients):
    return rounds.length if (rounds := best_rounds(planned, gradients)) else 1


def charter(folder, text, **options):
    pytest.importorskip("torch")
    (folder / "run.toml").write_text(f'name = "n"\n{text}')
    return RunFile(folder / "run.toml").charter(folder / "shards", **options)


def test_rounds_are_for_exchanges_that_outlast_a_gradient():
    assert best_length(forecast(1_300_000_000, peers=1800), 7000) > 100
    assert best_length(forecast(1_300_000_000, "private", peers=1800, gradient_seconds=50), 7000) == 1
    assert best_length(forecast(1_300_000_000, peers=1800, device="cpu"), 7000) == 1


def test_a_step_gets_as_many_rounds_as_pay():
    def rounds(peers):
        planned = forecast(100_000_000, peers=peers, gradient_seconds=1)
        scratch = replace(planned.task, options=planned.task.options | {"config": {"hidden_size": 1024}})
        return best_rounds(dataclasses.replace(planned, task=scratch), 100_000).batches, planned.crews

    assert rounds(16) == (5, 5)
    assert 32 < rounds(1800)[0] < 128 < rounds(1800)[1]


def test_round_trips_alone_make_rounds_pay():
    small = {"peers": 16, "upload_mbit": 1000, "gradient_seconds": 0.05}
    near, far = (best_length(forecast(300_000, round_trip_ms=ms, **small), 7000) for ms in (1, 150))
    assert near == 1 < far


def test_a_round_is_no_longer_than_pays_and_a_run_has_twenty():
    assert 30 < best_length(forecast(100_000_000, peers=16, gradient_seconds=10), 3000) < 100
    assert best_length(forecast(100_000_000, gradient_seconds=0.01), 500) == 25


@pytest.mark.parametrize(
    ("expected", "step_batches", "job_batches"),
    [
        ({}, 2, 2),
        ({"peers": 4}, 4, 4),
        ({"peers": 16}, 15, 8),
        ({"peers": 100}, 96, 32),
        ({"peers": 1800, "hours_awake": 12}, 765, 34),
    ],
)
def test_a_step_has_about_a_batch_for_each_member_that_is_awake(expected, step_batches, job_batches):
    assert forecast(1000, **expected).workload(1) == Workload(step_batches, job_batches)


@pytest.mark.parametrize(
    ("expected", "batches"),
    [({"peers": 8}, 4), ({"peers": 8, "device": "gpu"}, 8), ({"peers": 100}, 12), ({}, 2)],
)
def test_an_adapter_on_processors_gets_one_batch_for_each_crew(expected, batches):
    task = TaskSpec("hf", {"batch": 2, "context": 128, "model": "base", "lora": {}})
    planned = Forecast(Expectation(**expected), "internet", Rules(), task, ())
    assert planned.workload(1).step_batches == batches
    assert dataclasses.replace(planned, step_batches=6).workload(1).step_batches == 6


def test_the_run_begins_with_a_held_out_loss():
    task = TaskSpec("hf", {"batch": 2, "context": 128, "validation_batches": 32})
    planned = Forecast(Expectation(8, gradient_seconds=1), "internet", Rules(), task, forecast(1000).tensors)
    assert planned.run_seconds(1, 10, Precision()) == pytest.approx(
        16 + 10 * planned.step_seconds(1, Precision())
    )


def test_the_upload_that_is_foretold_for_a_lone_crew_covers_a_member_who_is_left_out():
    planned, bits = forecast(1_000_000, peers=3, gradient_seconds=0.2), Precision(8, 8)
    swarm = WatchedSwarm(3, floats=1_000_000, precision=bits, rules={"workload": planned.workload(1)})
    swarm.advance(3)
    sends = swarm.sent(object)
    swarm.advance(8)
    sent = sum(len(send.to) * send.blob.size for _, send, _ in sends if send.blob) / 8 / 2
    assert 0 < sent <= planned.upload_bytes(1, bits) < 1_000_000


@pytest.mark.parametrize(("length", "is_named"), [("steps = 400", True), ("epochs = 400", False)])
def test_init_names_the_steps_at_which_rounds_learn_as_much_as_single_steps(tmp_path, length, is_named):
    lines = []
    assert charter(tmp_path, f"{length}\n{TEXT}{SLOW}", report=lines.append).task.has_rounds
    named = re.findall(r"For the same loss, set steps = (\d+)\.", " ".join(lines))
    assert [400 < int(steps) < 3 * 400 * 1.5 for steps in named] == [True] * is_named


def test_the_advice_for_a_script_is_to_share_its_step_among_the_crews():
    task = TaskSpec("train.py:make", script_optimizer=OptimizerSpec())
    expected = Expectation(16, gradient_seconds=60)
    planned = Forecast(expected, "internet", Rules(), task, forecast(1000).tensors, step_batches=1)
    worth, change = remedies(planned, 1000, Precision())[0]
    assert "step_batches = 5" in change and "batch_size divided" in change
    assert worth == pytest.approx(5 * planned.worth(1, 1000, Precision()), rel=0.1)


@pytest.mark.parametrize(("peers", "length"), [(4, 1), (16, 1), (40, 1), (100, 1), (16, 8), (40, 8)])
def test_the_crews_fill_each_step_although_the_hostile_and_sleepers_do_not_train(peers, length):
    """In single steps half of the honest may rest too. Rounds are planned for all the members."""
    sizes, honest = forecast(1000, peers=peers).workload(length), peers - peers * 15 // 100
    bench = Bench(peers, workload=sizes)
    working = range(peers if length > 1 else -(-honest // 2))
    bench.commit(*(bench.announcement(member, batch_ms=1000) for member in working), seconds=3600)
    if bench.state.rings.call:
        bench.calm_step()
    bench.calm_step()
    assert bench.training.last_step.batches == sizes.step_batches


@pytest.mark.parametrize(("peers", "floats"), [(4, 1_000_000), (8, 100_000), (20, 2_000_000)])
def test_a_steps_time_upload_and_ledger_are_foretold(peers, floats):
    planned, bits = forecast(floats, peers=peers, gradient_seconds=0.2), Precision(8, 8)
    swarm = WatchedSwarm(
        peers,
        floats=floats,
        gradient=0.2,
        delay=0.075,
        precision=bits,
        rules={"workload": planned.workload(1)},
    )
    for host in swarm.hosts:
        host.profile.upload_bytes_per_second = 125_000 * planned.mbit
    swarm.advance(3)
    sends, blocks = swarm.sent(object), len(swarm.checker.blocks)
    assert swarm.advance(4) / 4 == pytest.approx(planned.step_seconds(1, bits), rel=0.25)
    sent = sum(len(send.to) * send.blob.size for _, send, _ in sends if send.blob) / 4 / peers
    assert sent == pytest.approx(planned.upload_bytes(1, bits), rel=0.25)
    written = sum(map(len, map(encode, swarm.checker.blocks[blocks:]))) / 4
    assert written <= ledger_size.step_bytes(swarm.run, peers) < 2 * written
    state = len(canonical(swarm.view.state))
    assert state <= ledger_size.state_bytes(swarm.run, peers) < 2 * state


def test_the_forecast_counts_the_history_that_waits_for_downloaders():
    run = WatchedSwarm(2).run
    assert capacity.peak_memory(run, Settings()) > leftovers.MOST_BYTES


def test_the_files_steps_keep_their_meaning_when_init_chooses_rounds(tmp_path):
    schedule = "[optimizer]\nschedule = [[0, 0.5], [400, 1]]\n"
    chosen = charter(tmp_path, f"steps = 400\n{TEXT}{SLOW}{schedule}")
    optimizer = chosen.optimizer
    assert (chosen.task.local_steps, chosen.steps, optimizer.name) == (20, 20, "muon")
    assert (optimizer.decay_steps, optimizer.schedule) == (20, ((0, 0.5), (20, 1)))
    (tmp_path / "other").mkdir()
    warming = charter(tmp_path / "other", f"steps = 400\n{TEXT}{SLOW}[optimizer]\nwarmup_steps = 100\n")
    assert warming.optimizer.warmup_steps == 5


def test_the_data_is_as_if_the_file_had_named_the_length(tmp_path):
    chosen = charter(tmp_path, f"steps = 400\n{TEXT}{SLOW}").task
    held = {path.name for path in (tmp_path / "shards").iterdir()}
    assert held == {name.hex() for name in chosen.shard_names}
    first = chosen.dataset.shard(0)
    assert merkle.is_part(first, (tmp_path / "shards" / first.name.hex()).read_bytes())
    assert charter(tmp_path, f"steps = 20\n{TEXT}local_steps = 20").task == replace(
        chosen, counts_gradients=False
    )


@pytest.mark.parametrize(
    "line",
    ["local_steps = 1", 'arithmetic = "plain"', '[optimizer]\nname = "adamw"', "[rules]\nstep_batches = 8"],
)
def test_the_file_can_insist_on_single_steps(tmp_path, line):
    chosen = charter(tmp_path, f"steps = 400\n{SLOW}{TEXT}{line}")
    assert (chosen.task.local_steps, chosen.steps, chosen.optimizer.name) == (1, 400, "adamw")


@pytest.mark.parametrize(("batch", "limit", "said"), [(32, 5, "5 such rounds"), (8, 3, "3 such rounds")])
def test_small_batches_are_joined_and_a_step_then_has_fewer_rounds(tmp_path, batch, limit, said):
    lines, text = [], f"steps = 400\n{SLOW}{TEXT.replace('64', str(batch))}"
    chosen = charter(tmp_path, text, report=lines.append)
    spec = chosen.task
    assert (spec.local_steps, spec.options["batch"], chosen.rules.workload) == (20, 64, Workload(limit, 1))
    assert spec.dataset.batch_bytes == 20 * 64 * 17 and any(said in line for line in lines)
    task = load_task(spec, Machine(lambda name: tmp_path / "shards" / name.hex()))
    task.set_arithmetic(exact=True)
    start = task.initial()
    assert task.loss(start - task.contribution(start, bytes(32), FULL_EFFORT, 5)) < task.loss(start) - 1


def test_batches_that_are_too_small_for_three_rounds_keep_single_steps(tmp_path):
    chosen = charter(tmp_path, f"steps = 400\n{SLOW}{TEXT.replace('64', '4')}")
    assert (chosen.task.local_steps, chosen.task.options["batch"], chosen.rules.workload.step_batches) == (
        1,
        4,
        15,
    )


def test_both_commands_foretell_the_device_that_will_compute(cli, tmp_path):
    pytest.importorskip("torch")
    task = '[task]\nname = "text"\nwidth = 256\nlayers = 2\nbatch = 64\nlocal_steps = 30\n'
    runs = []
    for name, expect in ("default", ""), ("gpu", '[expect]\ndevice = "gpu"\n'):
        (tmp_path / "run.toml").write_text(f'name = "n"\nsteps = 20\n{task}{expect}')
        cli("init", tmp_path / "run.toml", "--home", tmp_path / name, "--address", "127.0.0.1:7433")
        runs.append(Home(tmp_path / name).run())
    default, hopeful = runs
    assert default.step_seconds > 10 * hopeful.step_seconds
    assert "Speed" not in dict(costs(default, Settings()))  # Its "Duration" rests on the founder's timing.
    assert "--device cuda" in dict(costs(hopeful, Settings()))["Speed"]
    assert "Speed" not in dict(costs(hopeful, Settings(device="cuda")))


def test_init_says_what_it_chose_and_what_that_will_take(cli, tmp_path):
    task = '[task]\nname = "synthetic"\nfloats = 4_000_000\n'
    expect = "[expect]\npeers = 8\nupload_mbit = 2\ngradient_seconds = 0.1\n"
    (tmp_path / "run.toml").write_text(f'name = "n"\nsteps = 1000\n{task}{expect}')
    said = cli("init", tmp_path / "run.toml", "--home", tmp_path / "home", "--address", "127.0.0.1:7433")
    run = Home(tmp_path / "home").run()
    assert (run.task.local_steps, run.steps) == (50, 20) and "round of 50 local steps" in said
    assert "8 peers in 4 crews, with 2 Mbit/s up, and 100 ms for a gradient" in said
    assert f"a step takes {run.step_seconds:.2f} s and about 6 MB of upload, and the run 0:11:" in said


def test_a_volunteer_is_told_what_it_will_write_in_a_day(monkeypatch):
    swarm, sizes = WatchedSwarm(4, options={"floats": 100_000}), []
    store = swarm.hosts[1].store
    write = store.write_pack
    monkeypatch.setattr(
        store, "write_pack", lambda *pack: (sizes.extend(b.size for b in pack[2]), write(*pack))
    )
    swarm.advance(64)
    run = replace(swarm.run, steps=10**6, step_seconds=10)
    foretold = capacity.written_bytes(run, Settings())
    assert foretold - ledger_size.written_bytes(run, 4) == pytest.approx(sum(sizes) / 64, rel=0.2)
    told = dict(costs(run, Settings()))["Writes"]
    assert told == f"about {capacity.amount(8640 * foretold)} to the disk in a day"


def test_the_least_disk_has_room_for_a_large_swarms_ledger():
    small = WatchedSwarm(2).run
    large = replace(small, expected_peers=10_000)
    with pytest.raises(UserError, match="for its ledger and log"):
        capacity.with_disk_limit(Settings(), large, 2 * capacity.least_disk(small, Settings()))
    least = capacity.with_disk_limit(Settings(), large, capacity.least_disk(large, Settings()))
    assert least.ledger_bytes == ledger_size.most_bytes(large, 10_000)


@pytest.mark.parametrize(("expect", "pays"), [("", False), ("gradient_seconds = 60", True)])
def test_init_says_when_one_machine_would_be_quicker(cli, tmp_path, expect, pays):
    task = '[task]\nname = "synthetic"\nfloats = 100_000\n'
    (tmp_path / "run.toml").write_text(f'name = "n"\nsteps = 1000\n{task}[expect]\npeers = 16\n{expect}')
    said = cli("init", tmp_path / "run.toml", "--home", tmp_path / "home", "--address", "127.0.0.1:7433")
    worth = float(said.rpartition("is worth ")[2].split()[0])
    assert (1 < worth < 16 / 3) == pays == ("would be quicker" not in said)


def test_init_says_what_would_make_the_swarm_worth_more(cli, tmp_path):
    def said(home, rules):
        task = '[task]\nname = "synthetic"\nfloats = 1000\n[expect]\npeers = 4\ngradient_seconds = 60\n'
        (tmp_path / "run.toml").write_text(f'name = "n"\nsteps = 100\n{task}plain_share = 0.6\n{rules}')
        return cli("init", tmp_path / "run.toml", "--home", tmp_path / home, "--address", "127.0.0.1:7433")

    first = said("first", "")
    promised = re.search(r"would be (\S+) with least_signers = 1", first)[1]
    assert "Mbit/s." not in first and f"is worth {promised} " in said("then", "[rules]\nleast_signers = 1")


@pytest.mark.parametrize(
    ("thousands", "seconds", "share", "length", "rounds", "sooner"),
    [
        pytest.param(4260, 0.582, 0.646, 25, 40, 1.34, id="llama"),
        pytest.param(382, 0.0734, 0.668, 100, 36, 0.96, id="text"),
    ],
)
def test_the_worth_is_within_30_percent_of_a_real_race(thousands, seconds, share, length, rounds, sooner):
    """Of sixteen peers on home links, with the times that `init` took on their machine."""
    task = TaskSpec("text", {"batch": 16, "context": 64}, local_optimizer=OptimizerSpec("muon"))
    expected = Expectation(peers=16, upload_mbit=60, gradient_seconds=seconds, plain_share=share)
    tensors = [TensorSpec("w", (thousands, 1000), "trained")]
    race = Forecast(expected, "internet", Rules(), task, tensors, step_batches=5)
    assert race.worth(length, rounds, Precision(2, 2)) == pytest.approx(sooner, rel=0.3)


def test_a_gradient_is_timed_on_one_thread(tmp_path):
    torch = pytest.importorskip("torch")
    task, used = load_task(prepare_task("synthetic", {}, [], tmp_path, 0), Machine(tmp_path.joinpath)), []
    task.gradient = lambda *_: used.append(torch.get_num_threads())
    before = torch.get_num_threads()
    torch.set_num_threads(2)
    Stopwatch().time(task, task.initial(), 0)
    after = torch.get_num_threads()
    torch.set_num_threads(before)
    assert (set(used), after) == ({1}, 2)


@pytest.mark.parametrize("rounds", ["local_steps = 1", "local_steps = 8"])
def test_init_times_plain_pytorch_too(cli, tmp_path, monkeypatch, rounds):
    """On a clock that only the model moves, exact gradients take the same time on both machines."""
    from swarmgrad.tasks.builtin.language_model import LanguageModelTask
    from swarmgrad.tasks.exact import is_exact

    (tmp_path / "data.txt").write_text("".join(f"{n} squared is {n * n}.\n" for n in range(20_000)))
    file = tmp_path / "run.toml"
    file.write_text(f'name = "n"\nsteps = 800\n{TEXT}data = ["data.txt"]\n{rounds}\n[expect]\npeers = 16')
    spent, loss = [], LanguageModelTask.window_loss
    monkeypatch.setattr(time, "process_time", lambda: sum(spent))

    def worth(plain):
        def timed(*arguments):
            spent.append(10 if is_exact() else plain)
            return loss(*arguments)

        monkeypatch.setattr(LanguageModelTask, "window_loss", timed)
        said = cli("init", file, "--home", tmp_path / str(plain), "--address", "127.0.0.1:7433")
        return float(said.rpartition("is worth ")[2].split()[0]), "would be quicker" in said.rpartition(
            "is worth "
        )[2]

    (alike, warned_if_alike), (unlike, warned) = worth(10), worth(1)
    assert unlike == pytest.approx(alike / 10, abs=0.01) and warned and not warned_if_alike
