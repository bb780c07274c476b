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
    assert (seen.step, seen.height, seen.radius.now) == (
        state.training.step,
        state.height,
        state.training.radii.whole,
    )
    assert (seen.running, seen.condition) == (False, "stopped")
    assert seen.gradients == pytest.approx(applied["gradients"])
    assert seen.losses == [(step, 100 / step) for step in range(1, state.training.step + 1)]
    assert sum(seen.phases.values()) == pytest.approx(seen.step_seconds)
    assert seen.phases["gradient"] == pytest.approx(
        recording.simulation.hosts[0].profile.gradient_seconds, rel=0.3
    )
    assert seen.audits.passed == sum(row.audited for row in seen.peers) >= state.training.step
    assert [row.standing for row in seen.peers] == ["voting"] * 17 + ["banned"] * 3
    assert [row.peer for row in seen.peers if not row.address] == [3]
    assert seen.peers[17].used < 0.5 < seen.peers[0].used


def test_each_ban_comes_with_its_evidence(recording, home):
    bans = {ban.peer: ban for ban in look(home).bans}
    told = {event["peer"]: (event["reason"], event["height"]) for event in named(recording, "banned")}
    assert {peer: (ban.reason, ban.height) for peer, ban in bans.items()} == told

    liar, wolf, two_faced = bans[17], bans[18], bans[19]
    (statement,) = liar.statements
    assert (liar.charge, statement.kind, statement.signer) == ("gradient", "Checked", 17)
    assert liar.exhibits == []
    assert 19 <= liar.jury <= 20 and len(liar.signers) > liar.jury // 3 and liar.accuser != 17
    assert (wolf.accuser, wolf.statements[0].kind, wolf.statements[0].digest) == (18, "Accusation", wolf.case)
    assert [quote.fields["digest"] for quote in two_faced.statements] == ["01" * 32, "02" * 32]
    assert two_faced.case is None


def test_following_a_ledger_ends_where_reading_it_afresh_does(recording, home, tmp_path):
    growing, cases = recording.write(Home(tmp_path / "growing"), 1), set()
    with closing(Watcher(growing)) as watcher:
        for height in range(1, recording.state.height + 1):
            recording.write(growing, height)
            seen = watcher.look()
            assert seen.height == height
            cases |= {case.case for case in seen.cases if case.jury > case.votes_needed > 0}
        fresh = look(home)
        assert (seen.peers, seen.bans, seen.recent_steps) == (fresh.peers, fresh.bans, fresh.recent_steps)
        assert cases >= {ban.case for ban in fresh.bans if ban.case}

        recording.write(growing, 1)
        assert (watcher.look().height, watcher.look().bans) == (1, [])


def test_a_long_ledger_is_entered_at_its_snapshot(home, monkeypatch):
    replayed = look(home)
    monkeypatch.setattr(chain, "REPLAY_BLOCKS", 4)
    with closing(EventLog(home.events_file)) as file:
        file.write("banned", {"peer": 17, "reason": "wrong gradient", "jury": 20})
    jumped = look(home)
    assert (jumped.peers, jumped.radius) == (replayed.peers, replayed.radius)
    assert [ban.statements for ban in jumped.bans] == [ban.statements for ban in replayed.bans]
    assert {ban.peer: ban.jury for ban in jumped.bans}[17] == 20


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
        ({"gradient": 1, "plan": 3, "proposal": 4, "prepared": 6, "commit": 7}, [3, 1, 2, 1, 2, 1]),
        ({"gradient": 5, "plan": 3, "proposal": 4, "prepared": 6, "commit": 7}, [3, 3, 0, 1, 2, 1]),
        ({"proposal": 4, "commit": 7}, [3, 0, 0, 4, 0, 3]),
        ({"commit": 12}, [0, 0, 0, 0, 0, 10]),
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
        writer.write("banned", {"peer": 4, "reason": "wrong tile", "jury": 9})
        for step in range(5000):
            writer.write("committed", {"step": step, "marks": {"commit": 0.0}})
            writer.write("loss", {"step": step, "loss": 1.0})
    reader = Log(path)
    reader.refresh()
    steps = [step for step, _ in reader.curve.points()]
    assert steps == [*range(0, 5000, 16), 4999]
    assert reader.juries == {4: 9} and reader.steps[-1].step == 4999


def test_the_condition_follows_what_the_peer_says(tmp_path):
    reader = Log(path := tmp_path / "events.jsonl")
    with closing(EventLog(path)) as writer:
        for name, fields, expected in [
            ("started", {}, ("starting", "")),
            ("unreachable", {"reason": "refused"}, ("waiting", "refused")),
            ("committed", {"step": 1, "marks": {}}, ("starting", "catching up")),
            ("resumed", {"step": 1}, ("training", "")),
            *[("committed", {"step": 2, "marks": {}}, ("training", ""))] * 3,
            ("committed", {"step": 3, "marks": {}}, ("training", "catching up")),
            ("committed", {"step": 0, "marks": {"commit": 1.0}}, ("training", "")),
            ("committed", {"step": 4, "marks": {}}, ("training", "")),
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
            writer.write(name, {})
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
    last = named(recording, "committed")[-1]["time"]
    assert reader.condition(last + 1) == ("training", "")
    assert reader.condition(last + 600) == ("paused", "no block has been committed for 600 seconds")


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


def commit(step, time):
    return {"event": "committed", "step": step, "time": time, "marks": {"plan": 0.8, "commit": 1}}


def test_the_organizers_short_pause_is_not_taken_for_a_slow_step(tmp_path):
    amended = {"event": "amended", "number": 1, "step": 2, "time": 2}
    log = log_of(tmp_path, commit(1, 1), commit(2, 2), amended, commit(3, 10), commit(4, 11))
    assert [step.paused for step in log.steps] == [False, True, False]


def test_a_pause_is_marked_and_waiting_is_not_computing(tmp_path):
    computed = {"event": "computed", "step": 1, "seconds": 0.1}
    log = log_of(tmp_path, computed, commit(1, 1), commit(2, 2), commit(3, 52), commit(4, 53))
    assert [step.paused for step in log.steps] == [False, True, False]
    assert (log.steps[0].phases["gradient"], log.steps[0].phases["tiles"]) == pytest.approx((0.1, 0.7))


def test_a_download_shows_its_progress_while_blocks_come(tmp_path):
    progress = {"event": "downloaded", "step": 64, "pieces": 1200}
    log = log_of(tmp_path, {"event": "downloading"}, progress, commit(70, 1) | {"marks": {}})
    assert log.condition(2) == ("starting", "fetching a checkpoint: 1,200 pieces are left")
