"""No timer assumes a quick line: work that is travelling is neither given up nor asked for twice."""

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types.entries import TimeUp
from swarmgrad.protocol.types.net_messages import Lack, Parcel, Want, Whereabouts

SCALE = 500
"""The model counts as two million floats."""

VECTORS = 2.2
"""What a member uploads for a step on quick lines."""


@pytest.fixture(autouse=True)
def rare_heartbeats(monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 4)


def swarm_on(mbit, *, told=False, seed=0, **options):
    swarm = WatchedSwarm(
        20,
        gradient=1,
        delay=0.04,
        seed=seed,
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


def step_within(swarm, mbit, times):
    """Takes a step in so many times what its bytes need. Returns its bytes, as a multiple of those."""
    needed = VECTORS * SCALE * swarm.view.codec(1).size("input")
    before = sum(host.sent_bytes for host in swarm.hosts)
    swarm.advance(1, seconds=10 + times * needed * 8 / (mbit * 1e6))
    return (sum(host.sent_bytes for host in swarm.hosts) - before) / len(swarm.hosts) / needed


def given_up(swarm):
    entries = (entry for block in swarm.checker.blocks for entry in block.entries)
    return sum(isinstance(entry, TimeUp) and entry.phase == "exchange" for entry in entries)


@pytest.mark.parametrize("told", [False, True])
@pytest.mark.parametrize("mbit", [0.1, 0.5, 3, 20, 100])
def test_a_calm_swarm_needs_little_more_than_its_bytes_on_any_line(mbit, told):
    swarm = swarm_on(mbit, told=told)
    for _ in range(2):
        assert step_within(swarm, mbit, 1.75) < 1.4
    assert not given_up(swarm)


@pytest.mark.parametrize("seed", range(3))
def test_members_that_the_quorum_has_not_waited_for_soon_have_the_step_too(seed):
    """Those outside the crews have only three suppliers, who serve the next try first."""
    swarm = swarm_on(0.5, seed=seed)
    for step in range(1, 5):
        assert swarm.run_until(lambda step=step: max(map(swarm.step_of, swarm.hosts)) >= step, 1000)
        crews = swarm.view.state.training.previous.crews
        swarm.wait(third := swarm.now / step / 3)
        assert all(swarm.step_of(swarm.hosts[member]) >= step for crew in crews for member in crew)
        assert swarm.run_until(lambda step=step: min(map(swarm.step_of, swarm.hosts)) >= step, third / 2)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/missed-slices-wait-behind-the-next-step.md"
)
def test_every_member_has_a_step_within_a_third_of_that_steps_time():
    for seed in range(3):
        swarm = swarm_on(0.5, seed=seed)
        for step in range(1, 5):
            began = swarm.now
            if not swarm.run_until(lambda s=swarm, n=step: max(map(s.step_of, s.hosts)) >= n, 1000):
                pytest.fail("there was no step")
            third = (swarm.now - began) / 3
            assert swarm.run_until(lambda s=swarm, n=step: min(map(s.step_of, s.hosts)) >= n, third)


@pytest.mark.parametrize("mbit", [0.2, 1, 10])
def test_uplinks_that_fall_in_mid_run_cost_at_most_one_exchange(mbit):
    swarm = swarm_on(100)
    swarm.advance(6)
    set_uplinks(swarm.hosts, mbit)
    step_within(swarm, mbit, 2.25)
    step_within(swarm, mbit, 1.75)
    assert step_within(swarm, mbit, 1.75) < 1.4
    assert given_up(swarm) <= 1


@pytest.mark.parametrize("falls", [False, True])
def test_slow_lines_behind_nat_give_up_no_exchange(falls):
    """Six peers carry the traffic of all the others. Copies that wait at a relay are not withdrawn."""
    swarm = swarm_on(100, hidden=range(6, 20))
    if falls:
        swarm.advance(6)
    set_uplinks(swarm.hosts, 0.5)
    step_within(swarm, 0.5, 12)
    assert step_within(swarm, 0.5, 6) < 2
    assert not given_up(swarm)


@pytest.mark.parametrize(
    "attack",
    ["", "renege", "trickle", "tease", "stall", "hog", "selective", "lurk", "withhold", "last-moment"],
)
def test_liars_cannot_hold_a_step_on_slow_lines(attack):
    """Without an attack, they send all that they owe, but a thousand times more slowly."""
    hostile = range(1, 4)
    swarm = swarm_on(1, hostile=hostile if attack else (), attack=attack)
    set_uplinks([] if attack else [swarm.hosts[number] for number in hostile], 0.001)
    for _ in range(3):
        step_within(swarm, 1, 4)
    assert not given_up(swarm)


def test_a_late_refusal_of_my_request_is_not_taken_for_a_withdrawal():
    swarm = swarm_on(100)
    swarm.advance(1)
    host, digest, wants, dropped = swarm.hosts[0], bytes(32), swarm.sent(Want), []
    swarm.observers.append(lambda _, effect: isinstance(effect, fx.Unsend) and dropped.append(effect))
    host.peer.network.fetcher.get(digest, 1, host.peer.ctx.forever, print, [5], exclusive=True)
    assert swarm.run_until(lambda: wants, 5)
    swarm.feed(host, fx.Received(5, Lack(digest)))
    swarm.feed(host, fx.Received(6, Lack(digest)))
    assert dropped == [fx.Unsend(6, digest)]


@pytest.mark.parametrize(("addressee", "kept"), [(1, False), (2, True)])
def test_a_relay_withdraws_no_parcel_that_it_is_to_pass_on(addressee, kept):
    swarm = WatchedSwarm(3)
    swarm.advance(1)
    set_uplinks([sender := swarm.hosts[0]], 0.001)
    blob, signed = Blob.of(bytes(100_000)), sender.peer.ctx.sign(Whereabouts(1, ""))
    swarm._react(sender, [fx.Send([1], Parcel(addressee, signed), blob, "step"), fx.Unsend(1, blob.digest)])
    assert any(upload.send.blob is blob for upload in sender.uploads) == kept
