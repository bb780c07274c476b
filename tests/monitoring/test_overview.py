import io
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import closing

import pytest

from swarmgrad.cli.main import main
from swarmgrad.cli.narrator import Narrator
from swarmgrad.node import events
from swarmgrad.node.events import EventLog
from swarmgrad.node.home import Home
from swarmgrad.node.overview import chain, log
from swarmgrad.node.overview.log import Log
from swarmgrad.node.overview.timing import split
from swarmgrad.node.overview.watcher import Watcher
from swarmgrad.node.settings import Settings
from swarmgrad.node.storage.store import Store


def look(home):
    with closing(Watcher(home)) as watcher:
        return watcher.look()


def named(recording, name):
    return [event for event in recording.events if event["event"] == name]


def test_the_overview_agrees_with_the_peer(recording, home):
    seen, state, applied = look(home), recording.state, named(recording, "applied")[-1]
    assert (seen.step, seen.height) == (state.training.step, state.height)
    assert (seen.running, seen.condition) == (False, "stopped")
    assert (seen.crews.last_step, seen.crews.full_step) == (applied["batches"], 20)
    assert seen.crews.recent_shares == [
        (each["step"], each["batches"] / 20) for each in named(recording, "applied")
    ]
    assert (
        seen.crews.count
        == len({row.crew for row in seen.peers} - {None})
        == len(state.training.current.crews)
    )
    assert seen.losses == [(step, 100 / step) for step in range(1, state.training.step + 1)]
    assert sum(seen.phases.values()) == pytest.approx(seen.step_seconds)
    assert seen.phases["compute"] == pytest.approx(
        recording.simulation.hosts[0].profile.gradient_seconds, rel=0.3
    )
    assert [row.standing for row in seen.peers] == ["voting"] * 17 + ["banned"] * 3
    assert [row.peer for row in seen.peers if not row.address] == [3]
    assert seen.peers[17].crew is None and seen.peers[0].used > 0.9


def test_each_ban_comes_with_its_evidence(recording, home):
    bans = {ban.peer: ban for ban in look(home).bans}
    told = {event["peer"]: event["height"] for event in named(recording, "banned")}
    assert {peer: ban.height for peer, ban in bans.items()} == told and len(told) == 3
    for peer, ban in bans.items():
        assert peer in ban.signers and ban.right_result not in ("", ban.wrong_result)


def test_following_a_ledger_ends_where_reading_it_afresh_does(recording, home, tmp_path):
    growing = recording.write(Home(tmp_path / "growing"), 1)
    with closing(Watcher(growing)) as watcher:
        for height in range(1, recording.state.height + 1):
            recording.write(growing, height)
            seen = watcher.look()
            assert seen.height == height
        fresh = look(home)
        assert (seen.peers, seen.bans, seen.recent_steps) == (fresh.peers, fresh.bans, fresh.recent_steps)

        recording.write(growing, 1)
        assert (watcher.look().height, watcher.look().bans) == (1, [])


@pytest.mark.parametrize("most", [4, 2000])
def test_a_long_ledger_is_entered_at_a_stored_state(home, monkeypatch, most):
    replayed = look(home)
    monkeypatch.setattr(chain, "RECENT_BLOCKS", 4)
    monkeypatch.setattr(chain, "MOST_BLOCKS", most)
    jumped = look(home)
    assert [row.batches for row in jumped.peers] == [row.batches for row in replayed.peers]
    assert [ban.wrong_result for ban in jumped.bans] == [ban.wrong_result for ban in replayed.bans]
    shares = jumped.crews.recent_shares
    assert bool(shares) == (most > 4) and set(shares) < set(replayed.crews.recent_shares)


def test_a_second_look_reads_no_old_blocks(home, monkeypatch):
    with closing(Watcher(home)) as watcher:
        height, starts, records = watcher.look().height, [], Store.records
        monkeypatch.setattr(Store, "records", lambda *given: starts.append(given[1]) or records(*given))
        watcher.look()
    assert min(starts) > height


def test_looking_changes_nothing(home):
    def contents():
        return {path: path.read_bytes() for path in home.path.rglob("*") if path.is_file()}

    before = contents()
    look(home)
    assert contents() == before


def test_a_reused_process_id_is_not_the_peer(home):
    for text in (f"{os.getppid()}\n", "", "-1", "9" * 30):
        home.pid_file.write_text(text)
        assert not look(home).running


@pytest.mark.parametrize(
    ("marks", "expected"),
    [
        ({"applied": 1, "computed": 3, "planned": 7}, [1, 2, 4, 3]),
        ({"applied": 1, "computed": 9, "planned": 7}, [1, 6, 0, 3]),
        ({"applied": 1, "computed": 1, "job": 2, "planned": 7}, [1, 2, 6, 1]),
        ({"applied": 1, "planned": 7}, [1, 0, 6, 3]),
        ({"applied": 12}, [10, 0, 0, 0]),
    ],
)
def test_phases_add_up_though_marks_are_late_or_missing(marks, expected):
    assert list(split(10, marks).values()) == expected


