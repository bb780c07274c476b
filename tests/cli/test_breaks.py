"""Pausing, working hours, a monthly upload limit and yielding: each is a polite absence."""

import json
import signal
import subprocess
import sys
from datetime import datetime
from math import ceil

import pytest
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node import breaks
from swarmgrad.node.breaks import Breaks, hours_per_day, parse_hours
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings


class Clock:
    def __init__(self, monkeypatch):
        self.date, self.seconds, self.others = datetime(2030, 1, 31, 12), 0.0, 0.0
        monkeypatch.setattr(breaks, "datetime", self)
        monkeypatch.setattr(breaks, "time", self)
        monkeypatch.setattr(breaks, "others_cpu_seconds", lambda: self.others)
        monkeypatch.setattr(breaks.psutil, "cpu_count", lambda: 4)

    def now(self):
        return self.date

    def monotonic(self):
        return self.seconds


@pytest.fixture
def clock(monkeypatch):
    return Clock(monkeypatch)


def test_working_hours_may_pass_midnight(clock, tmp_path):
    settings = Settings(hours=parse_hours("22:30-7, 12-13:00"))
    watch, reasons = Breaks(Home(tmp_path), settings), []
    for hour, minute in (22, 29), (22, 30), (0, 0), (6, 59), (7, 0), (12, 30), (13, 0):
        clock.date = datetime(2030, 1, 1, hour, minute)
        reasons.append(watch.reason()[-5:])
    assert reasons == ["22:30", "", "", "", "12:00", "", "22:30"]
    assert hours_per_day(settings) == 9.5
    assert hours_per_day(replace(settings, hours=parse_hours("0-24"))) == 24
    assert parse_hours("always") == ()


@pytest.mark.parametrize("text", ["", "9", "9-9", "9-25", "9:60-10", "9am-5pm", "24-0", "1-2,"])
def test_hours_that_mean_nothing_are_refused(text):
    with pytest.raises(UserError, match="no range of hours"):
        parse_hours(text)


def test_a_months_upload_is_counted_across_restarts_and_begins_again(clock, tmp_path):
    settings = Settings(monthly_upload_bytes=1000)
    Breaks(Home(tmp_path), settings).save(600)
    watch = Breaks(Home(tmp_path), settings)
    assert not watch.reason(300) and "month's upload" in watch.reason(390)
    clock.date = datetime(2030, 2, 1)
    assert not watch.reason(400)


def test_a_ledger_that_outgrows_the_disk_limit_ends_the_peers_part(tmp_path):
    watch = Breaks(Home(tmp_path), Settings(disk_bytes=4 << 30), pruned_bytes=3 << 30)
    with (tmp_path / "ledger.sqlite").open("wb") as ledger:
        ledger.truncate(1 << 30)
        assert not watch.reason()
        (tmp_path / "events.jsonl").write_text("{}")
        assert "larger --disk-gb" in watch.reason()


def test_it_yields_to_lasting_load_and_returns_after_a_calm(clock, tmp_path):
    watch = Breaks(Home(tmp_path), Settings(yield_percent=25))

    def absent(seconds, cores):
        count = 0
        for _ in range(seconds):
            clock.seconds, clock.others = clock.seconds + 1, clock.others + cores
            count += bool(watch.reason())
        return count

    assert absent(60, 0.5) + absent(1, 4) + absent(60, 0.5) == 0
    assert absent(30, 3) > 25
    assert 120 <= absent(200, 0) < 130


