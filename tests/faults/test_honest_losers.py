"""Ordinary faults and others' lies for which an honest peer still pays."""

from dataclasses import replace

import pytest

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.schedules import RoundsSchedule
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import jobs
from swarmgrad.protocol.rules import evidence
from swarmgrad.protocol.types.statements import Accusation, Charge, EntryBatch, Tile
from swarmgrad.tasks.base import HiddenState


def still_open(raises, reason):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@still_open(HiddenState, "it counts as the juror's own trouble")
def test_hidden_state_on_a_batch_of_the_accused_stops_no_juror():
    swarm = WatchedSwarm(8, hostile=[7], attack="sign-flip")
    assert swarm.run_until(lambda: swarm.noted("accused"), 30)
    for host in swarm.hosts[:7]:

        def gradient(parameters, spec, sound=host.engine.gradient):
            if spec.peer == 7:
                raise HiddenState("this batch changed a counter")
            return sound(parameters, spec)

        host.engine.gradient = gradient
    swarm.strict = False
    swarm.advance(10, swarm.hosts[:7])


@still_open(BrokenPromise, "tiles and slices are computed once")
@pytest.mark.parametrize(("job", "function"), [(jobs.ClipTile, "clip"), (jobs.ClipSlice, "combine_tiles")])
def test_a_machine_that_spoils_one_sum_is_not_banned(monkeypatch, job, function):
    swarm, sound, spoiled = WatchedSwarm(8), getattr(evidence, function), []
    swarm.advance(2, swarm.hosts)
    engine = swarm.hosts[0].engine
    perform = engine.perform

    def flip_once(*given):
        clipped = sound(*given)
        if spoiled:
            return clipped
        spoiled.append(data := bytearray(clipped.data))
        data[len(data) // 2] ^= 1
        return replace(clipped, data=bytes(data))

    def flaky(work):
        with monkeypatch.context() as patch:
            if isinstance(work, job):
                patch.setattr(evidence, function, flip_once)
            return perform(work)

    engine.perform = flaky
    swarm.advance(30, swarm.hosts[1:])
    assert spoiled and not swarm.checker.view.state.banned


@still_open(AssertionError, "it looks like an owner that hides a lie")
def test_an_owner_that_lost_its_inputs_in_a_crash_is_not_suspended():
    """A power cut takes every copy of them, and then a voter asks for them."""
    swarm = WatchedSwarm(7)
    tiles = swarm.sent(Tile)
    swarm.advance(3, swarm.hosts)
    height = swarm.checker.view.state.height
    signed = next(send.message for _, send, tile in reversed(tiles) if tile.height == height)
    swarm.restart(swarm.hosts)
    swarm.advance(1, swarm.hosts)
    asker = next(host for host in swarm.hosts if host.number != signed.signer)
    ctx = asker.peer.ctx
    challenge = ctx.sign(Accusation(ctx.view.height, Charge.WITHHOLDING, signed, True))
    batch = ctx.sign(EntryBatch(ctx.view.height, (challenge,), ()))
    for host in swarm.hosts:
        swarm.feed(host, fx.Received(asker.number, batch))
    swarm.advance(30, swarm.hosts)
    assert not swarm.noted("suspended")


@still_open(AssertionError, "a case ends after a fixed number of blocks")
def test_a_true_accusation_outlasts_jurors_who_cannot_try_it():
    """Only the accusers still hold the parameters that the false gradient started from."""
    swarm = WatchedSwarm(14, hostile=[13], attack="sign-flip")
    swarm.run_until(lambda: swarm.checker.view.state.cases, 30)
    first, *_ = swarm.checker.view.state.cases.values()
    accusers = {case.accusation.signer for case in swarm.checker.view.state.cases.values()}
    for host in swarm.hosts:
        if host.number not in accusers:

            def at_origin(spec, work, sound=host.engine._at_origin):
                return None if spec.peer == 13 else sound(spec, work)

            host.engine._at_origin = at_origin
    swarm.advance(80)
    assert not [note for note in swarm.noted("suspended") if note["peer"] == first.accusation.signer]


@still_open(AssertionError, "a snapshot keeps the start-up number")
def test_a_machine_that_is_resumed_twice_from_one_snapshot_is_not_banned():
    """It goes back to before its tile, while slow disks keep the others at that height."""
    swarm = WatchedSwarm(7)
    swarm.advance(2, swarm.hosts)
    victim, *others = swarm.hosts
    swarm.checker.hostile = frozenset({0})  # The checker would stop at the second version, before any ban.
    nonce, tiles = victim.peer.ctx.nonce, swarm.sent(Tile)
    for host in others:
        host.profile.disk_seconds = 1
    while not any(host is victim for host, _, _ in tiles) and swarm.now < 60:
        swarm.wait(0.005)
    swarm.wait(0.05)
    swarm.restart([victim])
    victim.peer.ctx.nonce = nonce
    swarm.wait(1)
    for host in others:
        host.profile.disk_seconds = 0.003
    swarm.advance(10)
    assert not swarm.noted("banned")


@still_open(AssertionError, "those who left still count in the planned size")
def test_a_run_begins_without_the_founders_who_left_before_its_first_step():
    schedule = RoundsSchedule(300719)
    schedule.run()
    assert not [line for line in schedule.mishaps.log if "come back" in line]
