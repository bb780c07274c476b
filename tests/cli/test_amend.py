"""`swarmgrad amend` on real peers."""

import json
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from swarmgrad.node.amending.answers import ANSWERS, MOTION
from swarmgrad.node.amending.drafting import drafts, read_change
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.overview import log
from swarmgrad.node.overview.public import published
from swarmgrad.node.overview.watcher import Watcher
from swarmgrad.protocol.types.amendments import Change


def status(collective, name="organizer"):
    return json.loads(collective.succeed("status", "--json", "--home", collective.folder / name))


def edited(collective, old="", new="", tail=""):
    file = collective.folder / "edited.toml"
    text = (collective.folder / "run.toml").read_text()
    assert old in text
    file.write_text(f"{text.replace(old, new)}\n{tail}")
    return file


def amend(collective, *words, name="organizer"):
    return collective.succeed("amend", *words, "--home", collective.folder / name)


def gather(collective, *options):
    """The organizer, and a member for each list of options."""
    lines = zip("abcdefg", collective.invite(len(options)), options, strict=False)
    peers = [collective.join("organizer"), *(collective.join(n, line, *more) for n, line, more in lines)]
    for peer in peers:
        peer.advances(3)
    return peers


def agree(peers):
    hashes = {}
    for event in (event for peer in peers for event in peer.events("applied")):
        assert hashes.setdefault(event["step"], event["state_hash"]) == event["state_hash"]
    troubles = "convicted", "banned", "diverged", "mishandled", "unfit", "ignored"
    assert not [event for peer in peers for name in troubles for event in peer.events(name)]
    return hashes


def test_a_run_is_retuned_paused_lengthened_and_ended_while_peers_come_and_go(collective):
    collective.found(min_peers=4)
    peers = organizer, a, b, c = gather(collective, (), (), ("--archive",))
    amend(collective, "--pause")
    a.until(lambda: a.events("amended"))
    step = (seen := status(collective, "a"))["step"]
    assert seen["condition"] == "paused" and "paused the run" in seen["reason"]

    file = edited(collective, "100000", "200000", "[optimizer]\nlearning_rate = 0.0007")
    assert "steps: 100000 becomes 200000" in amend(collective, file, "--resume")
    b.advances(3)
    b.process.kill()
    b.wait()
    peers.append(b := collective.join("b"))
    peers.append(newcomer := collective.join("d", *collective.invite()))
    newcomer.takes_part().advances()
    b.advances()
    (notice,) = (seen := status(collective, "d"))["amendments"]
    assert (seen["steps"], notice["after_step"], notice["in_effect"]) == (200_000, step, True)

    amend(collective, "--end", "--at-step", 150_000)
    a.until(lambda: len(a.events("proposed")) == 3)
    a.advances(2)
    assert "takes effect after step 150,000" in collective.succeed("status", "--home", a.home)
    amend(collective, "--withdraw")
    amend(collective, "--end")
    assert [peer.wait() for peer in (organizer, a, b, c, newcomer)] == [0] * 5
    last = agree(peers)[organizer.step]
    for peer in a, c, newcomer:
        assert "No fault found" in collective.succeed("verify", peer.home)
        assert last in collective.succeed("export", peer.home, collective.folder / "model.safetensors")

    more = edited(collective, "100000", "300000")
    assert "0.0007 becomes" in collective.succeed("init", more, "--from", organizer.home)


def test_a_step_gets_more_batches_unasked_and_fewer_only_with_consent(collective):
    collective.found(min_peers=2)
    peers = organizer, member = gather(collective, ())
    assert "rules.step_batches: 2 becomes 6" in amend(collective, edited(collective, tail="step_batches = 6"))
    member.until(lambda: member.events("applied")[-1]["batches"] == 6)
    assert "each volunteer's word" in amend(collective, edited(collective, tail="step_batches = 3"))
    member.advances(20)
    assert member.events("applied")[-1]["batches"] == 6
    amend(collective, "--accept", name="a")
    member.until(lambda: member.events("applied")[-1]["batches"] == 3)
    agree(peers)
    assert "No fault found" in collective.succeed("verify", organizer.home)


