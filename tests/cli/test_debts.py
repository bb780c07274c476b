"""The commands let a folder go only once real peers have shown sound copies of its data."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from swarmgrad.cli.exporter import RECORD
from swarmgrad.node.overview import shards


def found(collective, batches=641, **rules):
    shutil.copy(Path(__file__).parents[2] / "examples" / "records.py", collective.folder)
    (data := collective.folder / "data.bin").write_bytes(random.Random(0).randbytes(2048 * batches))
    collective.found(task={"name": "records:make", "data": [str(data)]}, **rules)
    return data


def spoil(home):
    path = min(home.glob("shards/006d6b6c04*"))
    path.write_bytes(path.read_bytes()[:-1] + b"?")
    return path


def test_status_counts_only_sound_shards_and_says_which_it_had_no_time_for(collective, cli, monkeypatch):
    found(collective)
    home = collective.folder / "organizer"
    assert "holds 41 of 41 shards\n" in cli("status", home)
    spoil(home)
    assert "holds 40 of 41 shards\n" in cli("status", home)
    monkeypatch.setattr(shards, "CHECK_SECONDS", -1)
    assert "holds 0 of 41 shards, and 41 more that `swarmgrad verify` can check" in cli("status", home)


def test_scheduled_data_counts_in_status_and_keeps_the_organizers_folder(collective):
    data = found(collective, min_peers=3)
    organizer = collective.join("organizer")
    member, _ = (
        collective.join(name, line, "--address", collective.address(), "--any-data")
        for name, line in zip("ab", collective.invite(2), strict=True)
    )
    member.until(lambda: "holds 41 of 41 shards" in collective.command("status", member.home).stdout)
    member.advances()
    data.write_bytes(random.Random(1).randbytes(2048 * 161))
    collective.succeed("amend", collective.folder / "run.toml", "--home", organizer.home, "--at-step", 90_000)
    member.until(lambda: member.events("proposed"))
    organizer.process.send_signal(signal.SIGINT)
    assert organizer.wait() == 2 and "Stopped." not in organizer.output
    left = collective.command("leave", "--home", organizer.home)
    assert left.returncode == 2 and "has left" not in left.stdout
    for said in organizer.output, left.stderr, collective.succeed("status", organizer.home):
        assert "a sound copy of 11 of its shards" in " ".join(said.split())
    assert "holds 41 of 52 shards" in collective.succeed("status", member.home)


def test_a_pause_ends_a_handover_and_the_next_leave_completes_it(collective):
    found(collective, batches=8001)
    organizer = collective.join("organizer", "--upload-mbit", 1)
    archive = collective.join("archive", *collective.invite(), "--archive", "--address", collective.address())
    archive.takes_part()
    organizer.process.send_signal(signal.SIGINT)
    organizer.until(lambda: "Staying until the others have copied" in organizer.output)
    collective.succeed("pause", organizer.home)
    assert organizer.wait() == 2 and "serves no longer, as you paused it" in organizer.output
    collective.succeed("resume", organizer.home)

    settings, usage = organizer.home / "settings.json", organizer.home / "usage.json"
    settings.write_text(json.dumps(json.loads(settings.read_text()) | {"upload_mbit": None}))
    before = json.loads(usage.read_text())["uploaded_bytes"]
    assert "has left the run" in collective.succeed("leave", "--home", organizer.home)
    assert set(os.listdir(organizer.home / "shards")) <= set(os.listdir(archive.home / "shards"))
    assert json.loads(usage.read_text())["uploaded_bytes"] > before + 1_000_000


def test_a_leave_first_writes_the_exports_that_a_killed_peer_still_owes(collective):
    collective.found(min_peers=2)
    exports = collective.folder / "exports"
    organizer = collective.join("organizer", "--export-every", 5, exports, "--steps", 10)
    collective.join("member", *collective.invite(), "--address", collective.address())
    assert organizer.wait() == 0, organizer.output
    earlier = {"exported": 5, "writing": 5}  # As if it had been killed before it could begin the second.
    (exports / RECORD).write_text(json.dumps(json.loads((exports / RECORD).read_text()) | earlier))
    (due := exports / "step-00000010.safetensors").unlink()
    due.mkdir()
    refused = collective.command("leave", "--home", organizer.home)
    assert refused.returncode == 2 and "the exports of step 10 are still due" in refused.stderr
    due.rmdir()
    assert "has left the run" in collective.succeed("leave", "--home", organizer.home) and due.is_file()


def test_a_folder_resumes_although_its_input_stays_open_and_empty(collective):
    collective.found(steps=3)
    home, log = collective.folder / "organizer", collective.folder / "log"
    line = [sys.executable, "-m", "swarmgrad", "join", "-", "--home", home]
    with (
        log.open("w") as output,
        subprocess.Popen(line, stdin=subprocess.PIPE, stdout=output, env=collective.environment) as process,
    ):
        assert process.wait(180) == 0
    assert "No invitation came" in log.read_text() and "Step 3 of 3" in log.read_text()
