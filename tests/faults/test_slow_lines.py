"""No timer assumes a quick line: work that is travelling is neither given up nor asked for twice."""

import pytest
from msgspec.structs import replace
from swarmgrad.protocol.types.statements import Release

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.line_speed import LineSpeed
from swarmgrad.protocol.types.net_messages import Lack, Parcel, Want

SCALE = 500
"""The model counts as two million floats."""
GRADIENTS = {"all": 6.5, "few": 2.2}
"""What a member uploads for a step on quick lines."""


@pytest.fixture(autouse=True)
def rare_heartbeats(monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 4)


def swarm_on(mbit, way, *, told=False, seed=0, **options):
    peers, rules = 20 if way == "few" else 14, {"few_train": way == "few"}
    swarm = WatchedSwarm(
        peers,
        gradient=1,
        delay=0.04,
        seed=seed,
        rules=rules,
        options={"floats": 4096},
        scale=SCALE,
        **options,
    )
    set_uplinks(swarm.hosts, mbit)
    for host in swarm.hosts if told else ():
        swarm.tell_uplink(host)
    return swarm


def set_uplinks(hosts, mbit):
    for host in hosts:
        host.profile.upload_bytes_per_second = mbit * 1e6 / 8


def step_within(swarm, way, mbit, times):
    """Takes a step in so many times what its bytes need. Returns its bytes, as a multiple of those."""
    needed = GRADIENTS[way] * SCALE * swarm.checker.view.codec(1).size("input")
    before = sum(host.sent_bytes for host in swarm.hosts)
    swarm.advance(1, seconds=10 + times * needed * 8 / (mbit * 1e6))
    return (sum(host.sent_bytes for host in swarm.hosts) - before) / len(swarm.hosts) / needed


def given_up(swarm):
    return sum(not (block.work or block.interlude) for block in swarm.checker.blocks)


@pytest.mark.parametrize("told", [False, True])
@pytest.mark.parametrize("mbit", [0.1, 0.5, 3, 20, 100])
@pytest.mark.parametrize("way", ["all", "few"])
def test_a_calm_swarm_needs_little_more_than_its_bytes_on_any_line(way, mbit, told):
    swarm = swarm_on(mbit, way, told=told)
    for _ in range(2):
        assert step_within(swarm, way, mbit, 1.75) < 1.4
    assert not given_up(swarm)


@pytest.mark.parametrize("mbit", [0.2, 1, 10])
@pytest.mark.parametrize("way", ["all", "few"])
def test_uplinks_that_fall_in_mid_run_cost_at_most_one_exchange(way, mbit):
    swarm = swarm_on(100, way)
    swarm.advance(6)
    set_uplinks(swarm.hosts, mbit)
    step_within(swarm, way, mbit, 2.25)
    step_within(swarm, way, mbit, 1.75)
    assert step_within(swarm, way, mbit, 1.75) < 1.4
    assert given_up(swarm) <= 1


@pytest.mark.parametrize("falls", [False, True])
@pytest.mark.parametrize("way", ["all", "few"])
def test_slow_lines_behind_nat_give_up_no_exchange(way, falls):
    """Six peers carry the traffic of all the others. Copies that wait at a relay are not withdrawn."""
    swarm = swarm_on(100, way, hidden=range(6, 20))
    if falls:
        swarm.advance(6)
    set_uplinks(swarm.hosts, 0.5)
    step_within(swarm, way, 0.5, 12)
    assert step_within(swarm, way, 0.5, 6) < 2
    assert not given_up(swarm)


@pytest.mark.parametrize(
    ("way", "attack"),
    [
        *(("all", attack) for attack in ("", "withhold", "selective", "last-moment", "stall", "lurk")),
        *(("few", attack) for attack in ("", "renege", "trickle", "tease", "stall", "hog")),
    ],
)
def test_liars_cannot_hold_a_step_on_slow_lines(way, attack):
    """Without an attack, they send all that they owe, but a thousand times more slowly."""
    hostile = range(1, 4 if way == "few" else 3)
    swarm = swarm_on(1, way, hostile=hostile if attack else (), attack=attack)
    set_uplinks([] if attack else [swarm.hosts[number] for number in hostile], 0.001)
    for _ in range(3):
        step_within(swarm, way, 1, 4)
    assert not given_up(swarm)