def test_a_long_pause_is_still_explained_to_members_and_spectators(collective, monkeypatch):
    collective.found()
    organizer = collective.join("organizer")
    organizer.advances(3)
    amend(collective, edited(collective, "100000", "200000"), "--pause")
    organizer.until(lambda: organizer.events("amended"))
    monkeypatch.setattr(log, "STALL_SECONDS", -1)
    monkeypatch.setattr(log, "STALL_STEPS", -1)
    with closing(Watcher(Home(organizer.home))) as watcher:
        seen = watcher.look()
    for shown in seen, published(seen):
        assert "the organizer has paused the run" in shown.reason
        assert "steps: 100000 becomes 200000" in shown.amendments[0].changes


def test_the_organizer_cannot_refuse_since_its_peer_always_agrees(collective, cli):
    collective.found()
    assert "--withdraw" in cli("amend", "--refuse", "--home", collective.folder / "organizer", fails=True)


def test_bad_files_and_killed_commands_change_nothing(collective, cli):
    collective.found(min_peers=2)
    home = "--home", collective.folder / "organizer"
    rate = "[optimizer]\nlearning_rate = 0.0007"
    assert "must be running" in cli("amend", edited(collective, tail=rate), *home, fails=True)
    organizer, member = gather(collective, ())
    for (old, new, tail), complaint in {
        ("", "", ""): "nothing to amend",
        ("", "", "[optimizer"): "is not TOML",
        ("", "", "[optimizer]\nlearning_rate = -1"): "learning_rate",
        ("", "", "[optimizer]\nlearning_rate = nan"): "learning_rate",
        ("", "", "[optimizer]\nlearning_rat = 1"): "did you mean",
        ("", "", "[optimizer]\nclip_norm = 2"): "cannot change optimizer.clip_norm",
        ("", "", "hostile_percent = 0"): "cannot change rules.hostile_percent",
        ("", "", "max_invitations = 500"): "cannot change rules.max_invitations",
        ("", "", 'aggregation = "mean"'): "cannot change rules.aggregation",
        ("", "", "[precision]\nslice_bits = 4"): "cannot change precision.slice_bits",
        ("floats = 500", "floats = 600", ""): "cannot change task.floats",
        ("100000", "2", ""): "cannot end before",
    }.items():
        assert complaint in cli("amend", edited(collective, old, new, tail), *home, fails=True)
    file = edited(collective, tail=rate)
    assert "first to choose" in cli("amend", file, "--at-step", 1, *home, fails=True)
    assert "only the organizer" in cli("amend", file, "--home", member.home, fails=True)
    assert "not paused" in cli("amend", "--resume", *home, fails=True)

    organizer.process.send_signal(signal.SIGSTOP)
    command = collective.start("amend", "organizer", file)
    command.until((organizer.home / MOTION).exists)
    command.process.kill()
    command.wait()
    organizer.process.send_signal(signal.SIGCONT)
    organizer.advances(100)
    assert not organizer.events("proposed")
    amend(collective, file)
    member.until(lambda: member.events("amended"))


def test_the_organizers_peer_takes_a_break_beside_the_command(collective, cli, monkeypatch):
    collective.found()
    organizer = collective.join("organizer")
    organizer.advances(3)

    def answer_after_a_break(_):
        collective.succeed("pause", "--home", organizer.home)
        organizer.until(lambda: "Taking a break" in organizer.output)
        collective.succeed("resume", "--home", organizer.home)
        organizer.advances(3)
        return True

    monkeypatch.setattr("swarmgrad.cli.amend.confirm", answer_after_a_break)
    cli("amend", "--end", "--home", organizer.home)
    assert organizer.wait() == 0


