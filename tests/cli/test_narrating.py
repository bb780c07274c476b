"""Whatever `join` shows or records of an event, the peer goes on."""

import io

from swarmgrad.cli.narrator import Narrator
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.settings import Settings
from swarmgrad.protocol.effects import Issued

FAULTY = """
from swarmgrad.cli.narrator import Narrator
Narrator._show_progress = lambda *_: 1 / 0
"""


def test_a_pause_that_a_snapshot_brings_is_told_with_its_own_step():
    (swarm := WatchedSwarm(1)).advance(3)
    narrator = Narrator(output := io.StringIO(), Settings())
    narrator.ctx = swarm.hosts[0].peer.ctx
    state = narrator.ctx.view.state
    state.amendments.paused_at = state.height
    for number, step in (1, 1), (2, None):
        narrator({"event": "amended", "number": number, "step": step, "time": 0})
    narrator.flush()
    (line,) = output.getvalue().splitlines()
    assert line.startswith(f"At step {state.training.step} ")


def test_an_error_in_showing_an_event_is_told_once_and_ends_no_peer(collective):
    collective.found(steps=5)
    (collective.folder / "sitecustomize.py").write_text(FAULTY)
    peer = collective.join("organizer")
    assert peer.wait() == 0 and peer.step == 5, peer.output
    assert peer.output.count("'applied' was not shown") == 1


def test_an_organizer_is_told_once_how_five_friends_of_39_invited_can_train():
    (swarm := WatchedSwarm(1, gradient=2)).advance(2)
    swarm.feed(swarm.hosts[0], Issued(39))
    narrator = Narrator(output := io.StringIO(), Settings())
    narrator.ctx = swarm.hosts[0].peer.ctx
    swarm.advance(2)
    friends = [swarm.join(Profile(gradient_seconds=2)) for _ in range(5)]
    for _ in range(9):
        swarm.wait(10)
        narrator._tell_of_newcomers(narrator.ctx)
    narrator.flush()
    (line,) = output.getvalue().splitlines()
    assert "yet: 5. They wait until the run has 22 members" in line and "--withdraw-unused" in line
    swarm.feed(swarm.hosts[0], Issued(39, void_below=40))
    swarm.expect(lambda: all(map(swarm.contributed, friends)), 60)


def test_a_peer_that_is_slow_to_load_its_model_is_not_told_that_it_left():
    (swarm := WatchedSwarm(2)).advance(1)
    narrator = Narrator(output := io.StringIO(), Settings())
    narrator.ctx, narrator._taking_part = swarm.hosts[0].peer.ctx, True
    for event, peer in ("left", 0), ("returned", 0), ("left", 1):
        narrator({"event": event, "peer": peer, "time": 0})
    narrator.flush()
    assert output.getvalue() == "Peer 1 left.\n"
