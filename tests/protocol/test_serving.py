"""Who gets a held blob ahead of the step's own traffic, and what a repeated request costs."""

from swarmgrad.protocol.rules.trials import cases, juries
from swarmgrad.protocol.types.statements import Charge

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.context import Context, Options
from swarmgrad.protocol.core_jobs import CHUNK_BYTES
from swarmgrad.protocol.effects import Perform
from swarmgrad.protocol.net.serving import REPEATS, Server
from swarmgrad.protocol.types.net_messages import Give

BLOB = Blob.of(b"a slice")


def server_of(court):
    ctx = Context(Options(court.identities[0], b"secret", "", 1), court.view)
    ctx.me, ctx.links = 0, {-2, *range(1, len(court.identities))}
    ctx.admitted.add(-2)
    return ctx, Server(ctx)


def test_only_neighbours_are_served_in_the_lane_of_the_step(large_court):
    ctx, server = server_of(large_court)
    ctx.blobs.hold(BLOB, 1)
    for peer in ctx.links:
        server.want(peer, BLOB.digest)
    assert [send.blob for send in ctx.effects] == [BLOB] * len(ctx.links)
    urgent = {send.to[0] for send in ctx.effects if send.urgency == "step"}
    assert urgent == ctx.view.grid.neighbours(0) < ctx.links


def test_a_request_that_would_be_refused_reads_nothing(court):
    ctx, server = server_of(court)
    for ctx.now in [0] * 20 + [61]:
        server.want(-2, BLOB.digest)
        if isinstance(read := ctx.effects[-1], Perform):
            read.then([BLOB])
    reads = sum(isinstance(effect, Perform) for effect in ctx.effects)
    assert reads == sum(getattr(effect, "message", None) == Give() for effect in ctx.effects) == REPEATS + 1


def test_a_neighbour_gets_only_a_few_blobs_ahead_of_my_own_work(court):
    ctx, server = server_of(court)
    for blob in (Blob.of(bytes([number])) for number in range(5)):
        ctx.blobs.hold(blob, 1)
        server.want(1, blob.digest)
    server.want(2, blob.digest)
    assert [send.urgency for send in ctx.effects] == ["step"] * 2 + ["background"] * 3 + ["step"]


def test_a_voters_ration_does_not_hold_up_the_plain_shards_that_its_gradient_reads(court):
    """A step that waited for the next step's ration made that one longer too: 13 s in place of 0.3."""
    ctx, server = server_of(court)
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


def test_each_jury_gets_my_exhibit_however_often_its_jurors_had_it_before(court):
    """A liar can make them fetch it under a wrong size, so that they drop it."""
    ctx, server = server_of(court)
    tile, bundle = court.tile(1)
    ctx.linked.update(dict.fromkeys(ctx.links, 1))
    ctx.blobs.hold(bundle, 99)

    def given(peer):
        ctx.effects.clear()
        for _ in range(REPEATS + 1):
            server.want(peer, bundle.digest)
        return sum(send.message == Give() for send in ctx.effects)

    assert all(given(peer) == REPEATS for peer in range(1, 20))
    court.commit(made := court.accusation(0, tile, Charge.TILE))
    juror = max(juries.called(court.state.trials.cases[made.digest]))
    outsider = max(court.view.grid.voters.difference(juries.called(court.state.trials.cases[made.digest])))
    ctx.view = court.view
    assert (given(juror), given(outsider)) == (REPEATS, 0)
    court.wait(cases.TERM_BLOCKS)
    ctx.view = court.view
    assert given(juror) == REPEATS
