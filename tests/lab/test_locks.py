"""The moment at which only locks prevent a fork, and proof that the checker notices a build without them."""

import pytest

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.simulator.wires import DEAD_LINK_SECONDS
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.agreement import Agreement
from swarmgrad.protocol.types.commits import Certified, Phase


def hide_a_decision(swarm):
    """A leader commits alone, and the others go on in a later round.

    Late votes also go to the next leader, which would decide the same block. So all links are lost first.
    """
    deciders, numbers = [], [host.number for host in swarm.hosts]

    def cut_all_links(host, effect):
        sent = effect.message if isinstance(effect, fx.Send) else None
        if not deciders and isinstance(sent, Certified) and sent.phase is Phase.PRECOMMIT:
            deciders.append((host, sent.height))
            for number in numbers:
                swarm.partition([number], numbers[:number])

    swarm.observers.append(cut_all_links)
    swarm.expect(lambda: deciders)
    swarm.wait(DEAD_LINK_SECONDS + 1)
    [(leader, height)] = deciders
    others = [host for host in swarm.hosts if host is not leader]
    assert leader.store.height() == height and all(host.store.height() < height for host in others)
    swarm.heal()
    swarm.partition([leader.number], [host.number for host in others])
    swarm.expect(lambda: all(host.store.height() >= height for host in others))


@pytest.mark.parametrize("seed", range(5))
def test_the_others_commit_the_block_that_a_lost_leader_has_decided(seed):
    swarm = WatchedSwarm(4, seed=seed)
    swarm.advance(2, swarm.hosts)
    hide_a_decision(swarm)
    swarm.heal()
    swarm.advance(2, swarm.hosts)


@pytest.mark.parametrize("seed", range(5))
def test_a_build_without_locks_is_caught(monkeypatch, seed):
    on_certified = Agreement.on_certified

    def forgetful(self, certified):
        on_certified(self, certified)
        if self.lock and self.lock.round < self.round:
            self.lock = None

    monkeypatch.setattr(Agreement, "on_certified", forgetful)
    swarm = WatchedSwarm(4, seed=seed)
    swarm.advance(2, swarm.hosts)
    with pytest.raises(BrokenPromise, match="two blocks"):
        hide_a_decision(swarm)
