import os
import pty
import re
import shutil
import signal
import socket
import subprocess
import sys
import urllib.request
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader, stored_view
from swarmgrad.node.inspect.verification import verify
from swarmgrad.node.setup.capacity import least_disk
from swarmgrad.node.setup.invitations import read_invite

TASK = """
import os

import numpy as np

from swarmgrad.tasks import Task, task_factory


class Bowl(Task):
    def initial(self):
        return np.full(50, float(os.environ.get("START", 1)), np.float32)

    def gradient(self, parameters, seed, share):
        noise = np.random.default_rng(list(seed)).standard_normal(50, np.float32)
        return (parameters + noise) * np.float32(os.environ.get("SKEW", 1))

    def loss(self, parameters):
        return float(parameters @ parameters)


@task_factory
def make(setup):
    return Bowl()
"""


def view_of(peer):
    with closing(Reader(Home(peer.home))) as reader:
        return reader.view()


def assert_agreed(*peers):
    """Each folder verifies, and no two peers logged different hashes for a step."""
    hashes = {}
    for peer in peers:
        verify(Home(peer.home))
        for event in peer.events("applied"):
            assert hashes.setdefault(event["step"], event["state_hash"]) == event["state_hash"]


def refusal(peer):
    assert peer.wait() == 2 and "Traceback" not in peer.output, peer.output
    return peer.output.splitlines()[-1]


def test_a_run_ends_everywhere_and_the_same_command_finds_it_ended(collective):
    collective.found(steps=40, min_peers=3, name="\x1b]0;title\x07{name}")
    first, second = collective.invite(2)
    peers = [
        collective.join("organizer"),
        collective.join("a", first, "--address", collective.address()),
        collective.join("b", second[:100], second[100:], "--upload-mbit", 50),
    ]
    for peer in peers:
        assert peer.wait() == 0, peer.output
        assert peer.step == 40 and "Step 40 of 40" in peer.output and "\x1b" not in peer.output
    assert_agreed(*peers)
    again = collective.join("b", second)
    assert again.wait() == 0 and "The run has ended" in again.output
    assert Home(again.home).settings().upload_mbit == 50


def test_the_run_outlives_its_organizer(collective):
    collective.found(checkpoint_steps=8)
    first, second, third = collective.invite(3)
    organizer = collective.join("organizer")
    a = collective.join("a", first, "--address", collective.address()).takes_part()
    b = collective.join("b", second).takes_part()
    b.advances(20)
    organizer.leave(signal.SIGTERM)
    assert organizer.events("stopped")[0]["seat_released"]
    b.advances()

    assert "only the run's organizer" in collective.command("invite", "--home", a.home).stderr
    renewed = collective.succeed("invite", "--home", b.home, "--renew", third)
    late = collective.join("late", renewed).takes_part()
    late.advances()
    assert view_of(late).voters == {1, 2, 3}
    # It may have applied the first steps before it learnt how far behind it was.
    checkpoint = late.events("loaded")[-1]["step"]
    assert checkpoint > 8 and checkpoint not in {event["step"] for event in late.events("applied")}
    # It is running, so it may have saved its latest blocks before it has their aggregates.
    gaps = rf"certificates alone: steps \d+ to {checkpoint}(?:, (\d+)(?: to \d+)?)? \(this peer never held"
    applied = late.step
    found = re.search(gaps, collective.succeed("verify", late.home))
    assert found and (found[1] is None or int(found[1]) > applied)
    assert "Wrote step" in collective.succeed("export", late.home, collective.folder / "m.safetensors")
    assert_agreed(organizer, a, b, late)


