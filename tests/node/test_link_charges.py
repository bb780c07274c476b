"""A link pays for the processor time of its messages, and is not read while it is in debt."""

from collections import Counter
from types import SimpleNamespace

from swarmgrad.lab.attacks.base import statement_in
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.shell import Shell
from swarmgrad.protocol.effects import Received
from swarmgrad.protocol.types.commits import Proposal


def test_only_the_first_copy_of_a_proposal_is_free(monkeypatch):
    """Checking a large one costs a busy link its share of many seconds, and the certificates come next."""
    swarm, free, paid = WatchedSwarm(12, hidden=range(4, 12), rules={"mesh_peers": 4}), Counter(), Counter()
    handle = swarm._handle

    def through_a_shell(host, event):
        effects = []
        shell = SimpleNamespace(peer=host.peer, _receive=lambda *_: effects.extend(handle(host, event)))
        is_free = Shell.received(shell, b"", b"", None)
        if isinstance(event, Received) and isinstance(said := statement_in(event.message), Proposal):
            (free if is_free else paid)[host.number, said.height] += 1
        return effects

    monkeypatch.setattr(swarm, "_handle", through_a_shell)
    swarm.advance(5)
    assert paid and len(free) > 50 and max(free.values()) == 1
