import asyncio
import os
import queue
import re
import textwrap
from pathlib import Path
from threading import current_thread
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swarmgrad import terminal
from swarmgrad.cli.main import main
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.net import greeting
from swarmgrad.node.settings import Contact
from swarmgrad.node.setup import capacity, founding
from swarmgrad.node.setup.bootstrap import _Caller, fetch_run
from swarmgrad.node.setup.invitations import check_admission, new_secret, read_invite
from swarmgrad.node.setup.runfile import TEMPLATE, RunFile
from swarmgrad.protocol.types.run import Rules, Workload
from swarmgrad.tasks.registry import load_task
from swarmgrad.tasks.twin import Twin

RUN = 'name = "bowl"\nsteps = 10\n[task]\nname = "synthetic"\nfloats = 100\n'


@pytest.fixture
def init(cli, tmp_path):
    def run(text=RUN, address="127.0.0.1:7433", **expectation):
        (tmp_path / "run.toml").write_bytes(text.encode())
        return cli(
            "init", tmp_path / "run.toml", "--home", tmp_path / "home", "--address", address, **expectation
        )

    return run


@pytest.fixture
def home(init, tmp_path):
    init()
    return Home(tmp_path / "home")


def test_a_file_saved_on_windows_founds_a_run(init, tmp_path):
    init("\ufeff" + (RUN + "\n[optimizer]\nlearning_rate = 0.25\n").replace("\n", "\r\n"))
    home = Home(tmp_path / "home")
    run = home.run()
    assert (run.name, run.optimizer.learning_rate, run.calibration.floats) == ("bowl", 0.25, 100)
    assert [(member.key, member.address) for member in run.founders] == [
        (home.identity().key, "127.0.0.1:7433")
    ]
    assert home.key_file.stat().st_mode & 0o777 == home.settings_file.stat().st_mode & 0o777 == 0o600
    assert "holds a run already" in init(fails=True)
    assert home.run() == run


def test_the_only_copy_of_the_data_is_on_disk_before_the_run_exists(init, tmp_path, monkeypatch):
    pytest.importorskip("torch")
    home, synced = Home(tmp_path / "home"), set()

    def record(descriptor):
        if not home.run_file.exists():
            synced.add(os.fstat(descriptor).st_ino)

    monkeypatch.setattr(os, "fsync", record)
    init(RUN.replace('"synthetic"\nfloats = 100', '"text"\nwidth = 16\nlayers = 1'))
    shards = [home.shards / shard.hex() for shard in home.run().task.shards]
    needed = (*shards, home.shards, home.path, tmp_path)
    assert shards and [path for path in needed if path.stat().st_ino not in synced] == []


@pytest.mark.parametrize(
    ("text", "advice"),
    [
        (RUN.replace("steps", "stpes"), "did you mean 'steps'"),
        (RUN.replace("floats", "flots"), "did you mean 'floats'"),
        (RUN + "[optimiser]\n", "did you mean 'optimizer'"),
        (RUN + "[optimizer]\nlearningrate = 1", "did you mean 'learning_rate'"),
        (RUN + "min_peers = 3", "belongs under [rules]"),
        (RUN + "[optimizer]\nlearning_rate = inf", "optimizer.learning_rate"),
        (RUN + "[rules]\nadmission = 'anyone'", "rules.admission is 'anyone': choose 'invitation' or"),
        (RUN + "[rules]\nsign_ups_per_day = 2", 'set admission = "open"'),
        (RUN + "[rules]\nstep_batches = 0", "rules.step_batches"),
        (RUN + "[rules]\nstep_batchs = 3", "did you mean 'step_batches'"),
        (RUN + "[rules]\nopen_ended = true", "there is no key 'open_ended'"),
        (RUN.split("[task]")[0] + "[task]\nname = 'hf'", "needs a model"),
        (
            RUN.split("[task]")[0] + "[task]\nname = 'hf'\nmodel = './absent'",
            "folder './absent' does not exist",
        ),
        (RUN + "[precision]\ninput_bits = 77", "[precision]"),
        (RUN + "[precision]\ninput_bits = 9999999999999", "[precision]"),
        (RUN.replace("10\n", "0\n", 1), "steps"),
        (RUN.replace('name = "synthetic"', ""), "[task] has no name"),
        (RUN.replace("synthetic", "absent:make"), "not installed"),
        (RUN + "data = 'absent.txt'", "absent.txt' does not exist"),
        (RUN + "[task", "is not TOML"),
        ("", "name"),
    ],
)
def test_a_mistake_in_the_file_is_named_and_founds_nothing(init, tmp_path, text, advice):
    assert advice in init(text, fails=True)
    assert not (tmp_path / "home" / "run.bin").exists()


