"""Ordinary faults and others' lies for which an honest peer still pays."""

from dataclasses import replace

import pytest

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import jobs
from swarmgrad.protocol.rules import evidence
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
