"""Members that have a relay in common should be able to work together, and sometimes cannot."""

import random
from pathlib import Path

import pytest

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.net.routes import routes_for
from swarmgrad.protocol.quorums import quorum

from .test_streaming import Streaming


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nobody relays for a member with an address")
def test_two_members_with_addresses_that_cannot_link_keep_the_pace_of_two_behind_nat():
    hidden, unlinked = WatchedSwarm(3, hidden=[1, 2]), WatchedSwarm(3)
    unlinked.partition([1], [2])
    for swarm in hidden, unlinked:
        swarm.advance(2)
    assert unlinked.advance(5, seconds=600) < 3 * hidden.advance(5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a relay is asked for a batch last of all")
def test_batches_from_a_source_behind_nat_come_in_time(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")

    def batches_in_ten_seconds(dialable):
        (folder := tmp_path / str(len(dialable))).mkdir()
        profiles = [Profile(0.2, dialable=number in dialable) for number in range(6)]
        swarm = Streaming(folder, profiles, 2000, room=40_000)
        if not swarm.reaches(2):
            pytest.fail("the swarm does not train")
        before = len(swarm.used)
        swarm.wait(10)
        return len(swarm.used) - before

    assert batches_in_ten_seconds({1}) > 0.7 * batches_in_ten_seconds({0, 1})


def test_at_night_nearly_every_honest_leader_on_a_grid_reaches_a_quorum():
    """Of 1,000 members, 150 attackers and 365 others are awake. The attackers neither vote nor relay."""
    lot = random.Random(0)
    awake = lot.sample(range(1000), 515)
    voters, honest = frozenset(awake), frozenset(awake[150:])
    dialable = frozenset(awake[:150] + lot.sample(awake[150:], 110))
    routes, needed = routes_for(voters, voters, dialable, 150, meshed=False), quorum(len(voters))
    if len(honest) < needed:
        pytest.fail("the honest are no quorum")

    def votes_for(leader):
        teams = (routes.relays(voter, leader, voters.__contains__) for voter in honest - {leader})
        return 1 + sum(not honest.isdisjoint(team) for team in teams)

    assert sum(votes_for(leader) < needed for leader in honest) <= 0.05 * len(honest)


def test_a_pause_on_a_grid_names_no_member_of_the_same_side_as_missing():
    swarm = WatchedSwarm(24, hidden=range(0, 24, 3), rules={"mesh_peers": 4}, floats=1000, delay=0.05)
    swarm.advance(1)
    near = set(range(14))
    swarm.partition(near, range(14, 24))
    swarm.wait(35)
    pauses = [pause for number in near for pause in swarm.noted("paused", swarm.hosts[number])]
    if not pauses:
        pytest.fail("nobody has paused")
    assert not near & {member for pause in pauses for member in pause["missing"]}