@pytest.mark.parametrize("address", ["", "7433", "127.0.0.1:0", "0.0.0.0:7433"])
def test_an_organizer_needs_an_address(init, address):
    assert "address" in init(address=address, fails=True)


def test_the_example_is_a_run_file_with_data_beside_it(cli, tmp_path, monkeypatch):
    pytest.importorskip("torch")
    path = tmp_path / "run.toml"
    cli("init", "--example", path)
    assert "exists" in cli("init", "--example", path, fails=True)
    assert path.read_text() == TEMPLATE
    path.write_text(TEMPLATE.replace("data = []", 'data = ["story.txt"]').replace("# warmup", "warmup"))
    (tmp_path / "story.txt").write_text("Once upon a time. " * 500)
    monkeypatch.chdir(Path("/"))
    charter = RunFile(path).charter(tmp_path / "shards")
    assert (
        charter.task.shards and charter.optimizer.warmup_steps == 50 and charter.optimizer.decay_steps == 1000
    )


def test_each_invitation_has_a_pass_of_its_own(cli, home):
    invites = [read_invite(line) for line in cli("invite", "--home", home.path, "--count", 3).splitlines()]
    assert len({invite.secret for invite in invites}) == 3
    for invite in invites:
        check_admission(invite, home.run())
        assert invite.callees == (Contact(home.identity().key, "127.0.0.1:7433"),)
    with pytest.raises(UserError, match="did not sign"):
        check_admission(
            replace(invites[0], secret=new_secret(Identity(bytes(32)), invites[0].run_id)), home.run()
        )
    with pytest.raises(UserError, match="by invitation only"):
        check_admission(replace(invites[0], secret=None), home.run())


def test_an_invitation_survives_mail_and_chat(cli, home):
    text = cli("invite", "--home", home.path).strip()
    wrapped = textwrap.wrap(text, 60)
    for mangled in ("> " + "\r\n> ".join(wrapped), f"Here: `{text}`.", "\u200b".join(wrapped), text.upper()):
        assert str(read_invite(mangled)) == text


def test_a_damaged_invitation_is_refused(cli, home):
    text = cli("invite", "--home", home.path).strip()
    for place in range(11, len(text) - 1):
        for damaged in (
            text[:place],
            text[:place] + ("a" if text[place] != "a" else "b") + text[place + 1 :],
        ):
            with pytest.raises(UserError, match="copy all of it"):
                read_invite(damaged)
    with pytest.raises(UserError, match="upgrade swarmgrad"):
        read_invite(text.replace("swarmgrad1", "swarmgrad2"))
    with pytest.raises(UserError, match="not an invitation"):
        read_invite("hello")


def test_a_machine_without_room_is_told_what_it_lacks(home, monkeypatch):
    run = home.run()
    settings = capacity.fit_memory(run, home.settings())
    assert not settings.mapped
    capacity.check_disk(run, settings, home.path)
    vast = replace(run, calibration=replace(run.calibration, floats=1 << 44, trainable=1 << 44))
    with pytest.raises(UserError, match="of memory"):
        capacity.fit_memory(vast, settings)
    monkeypatch.setattr(capacity.shutil, "disk_usage", lambda _: SimpleNamespace(free=10))
    with pytest.raises(UserError, match="of disk"):
        capacity.check_disk(run, settings, home.path / "not" / "yet")


