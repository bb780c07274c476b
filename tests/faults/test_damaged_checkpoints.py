"""Damage that only the load itself finds."""

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.numeric.model import Model


def test_an_only_voter_replays_from_the_checkpoint_before_a_damaged_one():
    swarm = WatchedSwarm(1, rules={"checkpoint_steps": 8})
    swarm.advance(19, swarm.hosts)
    store = swarm.hosts[0].store
    pack, read = store._blobs["checkpoint", 16], store.read
    rotten = [max(pack, key=lambda name: pack[name].size)]

    def finding_damage(name):
        if name in rotten:
            del pack[rotten.pop()]
        return read(name)

    store.read, store.has = finding_damage, lambda name: any(name in each for each in store._blobs.values())
    restored = swarm.hosts[0].engine._keeper.restore(*swarm.view.checkpoint)
    assert not rotten and isinstance(restored, Model)
    assert restored.state_hash().hex() == swarm.noted("applied")[15]["state_hash"]
