"""A volunteer can see whether they count."""

import io
from contextlib import closing

import pytest
from msgspec.structs import replace

from swarmgrad.cli.main import main
from swarmgrad.cli.narrator import Narrator
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.events import EventLog
from swarmgrad.node.overview.log import Log
from swarmgrad.node.overview.own_work import OwnWork, contribution
from swarmgrad.node.overview.watcher import Watcher
from swarmgrad.node.settings import Settings
from swarmgrad.protocol.rules.state import Lapse, Notice
from swarmgrad.protocol.types.run import Workload


def look(home):
    with closing(Watcher(home)) as watcher:
        return watcher.look()


def idleness(swarm, member, work=None):
    return (work or OwnWork()).idleness(swarm.view, member, Settings())


@pytest.mark.parametrize(
    ("settings", "advice"),
    [
        (Settings(), "--threads"),
        (Settings(upload_mbit=2), "--upload-mbit"),
        (Settings(device="cuda"), "faster GPU"),
    ],
)
def test_a_low_share_comes_with_a_remedy(home, settings, advice):
    row = look(home).peers[0]
    assert not contribution(row, settings).advice
    assert not contribution(replace(row, used=0, jobs=2), settings).advice
    assert advice in contribution(replace(row, used=0.2), settings).advice


def test_a_slow_member_is_told_once_why_it_only_votes_and_when_it_trains_again():
    swarm, narrator = WatchedSwarm(8, gradient=0.5), Narrator(output := io.StringIO(), Settings())
    slow = swarm.hosts[7]
    slow.profile.gradient_seconds, narrator.ctx = 6, slow.peer.ctx

    def narrate(host, effect):
        if host is slow and getattr(effect, "event", "") == "applied":
            narrator({"event": "applied", **effect.fields, "time": swarm.now})

    swarm.observers.append(narrate)
    swarm.advance(40)
    assert [bool(idleness(swarm, member)) for member in range(8)] == [False] * 7 + [True]
    slow.profile.gradient_seconds = 0.4
    swarm.expect(lambda: swarm.contributed(slow), 600)
    swarm.advance(5)
    narrator.flush()
    *_, idle, again = (line for line in output.getvalue().splitlines() if not line.startswith("Step"))
    assert "because it is too slow: a batch takes it" in idle and "--threads" in idle
    assert again == "Training again." and output.getvalue().count("too slow") == 1


def test_each_other_reason_not_to_train_has_its_words():
    swarm = WatchedSwarm(8, invited=20, rules={"workload": Workload(step_batches=2)})
    newcomer = swarm.join(Profile())
    swarm.expect(lambda: newcomer.peer.ctx.me == 8)
    assert "it is new" in idleness(swarm, 8)

    (swarm := WatchedSwarm(8, rules={"workload": Workload(step_batches=2)})).advance(3)
    workers, tries = swarm.view.state.workers, swarm.view.state.training.tries
    busy = [work.crew for work in swarm.view.state.training.current.works]
    spare = next(crew[0] for crew in swarm.view.crews if crew not in busy)
    assert idleness(swarm, spare) == "this step has fewer batches than there are crews"
    training = swarm.view.state.training
    ring = replace(training.current.ring, members=tuple(set(range(8)) - {spare}))
    for allowance, words in (1, "waits for the next draw"), (0, "quickest with the other members"):
        training.current = replace(training.current, ring=replace(ring, allowance=allowance))
        assert words in idleness(swarm, spare)
    workers.scores[spare], workers.lapses = 2, {spare: Lapse(training.step)}
    assert "has missed several deadlines" in idleness(swarm, spare)
    workers.notices[spare] = Notice(tries, tries + 32, 1)
    assert "is suspended for about 32 more steps" in idleness(swarm, spare)
    (work := OwnWork()).observe({"event": "unfit", "reason": "it got two results"})
    assert idleness(swarm, spare, work) == "it got two results"


def test_the_shares_of_time_are_those_of_the_present_process():
    work = OwnWork()
    for seconds in 100, 10:
        work.observe({"event": "started"})
        work.observe({"event": "resumed", "step": 0})
        assert work.time_shares() is None
        for step in 1, 2, 3:
            spent = {"training_seconds": 0.7 * step}
            work.observe({"event": "applied", "step": step, "time": seconds * step, **spent})
    assert str(work.time_shares()) == "7% training, 93% exchanging and waiting"


def test_the_leaderboard_adds_up_the_ledger(recording, home, capsys):
    rows, events = look(home).peers, recording.events
    computed = sum(event["batches"] for event in events if event["event"] == "computed")
    assert 0.8 * computed < rows[0].batches <= computed
    assert sum(row.batches for row in rows) >= 3 * recording.state.training.counted
    assert main(["status", str(home.path)]) == 0
    told = capsys.readouterr().out
    assert told.split("\n")[1].startswith("Your work") and "Batches trained" in told
    assert (
        "figures are old" in told and f"swarmgrad verify {home.path}" in told and "Peer 17 was banned" in told
    )
    assert "of 20 counted in the last step" in told and "Crews     5 of size 3" in told


def test_an_extended_run_is_not_finished(recording, home):
    home.save_settings(Settings(stop_at=recording.state.training.step))
    assert look(home).condition == "finished"
    home.save_settings(Settings(stop_at=5000))
    assert (look(home).condition, look(home).steps) == ("stopped", 5000)


def test_old_news_has_no_time(tmp_path):
    reader = Log(path := tmp_path / "events.jsonl")
    with closing(EventLog(path)) as writer:
        writer.write("committed", {"step": 1})
        writer.write("joined", {"peer": 3, "step": 1, "height": 1})
        writer.write("resumed", {"step": 1})
        writer.write("committed", {"step": 2})
        writer.write("joined", {"peer": 4, "step": 2, "height": 2})
    reader.refresh()
    news = [(each.time is None, each.step) for each in reader.happenings if each.peer]
    assert news == [(True, 1), (False, 2)]
