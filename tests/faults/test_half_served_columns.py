"""Owners that send their tiles to a bare majority of a column draw neither a plan nor a lapse."""

import pytest

from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.step.complaints import Complainant
from swarmgrad.protocol.types.statements import Attestation, Tile


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("narrow", [False, True], ids=["any committees", "one committee"])
def test_steps_go_on_while_most_owners_serve_a_bare_majority_of_their_column(seed, narrow, monkeypatch):
    """In one committee, the only honest owner has just a quarter of the tiles."""
    if narrow:
        monkeypatch.setattr("swarmgrad.protocol.rules.parts.grid.committee_count", lambda *_: 1)
    hostile, unserved = {17, 18, 19}, range(8)
    swarm = WatchedSwarm(20, hidden=range(1, 17), seed=seed)
    swarm.advance(3)
    complain = Complainant._complain
    monkeypatch.setattr(Complainant, "_complain", lambda it: it._stage.ctx.me in hostile or complain(it))
    feed, withheld = swarm.feed, []

    def partial(host, event):
        cut = isinstance(event, fx.Received) and event.sender in hostile and host.number in unserved
        if cut and isinstance(statement_in(event.message), Tile | Attestation):
            return withheld.append(event)
        return feed(host, event)

    swarm.feed = swarm._wires._feed = partial
    swarm.advance(10)
    assert withheld
