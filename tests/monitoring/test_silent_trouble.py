"""A peer that cannot follow the ledger or do its work should say why in `status`."""

from contextlib import closing
from dataclasses import replace

import pytest

from swarmgrad.cli.main import main
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.node.events import EventLog
from swarmgrad.node.home import Home
from swarmgrad.protocol.rules import ledger


@pytest.mark.parametrize(
    ("rule", "error"), [("accept", Invalid), ("build", TypeError)], ids=["a certified block", "its own work"]
)
def test_status_names_the_error_that_keeps_a_peer_from_going_on(
    recording, tmp_path, monkeypatch, capsys, rule, error
):
    simulation, calls = Simulation([Profile()], steps=1000, true_id=True), []
    simulation.strict = False
    simulation.run_until(lambda: simulation.step_of(simulation.hosts[0]) == 40, 60)

    def broken(*given, **_):
        calls.append(given)
        raise error("a broken rule")

    with monkeypatch.context() as patch:
        patch.setattr(ledger, rule, broken)
        simulation.run_until(lambda: False, 120)
    home = replace(recording, simulation=simulation).write(Home(tmp_path / "home"))
    with home.locked():
        home.mark_running()
        if not calls or main(["status", str(home.path)]):
            pytest.fail("the rule was not reached, or `status` failed")
    assert "a broken rule" in capsys.readouterr().out


def differ(simulation):
    sound = simulation.hosts[1].engine.gradient
    simulation.hosts[1].engine.gradient = lambda *given: 2 * sound(*given)


def vanish(simulation):
    for host in simulation.hosts[2:]:
        simulation.crash(host)


@pytest.mark.parametrize(
    ("peers", "fault", "cause", "missing"),
    [(2, differ, "peers 0, 1 get different results", []), (4, vanish, "missing: peers 2, 3", [2, 3])],
)
def test_status_says_why_a_run_stalls_and_who_is_missing(
    recording, tmp_path, capsys, peers, fault, cause, missing
):
    simulation = Simulation([Profile() for _ in range(peers)], steps=1000, true_id=True)
    simulation.run_until(lambda: simulation.step_of(simulation.hosts[0]) == 40, 60)
    fault(simulation)
    simulation.wait(60)
    home = replace(recording, simulation=simulation).write(Home(tmp_path / "home"))
    with home.locked():
        home.mark_running()
        with home.pid_file.open():
            assert not main(["status", str(home.path)])
    lines = capsys.readouterr().out.splitlines()
    assert any(line.startswith("State") and "paused" in line and cause in line for line in lines), lines
    assert [int(line.split()[0]) for line in lines if line[7:14] == "missing"] == missing


def test_status_shows_a_second_ledger_however_often_the_log_has_turned_over(recording, tmp_path, capsys):
    home = recording.write(Home(tmp_path / "home"))
    with closing(EventLog(home.events_file, room=4000)) as log:
        log.write("rival", {"height": 9, "peers": [1, 2], "reason": "the later rival"})
        for _ in range(200):
            log.write("rival", {"height": 1, "peers": [0], "reason": "a founder's rival"})
    assert not main(["status", str(home.path)])
    shown = capsys.readouterr().out
    assert shown.count("the later rival") == shown.count("a founder's rival") == 1