def test_the_log_is_followed_through_rotation_and_damage(tmp_path, monkeypatch):
    monkeypatch.setattr(events, "ROTATE_BYTES", 1000)
    path = tmp_path / "events.jsonl"
    path.write_bytes(b'[]\n{"event":"loss"}\n{"event":"committed","step":"x"}\n\xff\n{"event":"lo')
    reader = Log(path)
    reader.refresh()
    with closing(EventLog(path)) as writer:
        for step in range(100):
            writer.write("loss", {"step": step, "loss": step / 2})
            if step % 7 == 1:
                reader.refresh()
        assert reader.curve.points() == [(step, step / 2) for step in range(100)]
        writer.write("loss", {"step": 100, "loss": float("nan")})
    reader.refresh()
    assert reader.loss is None


def test_a_half_written_line_is_read_once_it_is_whole(tmp_path):
    reader = Log(path := tmp_path / "events.jsonl")
    for part in ('{"event":"loss","step":1,', '"loss":2.5,"time":0}\n'):
        with path.open("a") as file:
            file.write(part)
        reader.refresh()
    assert reader.curve.points() == [(1, 2.5)]


def test_a_long_log_keeps_its_whole_curve_and_its_rare_events(tmp_path, monkeypatch):
    monkeypatch.setattr(log, "DETAILED_BYTES", 2000)
    with closing(EventLog(path := tmp_path / "events.jsonl")) as writer:
        writer.write("banned", {"peer": 4})
        for step in range(5000):
            writer.write("committed", {"step": step})
            writer.write("applied", {"step": step})
            writer.write("loss", {"step": step, "loss": 1.0})
    reader = Log(path)
    reader.refresh()
    steps = [step for step, _ in reader.curve.points()]
    assert steps == [*range(0, 5000, 16), 4999]
    assert reader.happenings[0].peer == 4 and reader.steps[-1].step == 4999


def test_the_condition_follows_what_the_peer_says(tmp_path):
    reader = Log(path := tmp_path / "events.jsonl")
    with closing(EventLog(path)) as writer:
        for name, fields, expected in [
            ("started", {}, ("starting", "")),
            ("unreachable", {"reason": "refused"}, ("waiting", "refused")),
            ("committed", {"step": 1}, ("starting", "catching up")),
            ("resumed", {"step": 1}, ("training", "")),
            ("committed", {"step": 5}, ("training", "")),
            ("committed", {"step": 6}, ("training", "catching up")),
            ("replayed", {"step": 6}, ("training", "catching up")),
            ("committed", {"step": 7}, ("training", "")),
            ("paused", {"reason": "few"}, ("paused", "few")),
            ("unpaused", {"reason": ""}, ("training", "")),
            ("disk", {"reason": "full", "time": 1e12}, ("training", "")),
            ("failed", {"reason": "bug"}, ("failed", "bug")),
        ]:
            event = writer.write(name, fields)
            reader.refresh()
            assert reader.condition(event["time"]) == expected


def test_the_condition_names_the_data_that_the_peer_still_waits_for(tmp_path):
    reader = Log(path := tmp_path / "events.jsonl")
    with closing(EventLog(path)) as writer:
        writer.write("started", {})
        at = writer.write("awaiting_data", {"reason": "shards/00 is missing"})["time"]
    reader.refresh()
    assert reader.condition(at + 6) == ("starting", "shards/00 is missing")
    assert reader.condition(at + 60) == ("starting", "")


def test_news_that_repeats_itself_is_shown_once(tmp_path):
    reader = Log(path := tmp_path / "events.jsonl")
    with closing(EventLog(path)) as writer:
        for name in "started", *["downloading"] * 50, "loaded", "downloading":
            writer.write(name, {"step": 0})
    reader.refresh()
    assert [news.event for news in reader.happenings] == ["started", "downloading", "loaded", "downloading"]


def test_a_pause_does_not_spoil_the_step_time_that_join_shows(recording):
    narrator = Narrator(io.StringIO(), Settings())
    narrator.ctx = recording.simulation.hosts[0].peer.ctx
    last = recording.state.training.step
    for step in range(last - 10, last + 1):
        narrator({"event": "applied", "step": step, "time": 0.25 * step + 600 * (step > last - 3)})
    assert "0.25 s a step" in narrator.progress(narrator.ctx)


def test_steps_that_a_peer_only_catches_up_with_give_no_step_time(recording):
    narrator = Narrator(io.StringIO(), Settings())
    narrator.ctx, last = recording.simulation.hosts[0].peer.ctx, recording.state.training.step
    for step in range(last - 10, last - 1):
        narrator({"event": "replayed", "step": step, "time": step / 1000})
    narrator({"event": "resumed", "step": last - 2, "time": 5})
    for step, at in (last - 1, 10), (last, 70):
        narrator({"event": "applied", "step": step, "time": at})
    assert "60.00 s a step" in narrator.progress(narrator.ctx)


