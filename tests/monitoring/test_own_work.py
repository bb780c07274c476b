"""A volunteer can see whether they count."""

from contextlib import closing

import pytest

from swarmgrad.cli.main import main
from swarmgrad.node.events import EventLog
from swarmgrad.node.overview.log import Log
from swarmgrad.node.overview.own_work import OwnWork
from swarmgrad.node.overview.watcher import Watcher
from swarmgrad.node.settings import Settings
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import decode_commit


def look(home):
    with closing(Watcher(home)) as watcher:
        return watcher.look()


def work_of(shares, seconds=0.1, excused=()):
    work = OwnWork()
    work.observe({"event": "applied", "step": 1, "share": 0.0})
    work.observe({"event": "resumed", "step": 1})
    for step, share in enumerate(shares, 2):
        work.observe(
            {"event": "abstained" if step in excused else "computed", "step": step, "seconds": seconds}
        )
        work.observe({"event": "applied", "step": step, "share": share})
    return work


def test_a_peer_that_computes_only_a_part_of_its_batch_is_told_that_it_is_slow():
    work = work_of([0] * 20)
    for step in range(22, 42):
        work.observe({"event": "computed", "step": step, "effort": 1, "seconds": 1})
    mine = work.summary(2, Settings(), benched=False)
    assert mine.gradient_seconds == 8 and "too long to compute" in mine.advice


def test_catching_up_and_auditing_do_not_count_against_a_peer():
    mine = work_of([1, 0, 1, None, 1], excused=[3]).summary(1, Settings(), benched=False)
    assert (mine.used, mine.steps, mine.advice) == (1, 3, "")


@pytest.mark.parametrize(
    ("seconds", "settings", "benched", "advice"),
    [
        (2.0, Settings(), False, "--threads"),
        (0.1, Settings(upload_mbit=2), False, "--upload-mbit"),
        (0.1, Settings(), False, "faster connection"),
        (0.1, Settings(), True, "hardware"),
    ],
)
def test_a_low_share_comes_with_its_cause(seconds, settings, benched, advice):
    assert advice in work_of([0] * 8, seconds).summary(1, settings, benched=benched).advice


def test_the_shares_of_time_are_those_of_the_present_process():
    work = OwnWork()
    for seconds in 100, 10:
        work.observe({"event": "started"})
        work.observe({"event": "resumed", "step": 0})
        assert work.time_shares() is None
        for step in 1, 2, 3:
            spent = {"training_seconds": 0.7 * step, "checking_seconds": 7.8 * step}
            work.observe({"event": "applied", "step": step, "time": seconds * step, **spent})
    assert str(work.time_shares()) == "7% training, 78% checking, 15% waiting"


def test_the_leaderboard_adds_up_the_ledger(recording, home, capsys):
    store = recording.simulation.hosts[0].store
    works = [decode_block(decode_commit(record).block).work for record in store.records(1, 1000)]
    for row in look(home).peers:
        assert row.batches == pytest.approx(sum(work.share_of(row.peer) for work in works if work))
    assert main(["status", str(home.path)]) == 0
    told = capsys.readouterr().out
    assert told.split("\n")[1].startswith("Your work") and "Batches trained" in told
    assert "figures are old" in told and f"swarmgrad verify {home.path}" in told and "against peer 17" in told


def test_an_extended_run_is_not_finished(recording, home):
    home.save_settings(Settings(stop_at=recording.state.training.step))
    assert look(home).condition == "finished"
    home.save_settings(Settings(stop_at=5000))
    assert (look(home).condition, look(home).steps) == ("stopped", 5000)


def test_a_late_gradient_takes_time_and_old_news_has_none(tmp_path):
    reader = Log(path := tmp_path / "events.jsonl")
    with closing(EventLog(path)) as writer:
        writer.write("committed", {"step": 1, "marks": {}})
        writer.write("joined", {"peer": 3, "step": 1, "height": 1})
        writer.write("committed", {"step": 2, "marks": {"plan": 1e-6, "commit": 2e-6}})
        writer.write("joined", {"peer": 4, "step": 2, "height": 2})
    reader.refresh()
    assert reader.steps[-1].phases["gradient"] > 0
    assert [(news.time is None, news.step) for news in reader.happenings] == [(True, 1), (False, 2)]