def test_a_contact_of_another_version_is_named_at_once(monkeypatch):
    async def call():
        with monkeypatch.context() as patch:
            patch.setattr(greeting, "VERSION", greeting.VERSION + 1)
            contact = _Caller(bytes(32), ()).transport
        port = await contact.listen("127.0.0.1", 0)
        try:
            await fetch_run(bytes(32), [Contact(bytes(32), f"127.0.0.1:{port}")], seconds=10_000)
        finally:
            await contact.close()

    with pytest.raises(UserError, match=r"wrong version.*upgrade"):
        asyncio.run(call())


@pytest.mark.parametrize("task", ["name = 'synthetic'\nfloats = 10_000_000", "name = 'text'\nwidth = 512"])
def test_a_model_too_large_for_the_founder_is_refused_before_it_is_built(init, monkeypatch, task):
    monkeypatch.setattr("swarmgrad.node.setup.capacity.free_memory", lambda: 100_000_000)
    monkeypatch.setattr("swarmgrad.node.setup.founding.load_task", None)
    assert "100 MB is free: make it smaller" in init(RUN.split("[task]")[0] + "[task]\n" + task, fails=True)


def test_the_commands_that_read_default_to_the_usual_folder(cli, home, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    home.path.rename(tmp_path / ".swarmgrad")
    assert "bowl" in cli("status") and "No fault found" in cli("verify")
    assert "Wrote step 0" in cli("export", tmp_path / "model.safetensors")


def test_the_commands_that_only_read_take_the_home_option_too(home, cli, tmp_path):
    for command in ("status", "verify"):
        assert "bowl" in cli(command, "--home", home.path)
    assert "Wrote step 0" in cli("export", tmp_path / "model", "--home", home.path)


def test_a_name_that_the_terminal_cannot_show_is_no_fault(collective):
    collective.environment["PYTHONIOENCODING"] = "ascii"
    collective.found(name="Zoë")
    for command in ("status", "verify"):
        assert "Zo\\xeb" in collective.succeed(command, collective.folder / "organizer")


def test_a_slow_stage_of_founding_is_named_again_while_it_lasts(monkeypatch):
    lines = queue.SimpleQueue()
    monkeypatch.setattr(terminal, "say", lines.put)
    monkeypatch.setattr(terminal, "GLANCE_SECONDS", 0.01)
    monkeypatch.setattr(terminal, "SILENCE_SECONDS", 0.05)
    with terminal.stages() as tell:
        tell("gradient 1 of 4")
        named = (line for line in iter(lambda: lines.get(timeout=60), None) if "gradient" in line)
        assert re.fullmatch(r"  0:\d\d:\d\d  gradient 1 of 4", next(named)) and next(named)


def test_keys_that_have_lost_their_meaning_are_named_and_found_the_same_run(init, tmp_path):
    gone = (
        "trainers = 8",
        "few_train = true",
        "layout_blocks = 48",
        "absence_blocks = 64",
        "shuffle_batches = 9",
    )
    said = init(RUN + "[rules]\n" + "\n".join(gone) + "\n[precision]\ntile_bits = 4")
    for key in (*(line.split()[0] for line in gone), "tile_bits"):
        assert re.search(rf"{key} under \[\w+\] has no effect, since", said)
    run = Home(tmp_path / "home").run()
    assert run.rules == Rules(workload=Workload(2, 2)) and run.precision.slice_bits == 8


@pytest.mark.parametrize(
    ("tables", "per_day", "in_all"),
    [
        ("", 5, 100_000),
        ("[expect]\npeers = 40", 39, 100_000),
        ("sign_ups_per_day = 3\nmax_invitations = 9", 3, 9),
    ],
)
def test_an_open_run_admits_the_expected_members_on_its_first_day(init, tmp_path, tables, per_day, in_all):
    assert f"up to {per_day} new members a day" in init(f"{RUN}[rules]\nadmission = 'open'\n{tables}")
    assert Home(tmp_path / "home").run().rules.max_invitations == in_all


def test_the_organizer_learns_if_it_invites_more_members_than_a_step_has_work_for(cli, home, capsys):
    for count, is_told in (3, False), (12, True):
        main(["invite", "--home", str(home.path), "--count", str(count)])
        assert ("raise step_batches" in capsys.readouterr().err) == is_told


def test_a_dry_run_shows_the_data_and_the_forecast_and_leaves_nothing(cli, tmp_path, monkeypatch):
    pytest.importorskip("torch")
    monkeypatch.setattr("swarmgrad.node.setup.founding.calibrate", None)
    monkeypatch.setenv("HOME", str(tmp_path))
    (tmp_path / "story.txt").write_text("".join(f"Tale {n} was told. " for n in range(2000)))
    (file := tmp_path / "run.toml").write_text(TEMPLATE.replace("data = []", 'data = ["story.txt"]'))
    said = cli("init", file, "--dry-run")
    assert "as the model will see it" in said and "was told" in said and "a step takes" in said
    assert {path.name for path in tmp_path.iterdir()} == {"run.toml", "story.txt"}


def test_the_forecast_comes_before_the_task_is_tested_with_the_given_threads(
    cli, tmp_path, monkeypatch, capsys
):
    def load(spec, machine):
        threads.append(machine.threads)
        return load_task(spec, machine)

    def stop(*_, **__):
        raise UserError(f"foretold: {'a step takes' in capsys.readouterr().out}")

    threads = []
    monkeypatch.setattr("swarmgrad.node.setup.founding.load_task", load)
    monkeypatch.setattr("swarmgrad.node.setup.founding.calibrate", stop)
    (file := tmp_path / "run.toml").write_text(RUN)
    said = cli(
        "init", file, "--home", tmp_path / "home", "--address", "127.0.0.1:1", "--threads", 3, fails=True
    )
    assert "foretold: True" in said and set(threads) == {3}


def test_calibration_says_how_much_time_is_left(monkeypatch):
    now, told = [0], []
    monkeypatch.setattr(founding, "time", SimpleNamespace(monotonic=lambda: now[0]))
    estimate = founding._Estimate(told.append)
    for now[0], share in (0, 0), (60, 0.25 / founding.CALIBRATION_SHARE):
        estimate.tell("a gradient")
        estimate.progress(share)
    assert told == ["a gradient", "a gradient (about 0:03:00 left)"]


def test_an_organizer_whose_module_is_missing_is_not_sent_to_the_organizer(init):
    said = init(RUN.replace("synthetic", "absent:make"), fails=True)
    assert "add its folder to PYTHONPATH" in said and "organizer" not in said


@pytest.mark.parametrize(("quick_seconds", "forecasts"), [(3, 1), (0, 2)])
def test_a_small_model_is_timed_before_its_only_forecast(
    cli, init, tmp_path, monkeypatch, quick_seconds, forecasts
):
    """Either way, one second process repeats a gradient."""
    pytest.importorskip("torch")
    asked, ask = [], Twin._ask
    monkeypatch.setattr(founding, "QUICK_SECONDS", quick_seconds)
    monkeypatch.setattr(Twin, "_ask", lambda *given: asked.append(current_thread()) or ask(*given))
    said = init('name = "n"\nsteps = 10\n[task]\nname = "text"\nwidth = 16\nlayers = 1\n')
    assert said.count("a step takes") == forecasts and said.count("was timed here") == 1
    assert [thread is current_thread() for thread in asked] == [not quick_seconds]
    assert "hardly any upload" in said
    assert ("was timed here" in cli("init", tmp_path / "run.toml", "--dry-run")) == bool(quick_seconds)
