"""When an owner asks further attesters."""

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.pace import Pace
from swarmgrad.protocol.types.messages import Inspect


def test_an_owner_waits_for_its_last_attester_by_the_others_time_and_not_by_the_usual(monkeypatch):
    def sluggish(pace, name, *rest, typical=Pace.typical, **named):
        return 100 if name == "attest" else typical(pace, name, *rest, **named)

    swarm = WatchedSwarm(34)
    asked = swarm.sent(Inspect)
    monkeypatch.setattr(Pace, "typical", sluggish)
    while not asked:
        swarm.wait(0.001)
    _, send, first = asked[0]
    swarm.pause(swarm.hosts[send.to[0]])
    swarm.wait(1)
    assert sum(told.tile == first.tile for _, _, told in asked) > 1