def test_a_peer_leaves_and_returns_at_another_address(collective):
    collective.found()
    invite, other = collective.invite(2)
    organizer = collective.join("organizer")
    a = collective.join("a", invite, "--address", collective.address()).takes_part()
    b = collective.join("b", other).takes_part()
    a.leave()
    organizer.advances()

    moved = collective.address()
    a = collective.join("a", invite, "--address", moved).takes_part()
    a.advances()
    assert view_of(organizer).membership.members[1].address == moved
    assert "a peer is running" in refusal(collective.join("a", "--behind-nat"))

    # Killed, it keeps its seat, so the other must find it again before another step can be taken.
    a.process.kill()
    organizer.until(lambda: "Paused: 2 of my 3 voters" in organizer.output)
    a = collective.join("a", "--behind-nat").takes_part()
    organizer.until(lambda: view_of(organizer).membership.members[1].address == "")
    a.advances()
    assert_agreed(organizer, a, b)


def test_a_peer_with_only_its_key_left_comes_back_as_itself(collective):
    collective.found(checkpoint_steps=8, min_peers=4)
    invites = collective.invite(3)
    organizer = collective.join("organizer")
    peers = [collective.join(f"p{n}", invites[n], "--address", collective.address()) for n in range(3)]
    lost = peers[0].takes_part()
    lost.advances(10)
    lost.process.kill()
    lost.wait()
    for path in lost.home.iterdir():
        if path.name not in ("key", "events.jsonl"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    organizer.advances(20)
    back = collective.join("p0", collective.renewed("p0", "p1", invites[0])).takes_part()
    back.advances()
    assert back.events("resumed")[0]["step"] >= lost.events("applied")[9]["step"]
    assert len(view_of(back).membership.members) == 4
    assert_agreed(organizer, back)


def test_a_peer_that_prunes_verifies_while_it_runs(collective):
    collective.found(checkpoint_steps=4)
    least = least_disk((home := Home(collective.folder / "organizer")).run(), home.settings())
    peer = collective.join("organizer", "--disk-gb", (least + 1000) / 1e9)
    # The first steps stay for as long as one of them has the lowest loss.
    peer.until(lambda: min(((e["loss"], e["step"]) for e in peer.events("loss")), default=(0, 0))[1] > 4)
    peer.advances(60)
    for _ in range(5):
        assert 1 not in verify(Home(peer.home)).replayed
    peer.process.kill()
    peer.wait()
    assert verify(Home(peer.home)).replayed[-1] >= peer.step


def test_a_peer_with_its_own_last_step_leaves_the_others_training(collective):
    collective.found(min_peers=3)
    organizer = collective.join("organizer")
    collective.join("other", *collective.invite())
    brief = collective.join("brief", *collective.invite(), "--steps", 10)
    assert brief.wait() == 0 and brief.step >= 10
    organizer.advances(20)


def test_everybody_may_leave_at_once_and_come_back(collective):
    collective.found(min_peers=3)
    first, second = collective.invite(2)
    commands = [("organizer",), ("a", first, "--address", collective.address()), ("b", second)]
    peers = [collective.join(*command, "--steps", 10) for command in commands]
    assert [peer.wait() for peer in peers] == [0, 0, 0]
    saved = max(peer.step for peer in peers)
    for peer in (again := [collective.join(*command) for command in commands]):
        peer.takes_part().advances()
        assert peer.events("resumed")[0]["step"] >= saved
    assert_agreed(*peers, *again)


def test_a_repaired_peer_fetches_what_it_needs_and_verifies_again(collective):
    collective.found(steps=40, min_peers=2)
    organizer, a = collective.join("organizer", "--stay"), collective.join("a", *collective.invite())
    assert a.wait() == 0
    for pack in ("aggregate.3", "checkpoint.32", "aggregate.35"):
        path = next(a.home.glob(f"packs/{pack}.*"))
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= 1
        path.write_bytes(data)
    assert collective.command("verify", a.home).returncode == 1
    assert collective.join("a", "--repair").wait() == 0
    assert verify(Home(a.home)).replayed == [1, 2, *range(33, 41)]
    organizer.leave()


def test_a_second_interrupt_stops_a_peer_that_cannot_leave(collective):
    collective.found()
    organizer = collective.join("organizer")
    a = collective.join("a", *collective.invite()).takes_part()
    organizer.process.send_signal(signal.SIGSTOP)
    a.process.send_signal(signal.SIGINT)
    a.until(lambda: a.events("leaving"))
    a.leave()
    assert not a.events("stopped")


def test_anyone_may_join_an_open_run_with_any_members_string(collective):
    collective.found(admission="open")
    organizer = collective.join("organizer")
    a = collective.join("a", *collective.invite(), "--address", collective.address())
    a.until(lambda: a.events("computed"))
    (text,) = collective.invite(name="a")
    assert read_invite(text).secret is None and len(read_invite(text).contacts) == 2
    b = collective.join("b", text).takes_part()
    assert_agreed(organizer, a, b)


def test_other_initial_parameters_are_replaced_by_the_founders(collective):
    (collective.folder / "bowl.py").write_text(TASK)
    collective.found(task={"name": "bowl:make"}, steps=10, min_peers=2)
    organizer = collective.join("organizer")
    other = collective.join("other", *collective.invite(), START="2")
    assert other.wait() == organizer.wait() == 0
    assert "Downloading the model of step 0" in other.output
    assert other.events("applied")[-1]["state_hash"] == organizer.events("applied")[-1]["state_hash"]
    assert "steps 1 to 10" in collective.succeed("verify", other.home)
    # Without the task's code, the stored initial parameters still allow a full replay.
    assert verify(Home(other.home)).replayed == list(range(1, 11))
    for path in organizer.home.glob("packs/initial.*"):
        path.unlink()
    assert "initial parameters" in collective.command("verify", organizer.home).stderr


def test_an_unfit_machine_takes_no_seat_and_keeps_its_invitation(collective):
    (collective.folder / "bowl.py").write_text(TASK)
    collective.found(task={"name": "bowl:make"})
    organizer, (invite,) = collective.join("organizer"), collective.invite()
    assert "bowl is not installed" in refusal(collective.join("a", invite, PYTHONPATH=""))
    assert not (collective.folder / "a").exists()
    assert "not reproduce the run's" in refusal(collective.join("a", invite, SKEW="1.5"))
    organizer.advances()
    collective.join("b", invite).takes_part()


def test_mistakes_say_what_to_do(collective):
    collective.found()
    assert "give an invitation" in refusal(collective.join("a"))
    first, second = collective.invite(2)
    organizer = collective.join("organizer")
    collective.join("a", first).takes_part()
    assert "has been used: ask the organizer" in refusal(collective.join("b", first))
    with socket.create_server(("127.0.0.1", 0)) as taken:
        address = f"127.0.0.1:{taken.getsockname()[1]}"
        assert "is in use" in refusal(collective.join("b", second, "--address", address))
    assert "raise --disk-gb" in refusal(collective.join("b", "--disk-gb", 0))
    other_run = replace(read_invite(second), run_id=bytes(32))
    assert "another run" in refusal(collective.join("b", other_run))
    collective.join("b", "--behind-nat").takes_part()
    organizer.advances()


def test_the_dashboard_and_tensorboard_come_with_the_peer(collective):
    pytest.importorskip("tensorboard")
    collective.found()
    port, logs = collective.address().split(":")[1], collective.folder / "logs"
    peer = collective.join("organizer", "--dashboard", port, "--tensorboard", logs)
    peer.advances()
    assert f"http://127.0.0.1:{port}" in peer.output
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as page:
        assert b"swarmgrad_" in page.read()
    peer.leave()
    assert any(path.stat().st_size for path in logs.iterdir())


def test_a_terminal_gets_one_progress_line(collective):
    collective.found(steps=30)
    screen, terminal = pty.openpty()
    line = [sys.executable, "-m", "swarmgrad", "join", "--home", collective.folder / "organizer"]
    with subprocess.Popen(line, stdout=terminal) as process, open(screen, "rb", 0) as display:
        os.close(terminal)
        shown = b""
        with suppress(OSError):
            while part := display.read(4096):
                shown += part
    assert process.returncode == 0 and b"\r\x1b[KStep 1 of 30" in shown and shown.count(b"\n") < 8


def test_a_fine_tune_is_exported_for_transformers(collective):
    transformers, tokenizers = pytest.importorskip("transformers"), pytest.importorskip("tokenizers")
    folder, text = collective.folder, "".join(f"Line {n} tells a tale.\n" for n in range(400))
    (folder / "story.txt").write_text(text)
    trainer = tokenizers.ByteLevelBPETokenizer()
    trainer.train_from_iterator([text], vocab_size=300, show_progress=False)
    backend = tokenizers.Tokenizer.from_str(trainer.to_str())
    transformers.PreTrainedTokenizerFast(tokenizer_object=backend).save_pretrained(folder / "tiny")
    sizes = {"n_layer": 1, "n_head": 2, "n_embd": 32, "n_positions": 32, "bos_token_id": 0, "eos_token_id": 0}
    before = transformers.GPT2LMHeadModel(transformers.GPT2Config(vocab_size=300, **sizes)).eval()
    before.save_pretrained(folder / "tiny")
    task = {"name": "hf", "model": "tiny", "data": "story.txt", "context": 16}
    collective.found(task=task, steps=30, min_peers=2)
    shutil.rmtree(folder / "tiny")
    organizer, volunteer = collective.join("organizer"), collective.join("volunteer", *collective.invite())
    assert volunteer.wait() == organizer.wait() == 0, volunteer.output

    collective.succeed("export", volunteer.home, folder / "tuned")
    after = transformers.AutoModelForCausalLM.from_pretrained(folder / "tuned")
    tokens = transformers.AutoTokenizer.from_pretrained(folder / "tuned")(
        text[:40], return_tensors="pt"
    ).input_ids
    assert after(tokens, labels=tokens).loss < before(tokens, labels=tokens).loss
    assert after.generate(tokens, min_new_tokens=4, max_new_tokens=4).shape[1] == tokens.shape[1] + 4
    shard = next((volunteer.home / "shards").iterdir())
    shard.write_bytes(shard.read_bytes()[:-1])
    assert shard.name in collective.command("verify", volunteer.home).stderr


def test_a_missing_device_is_refused_before_anything_is_downloaded(collective):
    collective.found(task={"name": "text", "width": 16, "layers": 1}, min_peers=2)
    collective.join("organizer")
    assert "cannot use the device" in refusal(
        collective.join("a", *collective.invite(), "--device", "abacus")
    )
    assert not (collective.folder / "a").exists()


def test_only_the_organizer_can_drill_a_run_and_the_attacker_is_banned(collective):
    def drill(organizer):
        homes = "--organizer", collective.folder / organizer, "--home", collective.folder / "liar"
        return collective.command("sign-flip", *homes, module="swarmgrad.lab.drill")

    collective.found(min_peers=4)
    organizer = collective.join("organizer")
    others = [collective.join(name, invite) for name, invite in zip("abc", collective.invite(3), strict=True)]
    others[0].takes_part().advances()
    assert "only a run's organizer" in drill("a").stderr
    assert drill("organizer").returncode == 0
    organizer.until(lambda: organizer.events("banned"))
    assert [ban["peer"] for ban in organizer.events("banned")] == [4]
    organizer.advances()
    collective.join("d", *collective.invite()).takes_part()
    assert stored_view(Home(collective.folder / "d")).state.admission.unused == 0


def test_a_peer_says_so_while_nobody_has_a_shard(collective):
    (collective.folder / "bowl.py").write_text(TASK)
    (collective.folder / "data.txt").write_text("The organizer alone has this.")
    collective.found(task={"name": "bowl:make", "data": "data.txt"})
    (shard,) = (collective.folder / "organizer" / "shards").iterdir()
    hidden = shard.rename(collective.folder / "hidden")
    collective.join("organizer")
    volunteer = collective.join("a", *collective.invite()).takes_part()
    volunteer.until(lambda: "files: 0 of 1 are here" in volunteer.output)
    hidden.rename(shard)
    volunteer.until((volunteer.home / "shards" / shard.name).exists)