def test_a_peer_that_asks_consents_only_by_its_owner_and_sits_out_without_that(collective):
    collective.found(min_peers=4)
    peers = organizer, _, b, c = gather(collective, (), ("--ask",), ("--ask",))
    amend(collective, edited(collective, tail="[optimizer]\nlearning_rate = 0.0007"))
    b.until(lambda: [notice["lacking"] for notice in status(collective, "b")["amendments"]] == [1])
    organizer.advances(50)
    assert not organizer.events("amended") and "--ask" in status(collective, "b")["objection"]
    amend(collective, "--accept", name="b")
    c.until(lambda: "Taking a break: amendment 1 is in effect" in c.output)
    b.advances()
    amend(collective, "--accept", name="c")
    c.until(lambda: len(c.events("resumed")) == 2)
    c.advances()
    agree(peers)


def test_a_higher_rate_waits_for_the_owners_who_have_not_agreed_in_advance(collective):
    collective.found(min_peers=4)
    peers = organizer, _, b, c = gather(collective, ("--any-rates",), (), ("--any-data",))
    assert "each volunteer's word" in amend(
        collective, edited(collective, tail="[optimizer]\nlearning_rate = 0.06")
    )
    b.until(lambda: [notice["lacking"] for notice in status(collective, "b")["amendments"]] == [1])
    organizer.advances(20)
    assert not organizer.events("amended") and "higher rate" in status(collective, "b")["objection"]
    assert "swarmgrad amend --accept" in b.output
    amend(collective, "--accept", name="b")
    c.until(lambda: "Taking a break: amendment 1 is in effect, and a higher rate" in c.output)
    b.advances()
    agree(peers)


def test_a_member_computes_nothing_under_an_amendment_that_it_has_refused(collective):
    collective.found(min_peers=4)
    peers = organizer, _, _, c = gather(collective, (), ("--ask",), ("--ask",))
    amend(collective, edited(collective, tail="[optimizer]\nlearning_rate = 0.0007"))
    c.until(lambda: all(status(collective, name)["amendments"] for name in "bc"))
    amend(collective, "--refuse", name="c")
    amend(collective, "--accept", name="b")
    c.until(lambda: "Taking a break: amendment 1 is in effect, and you have refused it" in c.output)
    organizer.advances(3)
    (last,) = (event["step"] for event in organizer.events("amended"))
    assert all(event["step"] <= last for event in c.events("computed"))
    agree(peers)


@pytest.mark.parametrize("lost", ["nothing", "answers", "folder"])
def test_nobody_trains_on_new_data_without_having_agreed_to_it(collective, lost):
    shutil.copy(Path(__file__).parents[2] / "examples" / "records.py", collective.folder)
    for name in "old.bin", "new.bin":
        (collective.folder / name).write_bytes(random.Random(name).randbytes(2048 * 64))
    collective.found(min_peers=4, task={"name": "records:make", "data": ["old.bin"]})
    peers = organizer, _, b, c = gather(collective, ("--any-data",), (), ())
    assert "each volunteer's word" in amend(collective, edited(collective, "old.bin", "new.bin"))
    b.until(lambda: [notice["lacking"] for notice in status(collective, "b")["amendments"]] == [1])
    organizer.advances(20)
    assert not organizer.events("amended") and "new data" in status(collective, "b")["objection"]
    assert "swarmgrad amend --accept" in b.output
    amend(collective, "--accept", name="b")
    c.until(lambda: "Taking a break: amendment 1 is in effect, and new data needs your word" in c.output)
    c.process.kill()
    c.wait()
    lines = []
    if lost == "answers":
        (c.home / ANSWERS).unlink()
    elif lost == "folder":
        gone = c.home.rename(collective.folder / "gone")
        c.home.mkdir()
        Home(gone).key_file.rename(Home(c.home).key_file)
        renewal = collective.succeed("invite", "--home", organizer.home, "--renew").strip()
        lines = [collective.renewed("c", "organizer", renewal)]
    peers.append(c := collective.join("c", *lines))
    c.until(lambda: "new data needs your word" in c.output or c.events("computed"))
    assert not c.events("computed")
    organizer.advances(3)
    (last,) = (event["step"] for event in organizer.events("amended"))
    assert all(event["step"] <= last for event in peers[3].events("computed"))
    amend(collective, "--accept", name="c")
    c.until(lambda: any(event["step"] > last for event in c.events("computed")))
    agree(peers)
    assert "amend --accept" not in organizer.output


