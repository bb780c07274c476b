"""Tiles go to the members that owners have found quick, within bounds that hold if attackers are quickest."""

import random

import pytest
from swarmgrad.protocol.rules.parts import speeds
from swarmgrad.protocol.rules.parts.grid import USUAL_SPEED, Grid, draw_layout
from swarmgrad.protocol.step.tiles import TileOwner

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.types.messages import Inspect, Part


def on_home_links(mbit, steps):
    machines = [Profile(delay_seconds=0.02, upload_bytes_per_second=rate * 1e6 / 8) for rate in mbit]
    return Skirmish(None, len(mbit), steps, machines=machines, task_options={"floats": 3000}, scale=1000)


def test_slow_uplinks_own_no_tiles_and_most_of_their_inputs_count():
    slow = range(0, 20, 5)
    checker = on_home_links([25 if peer in slow else 75 for peer in range(20)], steps=12).run().checker
    assert not any(checker.view.grid.tiles_owned(peer) for peer in slow)
    works = [block.work for block in checker.blocks if block.work][4:]
    assert sum(work.share_of(peer) for work in works for peer in slow) > len(works) * len(slow) / 2


def test_times_that_only_scatter_move_no_tile(monkeypatch):
    chance, timing = random.Random(0), speeds.timing
    monkeypatch.setattr(speeds, "timing", lambda came, upload: timing(came, upload * chance.expovariate(1)))
    grid = on_home_links([50] * 20, steps=8).run().checker.view.grid
    assert sum(len(grid.tiles_owned(peer)) > 1 for peer in grid.voters) <= 1


def test_uneven_uplinks_are_told_apart_although_times_scatter(monkeypatch):
    chance, timing = random.Random(0), speeds.timing
    monkeypatch.setattr(speeds, "timing", lambda came, up: timing(came, up * chance.lognormvariate(0, 0.5)))
    known = (
        on_home_links([4 + peer for peer in range(20)], steps=9)
        .run()
        .checker.view.state.training.speeds.known
    )
    assert sum(known[peer] for peer in range(15, 20)) > 1.25 * sum(known[peer] for peer in range(5, 10))


def test_a_bundle_goes_in_parts_only_where_links_are_slow():
    for mbit, streamed in (20, True), (10_000, False):
        skirmish, sends = on_home_links([mbit] * 9, steps=5), []
        skirmish.simulation.observers.append(
            lambda host, effect, sends=sends: hasattr(effect, "blob") and sends.append(effect)
        )
        skirmish.run()
        last = [send for send in sends if getattr(send.message, "height", 0) == 5]
        # A second attester, which is asked if the first is late, always gets the whole bundle.
        first = {send.message.tile: send for send in reversed(last) if isinstance(send.message, Inspect)}
        assert {send.blob is None for send in first.values()} == {streamed}
        assert sum(isinstance(send.message, Inspect) for send in last) <= len(first) + 1
        assert any(isinstance(send.message, Part) for send in last) == streamed


@pytest.mark.parametrize("peers, willing", [(20, 20), (100, 100), (100, 60), (100, 30), (200, 200)])
def test_the_quickest_attackers_get_at_most_twice_their_share(peers, willing):
    hostile = range(most_hostile(peers))
    layout = draw_layout(range(peers), range(willing), (), b"seed", 0)
    claimed = [100 * USUAL_SPEED if peer in hostile else 0 for peer in layout.seats]
    grid = Grid(layout, frozenset(), frozenset(range(willing, peers)), claimed)
    share = sum(len(grid.tiles_owned(peer)) for peer in hostile) / (grid.rows * grid.columns)
    assert share <= max(0.5, 1.1 * len(hostile) / willing) and (willing < peers or share <= 1 / 3)


@pytest.mark.parametrize("attack", ["selective", "last-moment", "lurk", "silent"])
def test_attackers_that_drop_or_delay_soon_lose_their_tiles_and_turns(attack):
    hostile = [17, 18, 19]
    swarm = WatchedSwarm(20, hostile=hostile, attack=attack)
    swarm.advance(12)
    for _ in range(30):
        view = swarm.checker.view
        assert view.leader(0) not in hostile and not any(map(view.grid.tiles_owned, hostile))
        swarm.advance(1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one owner of three decides")
def test_an_owner_cannot_make_a_member_of_its_row_look_slow(monkeypatch):
    liar, clip = 19, TileOwner._clip

    def slander(owner):
        if owner._stage.ctx.me == liar and owner._timings:
            owner._timings[min(owner._timings)] = speeds.Timing(255, 0)
        clip(owner)

    monkeypatch.setattr(TileOwner, "_clip", slander)
    swarm = WatchedSwarm(20)
    for _ in range(speeds.PERIOD_STEPS):
        swarm.advance(1)
        assert swarm.checker.view.state.training.speeds.laggards <= {liar}
