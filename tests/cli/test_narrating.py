"""Whatever `join` shows or records of an event, the peer goes on."""

import io

from swarmgrad.cli.narrator import Narrator
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.settings import Settings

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
