"""The page and the overview pass nothing old or local off as the run's present state."""

import json
from contextlib import closing
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from swarmgrad.node.events import EventLog
from swarmgrad.node.overview.public import published
from swarmgrad.node.overview.watcher import Watcher
from swarmgrad.node.settings import Settings
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.rules.state import Pending
from swarmgrad.protocol.types.amendments import NO_CHANGE, Motion


@pytest.fixture
def seen(home):
    with closing(Watcher(home)) as watcher:
        return watcher.look()


@pytest.fixture
def shown(page, serve, home, seen):
    """The overview that the page gets at each poll."""
    overview = json.loads(msgspec.json.encode(seen)) | {"running": True, "condition": "training"}
    page.route("**/overview.json", lambda route: route.fulfill(json=overview) if overview else route.abort())
    page.goto(serve(home))
    expect(page.locator("#condition")).to_have_text("training")
    return overview


def test_a_watcher_times_the_steps_that_it_follows_and_so_sees_a_stall(home):
    home.save_settings(Settings(watching=True))
    events = [{"event": "committed", "step": step, "time": step / 1000} for step in range(1, 30)]
    for step in range(30, 36):
        events.append({"event": "replayed", "step": step - 1, "time": 2 * (step - 30) + 1})
        events.append({"event": "committed", "step": step, "time": 2 * (step - 29)})
    home.events_file.write_bytes(msgspec.json.Encoder().encode_lines(events))
    home.mark_running()
    with closing(Watcher(home)) as watcher:
        seen = watcher.look()
    assert seen.condition == "paused" and seen.step_seconds == pytest.approx(2, abs=0.1)


def watched(home, monkeypatch, commits, silence):
    """What a watcher shows `silence` seconds after its last block. Each commit is a step and a time."""
    home.save_settings(Settings(watching=True))
    events = []
    for step, time in commits:
        events.append({"event": "committed", "step": step, "time": time})
        events += [{"event": "replayed", "step": step, "time": time}] * (time > 1)
    home.events_file.write_bytes(msgspec.json.Encoder().encode_lines(events))
    home.mark_running()
    monkeypatch.setattr("swarmgrad.node.overview.watcher.time", SimpleNamespace(time=lambda: time + silence))
    with closing(Watcher(home)) as watcher:
        return watcher.look()


def test_an_earlier_pause_neither_hides_the_next_nor_slows_the_pace(home, monkeypatch):
    commits = [(step, 2 + step + 50 * (step > 10) + 40 * (step > 25)) for step in range(1, 31)]
    assert watched(home, monkeypatch, commits, 5).condition == "training"
    seen = watched(home, monkeypatch, commits, 15)
    assert seen.condition == published(seen).condition == "paused"
    assert seen.step_seconds == 1 and not seen.phases


@pytest.mark.parametrize(("silence", "condition"), [(5, "starting"), (70, "paused")])
def test_a_watcher_that_starts_in_a_pause_never_says_training(home, monkeypatch, silence, condition):
    assert (
        watched(home, monkeypatch, [(step, step / 100) for step in range(1, 31)], silence).condition
        == condition
    )


@pytest.mark.parametrize(("silence", "condition"), [(25, "training"), (70, "paused")])
def test_a_run_of_slow_steps_is_paused_once_its_ledger_stops_ticking(home, monkeypatch, silence, condition):
    commits = [(tick // 30 + 1, 2 + 20 * tick) for tick in range(100)]
    assert watched(home, monkeypatch, commits, silence).condition == condition


def test_a_watcher_and_its_spectators_hear_for_whom_the_run_waits(home, monkeypatch):
    with closing(Store(home.path)) as store:
        store.truncate(1)
    run = home.run()
    home.save_run(replace(run, founders=run.founders[:6], rules=replace(run.rules, min_peers=7)).encode())
    seen = watched(home, monkeypatch, [(0, 2), (0, 22)], 1)
    for shown in seen, published(seen):
        assert (shown.condition, shown.reason) == (
            "waiting",
            "6 of the 7 peers that the run needs have joined",
        )


def test_a_watchers_page_claims_nothing_that_it_cannot_know(page, shown):
    shown |= {"watching": True, "reason": "it only watches"}
    expect(page.locator("#steps")).to_be_hidden()
    expect(page.locator("#notice")).to_be_hidden()
    shown |= {"condition": "paused", "reason": "no step has come for 20 seconds"}
    expect(page.locator("#figures div", has_text="Awake")).to_contain_text("Unknown")


def test_the_page_asks_for_consent_and_shows_warnings(page, shown):
    pending = {
        "number": 1,
        "changes": ["a higher rate"],
        "after_step": None,
        "in_effect": False,
        "lacking": 2,
    }
    shown |= {
        "amendments": [pending],
        "objection": "its owner decides",
        "warnings": ["<b>a second ledger</b>"],
    }
    shown |= {"upgrade": "revision 3 begins", "advice": "Ask a member."}
    expect(page.locator("#alerts p")).to_contain_text(
        ["<b>a second ledger</b>", "swarmgrad amend --accept", "revision 3 begins", "Ask a member."]
    )
    expect(page.locator("#amendments")).to_contain_text("needs 2 more votes")
    pending |= {"lacking": 0, "after_step": 90}
    expect(page.locator("#amendments")).to_contain_text("agreed, takes effect after step 90")


def test_the_time_left_goes_by_an_end_that_has_been_agreed(home, seen):
    with closing(Watcher(home)) as watcher:
        watcher.look()
        motion = Motion(1, NO_CHANGE, seen.step + 10, then="end")
        watcher._chain.view.state.amendments.pending = Pending(motion, b"", at=motion.at, passed=True)
        ending = watcher.look()
    assert ending.steps == seen.step + 10
    assert ending.seconds_left == pytest.approx(seen.seconds_left * 10 / (seen.steps - seen.step))


def test_a_spectator_can_tell_the_hosts_break_from_the_swarms_pause(seen):
    resting = published(replace(seen, condition="paused", reason="its owner has paused it"))
    stalled = published(replace(seen, condition="paused", reason="4 of my 7 voters", missing=[1, 2, 3]))
    assert "may be going on" in resting.reason and "too few voters" in stalled.reason


def test_a_spectator_sees_no_path_in_a_stall(seen):
    stall = "no step has come for 20 seconds"
    assert published(replace(seen, condition="paused", reason=f"{stall}; shards/00 is gone")).reason == stall


def test_a_restart_forgets_no_past_work(home, seen):
    with closing(EventLog(home.events_file)) as log:
        log.write("started", {})
        log.write("resumed", {"step": seen.step})
    with closing(Watcher(home)) as watcher:
        assert watcher.look().contribution == seen.contribution is not None


def test_the_time_shares_follow_the_peer_and_name_their_own_span(page, shown):
    shown["time_shares"] = {"training": 0.07, "waiting": 0.93}
    expect(page.locator("#own p").last).to_contain_text("100 steps or fewer, with any pauses: 7% training")


def test_the_figures_of_a_finished_run_are_marked_as_past(page, shown):
    shown |= {"running": False, "condition": "finished"}
    expect(page.locator("main")).to_have_class("old")
    expect(page.locator("#notice")).to_contain_text("These figures are from its last steps")


def test_the_page_tells_a_member_why_it_only_votes(page, shown):
    shown["idle"] = "it is too slow"
    expect(page.locator("#own")).to_contain_text("It does not train just now, because it is too slow.")
    expect(page.locator("#condition")).to_have_text("only voting")


def test_a_lost_server_is_not_taken_for_a_stopped_peer(page, shown):
    shown.clear()
    expect(page.locator("#condition")).to_have_text("no contact")
