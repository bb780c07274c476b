"""Who gets a held blob ahead of the step's own traffic, and what a repeated request costs."""

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.core_jobs import CHUNK_BYTES
from swarmgrad.protocol.effects import Perform
from swarmgrad.protocol.net.serving import REPEATS, Server
from swarmgrad.protocol.rules import neighbours
from swarmgrad.protocol.types.net_messages import Give

BLOB = Blob.of(b"a slice")


def server_of(peers=7, **rules):
    swarm = WatchedSwarm(peers, rules=rules)
    swarm.advance(1, swarm.hosts)
    ctx = swarm.hosts[0].peer.ctx
    ctx.now, ctx.links = 0, {-2, *range(1, peers)}
    ctx.admitted.add(-2)
    return ctx, Server(ctx)


def test_only_neighbours_are_served_in_the_lane_of_the_step():
    ctx, server = server_of(30, mesh_peers=4)
    ctx.blobs.hold(BLOB, 1)
    for peer in ctx.links:
        server.want(peer, BLOB.digest)
    assert [send.blob for send in ctx.effects] == [BLOB] * len(ctx.links)
    urgent = {send.to[0] for send in ctx.effects if send.urgency == "step"}
    assert urgent == neighbours.at(ctx.view, 0) < ctx.links


def test_a_request_that_would_be_refused_reads_nothing():
    ctx, server = server_of()
    for ctx.now in [0] * 20 + [61]:
        server.want(-2, BLOB.digest)
        if isinstance(read := ctx.effects[-1], Perform):
            read.then([BLOB])
    reads = sum(isinstance(effect, Perform) for effect in ctx.effects)
    assert reads == sum(getattr(effect, "message", None) == Give() for effect in ctx.effects) == REPEATS + 1


def test_a_neighbour_gets_only_a_few_blobs_ahead_of_my_own_work():
    ctx, server = server_of()
    for blob in (Blob.of(bytes([number])) for number in range(5)):
        ctx.blobs.hold(blob, 1)
        server.want(1, blob.digest)
    server.want(2, blob.digest)
    assert [send.urgency for send in ctx.effects] == ["step"] * 2 + ["background"] * 3 + ["step"]


def test_a_voters_ration_does_not_hold_up_the_plain_shards_that_its_gradient_reads():
    """A step that waited for the next step's ration made that one longer too: 13 s in place of 0.3."""
    ctx, server = server_of()
    shards = [Blob.of(bytes([number]) * CHUNK_BYTES) for number in range(5)]
    server._shards, ctx.linked[1] = frozenset(shard.digest for shard in shards), 1

    def given(blob):
        server.want(1, blob.digest)
        if isinstance(read := ctx.effects[-1], Perform):
            read.then([blob])
        return ctx.effects[-1].message == Give()

    assert all(map(given, shards))
    assert given(BLOB), "they leave the ration for the step's own blobs"
    assert [given(shards[0]) for _ in range(REPEATS + 2)] == [True] * REPEATS + [False] * 2