def test_a_member_founds_no_successor_on_data_that_it_has_not_accepted(collective):
    shutil.copy(Path(__file__).parents[2] / "examples" / "records.py", collective.folder)
    for name in "old.bin", "new.bin":
        (collective.folder / name).write_bytes(random.Random(name).randbytes(2048 * 64))
    collective.found(min_peers=4, task={"name": "records:make", "data": ["old.bin"]})
    peers = *_, c = gather(collective, ("--any-data",), ("--any-data",), ("--archive",))
    amend(collective, edited(collective, "old.bin", "new.bin"))
    c.until(lambda: "Taking a break: amendment 1 is in effect" in c.output)
    for peer in peers:
        peer.process.kill()
        peer.wait()
    (file := collective.folder / "more.toml").write_text('name = "test"\nsteps = 200000')
    done = collective.command("init", file, "--from", c.home, "--address", collective.address())
    assert done.returncode == 2 and "amend --accept" in done.stderr and not Home(c.home).run().origin


def test_members_lift_the_pause_of_an_organizer_that_has_gone(collective):
    collective.found(min_peers=4)
    organizer, *members = gather(collective, *(("--address", collective.address()) for _ in range(3)))
    amend(collective, "--pause")
    for peer in members:
        peer.until(lambda peer=peer: status(collective, peer.home.name)["condition"] == "paused")
    organizer.process.kill()
    for peer in members:
        amend(collective, "--resume", name=peer.home.name)
    for peer in members:
        peer.advances()


def _words(seed, count):
    chance = random.Random(seed)
    letters = "abcdefgh" if seed else "stuvwxyz"
    return " ".join("".join(chance.choices(letters, k=chance.randint(2, 7))) for _ in range(count))


@pytest.mark.parametrize("local_steps", [1, 3])
def test_a_language_model_goes_on_with_other_text(collective, local_steps):
    pytest.importorskip("torch")
    for seed, name in enumerate(("old.txt", "new.txt")):
        (collective.folder / name).write_text(_words(seed, 20_000 + 60_000 * seed))
    task = {"name": "text", "data": "old.txt", "width": 16, "layers": 1, "context": 16, "batch": 4}
    collective.found(min_peers=2, task=task | {"local_steps": local_steps})
    peers = organizer, member = gather(collective, ("--archive", "--any-data"))
    rate = "[optimizer]\nlearning_rate = 0.004"
    assert "data" not in amend(collective, edited(collective, tail=rate)).partition("The amendment")[2]
    member.until(lambda: member.events("amended"))
    assert "the data is new" in amend(collective, edited(collective, "old.txt", "new.txt", rate))
    member.until(lambda: len(member.events("amended")) == 2)
    peers.append(newcomer := collective.join("d", *collective.invite()))
    newcomer.until(lambda: newcomer.events("computed"))
    changed = member.events("amended")[-1]["time"]
    member.until(lambda: sum(event["time"] > changed for event in member.events("applied")) >= 100)
    amend(collective, "--end")
    assert [peer.wait() for peer in peers] == [0] * 3, organizer.output
    assert organizer.events("loss")[-1]["loss"] < 3  # On held-out text with other letters than the first.
    last = agree(peers)[organizer.step]
    assert "No fault found" in collective.succeed("verify", member.home)
    assert last in collective.succeed("export", newcomer.home, collective.folder / "model.safetensors")