@pytest.mark.parametrize("seed", [1, 4, 6])
def test_a_live_voter_that_two_certificates_leave_out_ends_no_exchange(seed):
    """The liars lose their seats in the third step, and are exactly half of the spare votes."""
    swarm = swarm_on(1, "all", hostile=[1, 2], attack="last-moment", seed=seed)
    swarm.advance(3, seconds=300)
    assert swarm.checker.view.grid.voters.isdisjoint({1, 2}) and not given_up(swarm)


@pytest.mark.parametrize("way", ["all", "few"])
def test_liars_that_claim_progress_lengthen_nobodys_patience(way):
    swarm = swarm_on(100, way)
    swarm.advance(3)
    liars, honest = swarm.hosts[1:4], swarm.hosts[4:]
    for _ in range(5):
        for host in honest:
            for liar in liars:
                swarm.feed(host, fx.Flowing(liar.number, 1))
            assert host.peer.ctx.untimed_seconds < 1
        swarm.advance(1, seconds=10)


def test_liars_lengthen_nobodys_patience_where_honest_blobs_are_too_small_to_time(monkeypatch):
    """A real link brings those in one piece, so the liars' slow messages are all that is ever timed."""
    swarm, received = WatchedSwarm(14, rules={"few_train": True}), fx.Received.__init__

    def in_one_piece(event, sender, message, blob=None):
        received(event, sender, message, blob and Blob(blob.digest, blob.data))

    monkeypatch.setattr(fx.Received, "__init__", in_one_piece)
    swarm.advance(20)
    liars, honest = swarm.hosts[1:3], swarm.hosts[3:]
    assert sum({1, 2} <= host.peer.ctx.sources for host in honest) > len(honest) / 2
    for host in honest:
        for liar in liars:
            swarm.feed(host, fx.Flowing(liar.number, 1))
        assert host.peer.ctx.untimed_seconds < 1


def test_a_slow_line_of_my_own_counts_only_as_far_as_my_sources_are_slow_too():
    speed = LineSpeed()
    speed.time_own(8)
    assert speed.usual == 8
    for sender, seconds in enumerate([1, 2, 3, 50, 60]):
        speed.time(sender, seconds, links=9)
    assert speed.usual == 3
    speed.time_own(0)
    assert speed.usual == 2


def test_a_late_refusal_of_my_request_is_not_taken_for_a_withdrawal():
    swarm = swarm_on(100, "all")
    swarm.advance(1)
    host, digest, wants, dropped = swarm.hosts[0], bytes(32), swarm.sent(Want), []
    swarm.observers.append(lambda _, effect: isinstance(effect, fx.Unsend) and dropped.append(effect))
    host.peer.fetcher.get(digest, 1, host.peer.ctx.forever, print, [5], exclusive=True)
    assert swarm.run_until(lambda: wants, 5)
    swarm.feed(host, fx.Received(5, Lack(digest)))
    swarm.feed(host, fx.Received(6, Lack(digest)))
    assert dropped == [fx.Unsend(6, digest)]


def test_the_slices_of_a_replaced_proposal_are_no_longer_asked_for():
    swarm = swarm_on(100, "all")
    swarm.advance(2, swarm.hosts)
    peer, old = swarm.hosts[0].peer, [block.work for block in swarm.checker.blocks if block.work][-1]
    outcomes = [replace(old.slices[0].outcome, digest=bytes([n]) * 32) for n in range(len(old.slices))]
    lost = replace(old, slices=tuple(replace(old.slices[0], outcome=outcome) for outcome in outcomes))
    wants = swarm.sent(Want)
    peer._aggregate_store.secure(swarm.step + 1, lost, print, lambda *_: ([], 0))
    assert swarm.run_until(lambda: wants, 1)
    assert swarm.run_until(lambda: "prevote" in peer._cell.stage.marks, 10)
    assert not any(pull.scope.open for digest in lost.digests for pull in peer.fetcher._pulls[digest])


@pytest.mark.parametrize(("addressee", "kept"), [(1, False), (2, True)])
def test_a_relay_withdraws_no_parcel_that_it_is_to_pass_on(addressee, kept):
    swarm = WatchedSwarm(3)
    swarm.advance(1)
    set_uplinks([sender := swarm.hosts[0]], 0.001)
    blob, signed = Blob.of(bytes(100_000)), sender.peer.ctx.sign(Release(1, 2, ""))
    swarm._react(sender, [fx.Send([1], Parcel(addressee, signed), blob, "step"), fx.Unsend(1, blob.digest)])
    assert any(upload.send.blob is blob for upload in sender.uploads) == kept
