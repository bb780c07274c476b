"""The lab's false accuser attacks from any seat, or tests that await its ban would pass by luck."""

from itertools import count

from swarmgrad.lab.watched import WatchedSwarm


def test_one_that_owns_no_tile_accuses_too_and_is_banned():
    swarms = (WatchedSwarm(14, hostile=[13], attack="cry-wolf", seed=seed) for seed in count())
    swarm = next(swarm for swarm in swarms if not swarm.checker.view.grid.tiles_owned(13))
    swarm.advance(6)
    assert swarm.checker.view.state.membership.banned == {13}
