"""Tiles get their lines of attesters, whatever some of those do. All times are simulated."""

import pytest
from swarmgrad.protocol.rules.training.attesters import Attesters
from swarmgrad.protocol.types.statements import Attestation

from swarmgrad.lab.attacks import Attack, statement_in
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.peer import Peer
from swarmgrad.protocol.quorums import fewest_voters
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.messages import Attested

HOSTILE = range(34, 40)


class Dawdle(Attack):
    """Attests a little later at each height, so that owners get used to it."""

    def sends(self, send):
        word = statement_in(send.message)
        if not isinstance(word, Attestation) or isinstance(send.message, Attested):
            return [send]
        self.ctx.forever.after(0.05 * 1.15**word.height, lambda: self.send(send.to, send.message))
        return []


def test_a_tile_counts_although_all_but_its_owner_ignore_its_attester(monkeypatch):
    """An attester can have itself ignored at will, by a forged certificate just after its word."""
    receive, passed_on = Peer._receive, []

    def after_a_forgery(peer, sender, message, blob):
        words = message.words if isinstance(message, Attested) else ()
        forgers = {word.signer for word in words} & {17, 18, 19} - {sender}
        passed_on.extend(forgers)
        peer._neighbourhood.ignored |= forgers
        receive(peer, sender, message, blob)
        peer._neighbourhood.ignored -= forgers

    def inputs():
        swarm = WatchedSwarm(20)
        swarm.advance(6)
        works = [block.work for block in swarm.checker.blocks if block.work][:6]
        return sum(bitmap.count(result.contributors) for work in works for result in work.slices)

    calm = inputs()
    monkeypatch.setattr(Peer, "_receive", after_a_forgery)
    assert inputs() == calm and passed_on


def test_attesters_cannot_teach_owners_to_wait_ever_longer():
    """Most lines hold an attacker, so the usual wait must not be that for a line's last word."""
    swarm = WatchedSwarm(40, hostile=HOSTILE, attack=f"{__name__}:Dawdle", delay=0.02)
    usual = swarm.advance(4) / 4
    swarm.advance(20)
    assert swarm.advance(4) / 4 < 2 * usual


@pytest.mark.parametrize("peers", [1, 2, 3, 4, 7, 14, 20, 27, 40])
def test_allies_alone_never_suffice_in_a_small_swarm_and_a_whole_line_always_does(peers):
    view = WatchedSwarm(peers).checker.view
    for row in range(view.grid.rows):
        for column in range(view.grid.columns):
            attesters = Attesters(view, row, column)
            assert attesters.suffice(attesters.line) and not attesters.suffice([])
            if peers < 30:
                assert not attesters.suffice(attesters.line[: max(view.hostile - 1, 0)])


def test_tiles_are_attested_at_the_floor_of_seats_although_the_hostile_attest_nothing():
    swarm = WatchedSwarm(20, hostile=[17, 18, 19], attack="idle")
    swarm.advance(2)
    floor = fewest_voters(swarm.checker.view.hostile)
    swarm.leave(swarm.hosts[: 20 - floor], 60)
    swarm.advance(8)
    grid = swarm.checker.view.grid
    assert len(grid.voters) == floor
    assert all(2 * bitmap.count(part.rows) > grid.rows for part in swarm.checker.blocks[-1].work.slices)
