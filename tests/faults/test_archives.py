"""An archive ends up with every step, although it catches up by a checkpoint like any other peer."""

import pytest

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.sync import backfill
from swarmgrad.protocol.types.messages import Want


def lacking(swarm, host):
    blocks = [block for block in swarm.checker.blocks if block.work and block.step <= swarm.step_of(host)]
    return [block.step for block in blocks if not all(map(host.store.has, block.work.digests))]


@pytest.mark.parametrize("killed_again", [False, True])
def test_an_archive_fetches_the_steps_that_it_jumped(killed_again, monkeypatch):
    monkeypatch.setattr(backfill, "PAGE_BLOCKS", 16)
    swarm = WatchedSwarm(7, rules={"checkpoint_steps": 8}, archive=True)
    host = swarm.hosts[0]
    swarm.advance(3, [host])
    swarm.crash(host)
    swarm.advance(50)
    swarm.start(host)
    assert swarm.run_until(lambda: any(note["step"] > 40 for note in swarm.noted("loaded", host)), 30)
    assert len(lacking(swarm, host)) > 30
    if killed_again:
        assert swarm.run_until(lambda: len(lacking(swarm, host)) < 20, 30)
        swarm.restart([host])
    swarm.advance(20, [host])
    assert lacking(swarm, host) == []
    assert swarm.contributed(host)


def test_an_archive_takes_part_although_the_others_have_pruned_what_it_lacks():
    swarm = WatchedSwarm(7, rules={"checkpoint_steps": 8})
    swarm.advance(80)
    swarm.archive = True
    newcomer = swarm.join(Profile())
    swarm.advance(100, [newcomer])
    assert swarm.contributed(newcomer)
    gap = lacking(swarm, newcomer)
    assert gap == list(range(1, len(gap) + 1)) and 0 < len(gap) < 64

    wants = swarm.sent(Want)
    swarm.wait(20)
    old = {digest for block in swarm.checker.blocks if block.step in gap for digest in block.work.digests}
    asked = [want.digest for _, _, want in wants if want.digest in old]
    assert 0 < len(set(asked)) <= swarm.checker.view.grid.columns
    assert len(asked) <= 50 * len(set(asked))