def test_a_long_silence_is_a_pause(recording, home):
    (reader := Log(home.events_file)).refresh()
    last = named(recording, "applied")[-1]["time"]
    assert reader.condition(last + 1) == ("training", "")
    assert reader.condition(last + 600) == ("paused", "no step has come for 600 seconds")


def test_status_keeps_strangers_text_inert(recording, home, capsys):
    assert main(["status", str(home.path)]) == 0
    lines = capsys.readouterr().out.split("\n")
    assert all(line.isprintable() for line in lines)
    assert "<img src=x" in lines[0] and "forged 1" in lines[0]
    assert [line.split()[1] for line in lines if line.startswith("Peer ") and "banned" in line] == [
        str(event["peer"]) for event in named(recording, "banned")
    ]

    assert main(["status", "--json", str(home.path)]) == 0
    text = capsys.readouterr().out
    assert text.rstrip("\n").isprintable()
    assert (json.loads(text)["name"], json.loads(text)["peers"][1]["address"]) == (
        recording.name,
        recording.address,
    )


@pytest.mark.parametrize("command", ["status", "dashboard"])
def test_another_folder_is_refused_in_one_line(command, tmp_path, capsys):
    assert main([command, str(tmp_path)]) == 2
    (line,) = capsys.readouterr().err.splitlines()
    assert "is not a peer's folder" in line


def until(find):
    """The suite's timeout ends a wait that is in vain."""
    while not (found := find()):
        time.sleep(0.05)
    return found


def test_a_real_peer_is_seen_to_train_pause_and_stop(tmp_path):
    options = ["--task", "synthetic", "--floats", "1000", "--peers", "2", "--steps", "1000000"]
    swarm = subprocess.Popen(
        [sys.executable, "-m", "swarmgrad", "local", *options, "--dir", tmp_path / "run"]
    )
    home, other = (Home(tmp_path / "run" / "peers" / name) for name in "01")
    try:
        until(lambda: other.events_file.exists() and home.events_file.exists())
        with closing(Watcher(home)) as watcher:
            until(lambda: watcher.look().step > 40 and watcher.look().condition == "training")
            assert (watcher.look().me, watcher.look().running) == (0, True)
            assert watcher.look().resources.links == 1

            os.kill(pid := int(other.pid_file.read_text()), signal.SIGSTOP)
            try:
                until(lambda: look(other).condition == "paused")
                copy = Home(shutil.copytree(other.path, tmp_path / "copy"))
                assert not look(copy).running
            finally:
                os.kill(pid, signal.SIGCONT)

            swarm.send_signal(signal.SIGINT)
            swarm.wait()
            assert (watcher.look().condition, watcher.look().height) == ("stopped", look(home).height)
    finally:
        swarm.send_signal(signal.SIGINT)
        swarm.wait()


def log_of(tmp_path, *lines):
    (path := tmp_path / "events.jsonl").write_text(
        "".join(json.dumps({"time": 0} | line) + "\n" for line in lines)
    )
    (log := Log(path)).refresh()
    return log


def step(number, time):
    """A step's block, and the peer's events up to the next."""
    yield {"event": "committed", "step": number, "time": time}
    yield {"event": "replayed", "step": number, "time": time + 0.1}
    yield {"event": "computed", "step": number + 1, "time": time + 0.3}
    yield {"event": "committed", "step": number, "time": time + 0.8}
    yield {"event": "planned", "step": number + 1, "time": time + 0.8}


def test_the_organizers_short_pause_is_not_taken_for_a_slow_step(tmp_path):
    amended = {"event": "amended", "number": 1, "step": 2, "time": 3}
    log = log_of(tmp_path, *step(1, 1), *step(2, 2), amended, *step(3, 10), *step(4, 11))
    assert [step.paused for step in log.steps] == [False, True, False]


def test_a_pause_is_marked_and_waiting_is_not_computing(tmp_path):
    log = log_of(tmp_path, *step(1, 1), *step(2, 2), *step(3, 52), *step(4, 53))
    assert [step.paused for step in log.steps] == [False, True, False]
    assert log.steps[0].phases == pytest.approx({"apply": 0.1, "compute": 0.2, "wait": 0.5, "exchange": 0.2})


def test_blocks_without_a_step_do_not_hide_a_stall(tmp_path):
    ticks = [{"event": "committed", "step": 3, "time": time} for time in (13, 23)]
    log = log_of(tmp_path, {"event": "resumed", "step": 0}, *step(1, 1), *step(2, 2), *step(3, 3), *ticks)
    assert log.condition(24) == ("paused", "no step has come for 21 seconds")


def test_neither_the_first_step_nor_old_blocks_are_timed(tmp_path):
    blocks = [{"event": "committed", "step": number, "time": 50} for number in (0, 1, 2, 3)]
    assert not log_of(tmp_path, *blocks).steps


def test_a_download_shows_its_progress_while_blocks_come(tmp_path):
    progress = {"event": "downloaded", "step": 64, "pieces": 1200}
    log = log_of(tmp_path, {"event": "downloading"}, progress, {"event": "committed", "step": 70})
    assert log.condition(2) == ("starting", "fetching a checkpoint: 1,200 pieces are left")
