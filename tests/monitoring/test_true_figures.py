"""The page and the overview pass nothing old or local off as the run's present state."""

import json
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from swarmgrad.node.events import EventLog
from swarmgrad.node.overview.public import published
from swarmgrad.node.overview.watcher import Watcher
from swarmgrad.node.settings import Settings
from swarmgrad.protocol.rules.state.state import Pending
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
    events = [{"event": "committed", "step": step, "marks": {}, "time": step / 1000} for step in range(1, 30)]
    for step in range(30, 36):
        events.append({"event": "replayed", "step": step - 1, "time": 2 * (step - 30) + 1})
        events.append({"event": "committed", "step": step, "marks": {}, "time": 2 * (step - 29)})
    home.events_file.write_bytes(msgspec.json.Encoder().encode_lines(events))
    home.mark_running()
    with closing(Watcher(home)) as watcher:
        seen = watcher.look()
    assert seen.condition == "paused" and seen.step_seconds == pytest.approx(2, abs=0.1)


def test_the_time_left_goes_by_an_end_that_has_been_agreed(home, seen):
    with closing(Watcher(home)) as watcher:
        watcher.look()
        motion = Motion(1, NO_CHANGE, seen.step + 10, then="end")
        watcher._chain.view.state.amendments.pending = Pending(motion, at=motion.at, passed=True)
        ending = watcher.look()
    assert ending.steps == seen.step + 10
    assert ending.seconds_left == pytest.approx(seen.seconds_left * 10 / (seen.steps - seen.step))


def test_a_spectator_can_tell_the_hosts_break_from_the_swarms_pause(seen):
    resting = published(replace(seen, condition="paused", reason="its owner has paused it"))
    stalled = published(replace(seen, condition="paused", reason="4 of my 7 voters", missing=[1, 2, 3]))
    assert "may be going on" in resting.reason and "too few voters" in stalled.reason


def test_a_spectator_sees_no_path_in_a_stall(seen):
    stall = "no block has been committed for 20 seconds"
    assert published(replace(seen, condition="paused", reason=f"{stall}; shards/00 is gone")).reason == stall


def test_a_restart_forgets_no_past_work(home, seen):
    with closing(EventLog(home.events_file)) as log:
        log.write("started", {})
        log.write("resumed", {"step": seen.step})
    with closing(Watcher(home)) as watcher:
        assert watcher.look().contribution == seen.contribution is not None


def test_the_time_shares_follow_the_peer_and_name_their_own_span(page, shown):
    shown["time_shares"] = {"training": 0.07, "checking": 0.5, "waiting": 0.43}
    expect(page.locator("#own p").last).to_contain_text("100 steps or fewer, with any pauses: 7% training")


def test_the_figures_of_a_finished_run_are_marked_as_past(page, shown):
    shown |= {"running": False, "condition": "finished"}
    expect(page.locator("main")).to_have_class("old")
    expect(page.locator("#notice")).to_contain_text("These figures are from its last steps")


def test_the_legend_names_the_time_for_checks(page, shown):
    expect(page.locator("#legend")).to_contain_text("Checking others' gradients")


def test_a_lost_server_is_not_taken_for_a_stopped_peer(page, shown):
    shown.clear()
    expect(page.locator("#condition")).to_have_text("no contact")