SCRIPT = """
import torch
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

@training_script
def make(setup):
    rows = torch.tensor([[float(x) for x in line.split()] for line in (setup.folder / "rows.txt").open()])
    loader = torch.utils.data.DataLoader(rows, batch_size=8, shuffle=True)
    model = torch.nn.Linear(2, 1)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.05)
    loss = lambda batch: ((model(batch[:, :2]) - batch[:, 2:]) ** 2).mean()
    return ScriptTask(setup, model, loss, loader, torch.utils.data.DataLoader(rows, 50), optimizer, epochs=9)
"""


def test_a_script_gets_other_files_but_no_other_code(collective):
    pytest.importorskip("torch")

    def write_rows(slope):
        points = [(random.Random(n).random(), random.Random(-n - 1).random()) for n in range(200)]
        (collective.folder / "rows.txt").write_text("\n".join(f"{x} {y} {slope * x * y}" for x, y in points))

    (script := collective.folder / "fit.py").write_text(SCRIPT)
    write_rows(2)
    collective.found(min_peers=2, task={"name": "fit:make", "data": "rows.txt", "without_loop": True})
    peers = organizer, member = gather(collective, ())
    write_rows(-30)
    script.write_text(SCRIPT + "OTHER = 1\n")
    refused = collective.command("amend", edited(collective), "--home", organizer.home)
    assert "cannot change the task's code" in refused.stderr
    script.write_text(SCRIPT)
    assert "the data is new" in amend(collective, edited(collective))
    member.until(lambda: status(collective, "a")["amendments"])
    amend(collective, "--accept", name="a")
    member.until(lambda: member.events("amended"))
    peers.append(newcomer := collective.join("d", *collective.invite()))
    newcomer.until(lambda: newcomer.events("computed"))
    amend(collective, "--end")
    assert [peer.wait() for peer in peers] == [0] * 3, organizer.output
    assert agree(peers)[member.step] in collective.succeed("export", member.home, script.with_name("m"))


TEXT = '[task]\nname = "text"\nwidth = 64\nlayers = 2\n'
HOMES = "[expect]\npeers = 40\nupload_mbit = 5\n"


@pytest.mark.parametrize(
    "tables",
    [
        f"steps = 6400\n{TEXT}{HOMES}",
        f"steps = 6400\n{TEXT}local_steps = 1\n{HOMES}",
        f"steps = 6400\n{TEXT}[expect]\npeers = 400\n[rules]\nmax_invitations = 500\n",
        f"epochs = 6400\n{TEXT}{HOMES}",
        f'steps = 6400\n[task]\nname = "synthetic"\nfloats = 2000000\n{HOMES}',
    ],
    ids=["rounds", "single steps", "a crowd", "epochs", "synthetic"],
)
def test_the_file_means_what_it_meant_whatever_init_has_chosen(tmp_path, cli, tables):
    pytest.importorskip("torch")
    (file := tmp_path / "run.toml").write_text(f'name = "test"\n{tables}')
    home = Home(tmp_path / "home")
    cli("init", file, "--home", home.path, "--address", "127.0.0.1:1")
    with closing(Reader(home)) as reader, drafts(home) as draft:
        assert read_change(file, reader, draft, 0, print) == Change()
        file.write_text(file.read_text().replace("6400", "12800"))
        change = read_change(file, reader, draft, 0, print)
    assert change.steps == pytest.approx(2 * home.run().steps, rel=0.25) and change.data is None


def test_a_local_swarm_stops_where_an_amendment_ends_it(collective):
    folder, words = collective.folder / "swarm", "--task synthetic --floats 500 --peers 4 --steps 1000000"
    with ThreadPoolExecutor() as pool:
        running = pool.submit(collective.succeed, "local", "--dir", folder, *words.split())
        log = folder / "peers/0/events.jsonl"
        while not (running.done() or (log.exists() and '"applied"' in log.read_text())):
            time.sleep(0.1)
        amend(collective, "--end", name="swarm/peers/0")
        running.result()
    assert (
        json.loads((folder / "report.json").read_text())["steps"]
        == status(collective, "swarm/peers/1")["steps"]
    )
