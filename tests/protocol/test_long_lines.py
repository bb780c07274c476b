"""What keeps the bytes and the waits of a step down where everybody trains and lines are long."""

from collections import defaultdict
from statistics import fmean

from swarmgrad.lab import attacks
from swarmgrad.lab.attacks import coins
from swarmgrad.lab.attacks.harness import Attack
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules.parts.lines import MOST_SPARES
from swarmgrad.protocol.rules.training.attesters import Attesters
from swarmgrad.protocol.step import cell
from swarmgrad.protocol.step.tiles import TileOwner
from swarmgrad.protocol.types.messages import Inspect
from swarmgrad.protocol.types.run import FULL_EFFORT

PEERS, HOSTILE = 60, range(54, 60)


def asked_in_a_step(swarm):
    """For each honest owner's tile, its line and those who were sent its bundle."""
    view, requests, asked = swarm.checker.view, swarm.sent(Inspect), defaultdict(set)
    swarm.advance(1)
    for host, send, request in requests:
        if host.number not in HOSTILE and len(tiles := view.grid.tiles_owned(host.number)) == 1:
            asked[tiles[0]].update(send.to if request.height == view.opened else ())
    assert len(asked) > PEERS / 2
    return [(Attesters(view, *tile), peers) for tile, peers in asked.items()]


def is_shortest_front(attesters, peers):
    front = attesters.line[: len(peers)]
    return peers == set(front) and attesters.suffice(front) and not attesters.suffice(front[:-1])


def test_members_without_a_tile_or_with_late_gradients_still_attest():
    swarm = WatchedSwarm(PEERS, gradient=0.3)
    for host in swarm.hosts[::10]:
        host.profile.gradient_seconds = 0.9
    swarm.advance(3)
    assert all(is_shortest_front(*tile) for tile in asked_in_a_step(swarm))


def test_no_more_attesters_are_asked_when_all_are_slower_than_usual():
    swarm = WatchedSwarm(PEERS, gradient=0.3)
    swarm.advance(3)
    for host in swarm.hosts:
        host.profile.delay_seconds = 0.1
    assert all(is_shortest_front(*tile) for tile in asked_in_a_step(swarm))


class Unwilling(Attack):
    def hears(self, received):
        return not isinstance(received.message, Inspect)


def test_attesters_that_never_answer_cost_few_tiles_and_are_then_passed_over(monkeypatch):
    monkeypatch.setitem(attacks.BUILT_IN, "unwilling", Unwilling)
    swarm = WatchedSwarm(PEERS, gradient=0.3, hostile=HOSTILE, attack="unwilling")
    swarm.advance(6)
    works = [block.work for block in swarm.checker.blocks if block.work]
    assert fmean(work.share_of(peer) for work in works for peer in range(PEERS)) > 0.97
    tiles = asked_in_a_step(swarm)
    assert sum(not peers.isdisjoint(HOSTILE) for _, peers in tiles) < len(tiles) / 5


def test_many_committees_wait_less_for_their_last_tiles(monkeypatch):
    def tile_seconds():
        swarm = WatchedSwarm(34, gradient=0.001, delay=0.1)
        swarm.hosts[swarm.checker.view.grid.owner(0, 0)].profile.delay_seconds = 0.25
        swarm.advance(5)
        return fmean(note["marks"]["tiles"] for note in swarm.noted("committed") if note["step"] == 4)

    usual = tile_seconds()
    monkeypatch.setattr(cell, "TILE_TAIL", cell.TILE_TAIL / 100)
    assert tile_seconds() < usual - 0.03


def test_a_batch_that_misses_the_coin_shrinks_although_the_tiles_take_longer():
    swarm = WatchedSwarm(34, gradient=1, cores=0.5, scale=1500)
    swarm.hosts[5].profile.gradient_seconds = 6
    swarm.advance(6, seconds=600)
    assert swarm.checker.view.effort(5) <= FULL_EFFORT / 4


class HoldBackOrCoast(coins.HoldBack):
    def sends(self, send):
        return super().sends(send) if self.ctx.me == HOSTILE[0] else coins.Coast.sends(self, send)


def test_a_pledge_that_follows_the_plan_has_spare_checkers_once_some_have_shirked(monkeypatch):
    monkeypatch.setitem(attacks.BUILT_IN, "either", HoldBackOrCoast)
    monkeypatch.setattr(TileOwner, "show_unpledged", lambda _: None)
    swarm = WatchedSwarm(PEERS, gradient=0.3, hostile=HOSTILE, attack="either")
    swarm.advance(6)
    checks = [note["peer"] for note in swarm.noted("checked") if note["step"] == 5]
    assert checks.count(HOSTILE[0]) > checks.count(0) + MOST_SPARES