def test_a_peer_on_a_break_frees_its_seat_and_comes_back(collective, cli):
    collective.found(min_peers=4)
    first, second, third = collective.invite(3)
    organizer = collective.join("organizer")
    collective.join("steady", third)
    paused = collective.join("paused", first, "--name", "Ada <b>")
    capped = collective.join("capped", second, "--monthly-upload-gb", 0.0003)
    capped.until(lambda: "Taking a break: it has used this month's upload" in capped.output)
    assert json.loads((capped.home / "usage.json").read_text())["uploaded_bytes"] < 1e6
    paused.takes_part().advances()

    cli("pause", paused.home)
    paused.until(lambda: "Taking a break: you paused it" in paused.output)
    assert "paused (you paused it" in cli("status", paused.home)
    assert "a peer is running" in cli("join", "--home", paused.home, fails=True)
    organizer.advances(20)
    assert len(organizer.events("left")) == 2
    cli("resume", paused.home)
    organizer.until(lambda: organizer.events("returned"))
    paused.advances()
    assert "Ada <b>" in cli("status", organizer.home)
    assert not organizer.events("banned")
    capped.leave(signal.SIGTERM)
    paused.leave()


def test_a_volunteer_sees_the_costs_and_can_decline_before_anything_is_fetched(collective, cli, monkeypatch):
    collective.found(task={"name": "synthetic", "floats": 1_000_000}, min_peers=4)
    (invite,) = collective.invite()
    organizer = collective.join("organizer")
    organizer.until(lambda: organizer.events("started"))
    monkeypatch.setattr("swarmgrad.cli.enrolment.confirm", lambda question: question.startswith("Call"))
    home = collective.folder / "careful"
    assert "invitation is still good" in cli("join", invite, "--home", home, fails=True)
    assert not home.exists()
    volunteer = collective.join("careful", invite, "--upload-mbit", 0.001, "--hours", "0-24")
    volunteer.until(lambda: "Duration" in volunteer.output)
    shown = volunteer.output
    assert "1,000,000 parameters" in shown and "Memory" in shown and "Disk" in shown
    run = Home(collective.folder / "organizer").run()  # Its pace was measured on this machine.
    seconds, period = min((run.steps * run.step_seconds, "all"), (24 * 3600, "a day"))
    assert f"Upload    about {ceil(125 * seconds / 1e6)} MB in {period}" in shown


def test_a_clock_that_is_briefly_in_another_month_frees_no_upload(clock, tmp_path):
    settings, today = Settings(monthly_upload_bytes=1000), clock.date
    Breaks(Home(tmp_path), settings).save(990)
    clock.date = datetime(1970, 1, 1)
    Breaks(Home(tmp_path), settings).save(1)
    clock.date = today
    assert "month's upload" in Breaks(Home(tmp_path), settings).reason()


def test_a_peer_that_stays_after_the_last_step_still_takes_its_breaks(collective, cli):
    collective.found(steps=3)
    peer = collective.join("organizer", "--stay")
    peer.until(lambda: peer.events("lingering"))
    cli("pause", peer.home)
    peer.until(lambda: "Taking a break: you paused it" in peer.output)
    cli("resume", peer.home)
    peer.until(lambda: peer.output.count("Serving the model until you press") == 2)
    peer.leave()


def test_a_peer_that_waits_for_an_absent_member_after_the_last_step_stops_for_a_break(collective, cli):
    collective.found(steps=60, min_peers=3)
    peer = collective.join("organizer")
    collective.join("steady", *collective.invite())
    collective.join("absent", *collective.invite(), "--steps", "2").wait()
    peer.until(lambda: peer.events("expecting"))
    cli("pause", peer.home)
    peer.wait()
    assert "Serving the model no longer: you paused it" in peer.output
    (wait,), (end,) = peer.events("expecting"), peer.events("left_behind")
    assert end["time"] < wait["time"] + wait["seconds"] / 2


def test_the_tasks_own_workers_are_not_other_programs(monkeypatch):
    frozen = breaks.psutil.cpu_times()
    monkeypatch.setattr(breaks.psutil, "cpu_times", lambda: frozen)
    before = breaks.others_cpu_seconds()
    work = "import time\nwhile time.process_time() < 1: pass\nprint(flush=True)\ninput()"
    with subprocess.Popen([sys.executable, "-c", work], stdin=-1, stdout=-1) as worker:
        worker.stdout.readline()
        alive = breaks.others_cpu_seconds()
        worker.communicate(b"\n")
    assert max(alive, breaks.others_cpu_seconds()) < before - 0.9
