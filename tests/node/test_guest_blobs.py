"""A peer with an old disk takes later members for guests, and their work can overtake the ledger."""

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.shell import Shell
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types.net_messages import Apply

GUEST, LARGEST = -5, 1000


def test_a_guests_link_takes_blobs_once_it_has_shown_an_invitation():
    swarm = WatchedSwarm(1)
    swarm.advance(2)
    peer, later = swarm.hosts[0].peer, swarm.join(Profile())
    key, shell = later.identity.key, object.__new__(Shell)
    shell.peer, shell._ids, shell._max_blob = peer, {key: GUEST}, LARGEST
    peer.handle(fx.LinkUp(GUEST, key, True), swarm.now)
    assert shell.limits(key)[1] == 0
    peer.handle(fx.Received(GUEST, Apply(later.peer.ctx.membership.application("", 0)), None), swarm.now)
    assert not shell.is_member(key) and shell.limits(key)[1] == LARGEST
    peer.handle(fx.LinkDown(GUEST), swarm.now)
    assert shell.limits(key)[1] == 0
