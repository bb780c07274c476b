"""A batch without a gradient, or a lack of memory, costs a try of one crew, and nobody is blamed for it."""

from copy import copy

import numpy as np
import pytest

from swarmgrad.errors import Diverged, Inexact, UserError
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import failures
from swarmgrad.protocol.rules import order
from swarmgrad.protocol.training.trainer import UNABLE_SECONDS
from swarmgrad.protocol.types.run import Workload
from swarmgrad.tasks.base import HiddenState
from swarmgrad.tasks.builtin.synthetic import SyntheticTask


def raising(error):
    def fail(gradient):
        raise error

    return fail


FAULTS = {
    "ValueError": raising(ValueError("this record cannot be decoded")),
    "OSError": raising(OSError("this image is cut short")),
    "not finite": lambda gradient: gradient * np.float32("inf"),
    "a rare operator": raising(Inexact("it needs a rare operator")),
    "a counter": raising(HiddenState("this batch changed a counter")),
}


@pytest.fixture
def spoil(monkeypatch):
    """From the call on, the gradients whose seeds are `chosen` pass through `fault`."""
    monkeypatch.setattr(failures, "MEMORY_WAITS", (0, 0, 0))
    monkeypatch.setattr(failures.gc, "collect", lambda: None)
    sound = SyntheticTask.gradient

    def install(chosen, fault):
        def gradient(task, parameters, seed, share):
            result = sound(task, parameters, seed, share)
            return fault(result) if chosen(seed) else result

        monkeypatch.setattr(SyntheticTask, "gradient", gradient)

    return install


def assert_nobody_is_blamed(swarm):
    assert not any(swarm.noted(event) for event in ("convicted", "banned", "unfit"))


def computing(peers, **options):
    swarm = WatchedSwarm(peers, task="synthetic", **options)
    swarm.advance(1, swarm.honest)
    return swarm


@pytest.mark.parametrize(
    ("fault", "peers"),
    [*(("ValueError", peers) for peers in (1, 2, 3, 16)), *((fault, 8) for fault in FAULTS)],
)
def test_a_bad_batch_is_logged_and_left_out_and_no_other(spoil, fault, peers):
    swarm = computing(peers, rules={"workload": Workload(peers, peers, 40 * peers)})
    first = swarm.view.state.training.queue.next
    seeds = {order.seed_at(swarm.run, position): position for position in range(first, 40 * peers)}
    bad = {seed: position for seed, position in seeds.items() if position % 16 == 7}
    spoil(bad.__contains__, FAULTS[fault])
    swarm.expect(lambda: swarm.view.state.training.ending == "finished", 600)
    queue, notes = swarm.view.state.training.queue, swarm.noted("batch_failed")
    assert sorted(queue.first_left_out) == sorted(bad.values()) and queue.counted == 40 * peers - len(bad)
    assert notes and all(fault in note["reason"] for note in notes)
    assert np.isfinite(swarm.hosts[0].engine.model.parameters).all()
    assert_nobody_is_blamed(swarm)


FULL_DEVICES = [
    type("AcceleratorError", (RuntimeError,), {})("the device is busy"),
    type("OutOfResources", (Exception,), {"__module__": "triton.runtime.errors"})("shared memory"),
    RuntimeError("Triton Error [CUDA]: out of memory"),
    RuntimeError("CUDA error: CUBLAS_STATUS_ALLOC_FAILED when calling `cublasCreate(handle)`"),
    RuntimeError("cuDNN error: CUDNN_STATUS_INTERNAL_ERROR"),
    RuntimeError("GET was unable to find an engine to execute this computation"),
]


@pytest.mark.parametrize("error", FULL_DEVICES, ids=str)
def test_a_device_that_fails_gets_no_batch_left_out_and_nobody_blamed(spoil, error):
    swarm = computing(4)
    swarm.hosts[0].engine.gradient = lambda *_: raising(error)(None)
    swarm.advance(8, swarm.hosts)
    assert str(error) in swarm.noted("skipped")[0]["reason"]
    assert not swarm.noted("batch_failed") and not swarm.view.state.training.queue.failures
    assert_nobody_is_blamed(swarm)


def test_a_peer_whose_device_will_never_work_again_stops_and_says_so(spoil):
    swarm = computing(1)
    spoil(lambda _: True, raising(RuntimeError("CUDA error: an illegal memory access was encountered")))
    with pytest.raises(UserError, match=r"the device has failed.*illegal memory access"):
        swarm.advance(3)


@pytest.mark.parametrize("error", [MemoryError(), RuntimeError("DefaultCPUAllocator: can't allocate memory")])
def test_a_brief_lack_of_memory_is_waited_out(spoil, error):
    swarm, calls = computing(4), iter(range(10**6))
    spoil(lambda _: next(calls) % 3, raising(error))
    swarm.advance(10, swarm.hosts)
    assert not swarm.noted("batch_failed") and not swarm.view.state.workers.scores
    assert_nobody_is_blamed(swarm)


def test_a_peer_without_memory_signs_no_update_until_it_has_some(spoil):
    swarm = computing(8)
    victim = swarm.hosts[0]
    victim.engine.gradient = lambda *_: raising(MemoryError())(None)
    swarm.advance(12, swarm.hosts)
    assert not swarm.contributed(victim) and "memory" in swarm.noted("skipped", victim)[0]["reason"]
    del victim.engine.gradient
    swarm.wait(UNABLE_SECONDS)
    swarm.advance(6, swarm.hosts)
    assert swarm.contributed(victim)
    assert_nobody_is_blamed(swarm)


@pytest.mark.parametrize(
    ("fault", "error", "words"), [("OSError", UserError, "cut short"), ("not finite", Diverged, "finite")]
)
def test_a_peer_whose_every_batch_fails_stops_and_says_why(spoil, fault, error, words):
    swarm = computing(3)
    spoil(lambda _: True, FAULTS[fault])
    with pytest.raises(error, match=words):
        swarm.advance(3)


@pytest.mark.parametrize("fault", ["ValueError", "a rare operator", "a counter"])
def test_no_update_counts_for_a_bad_batch_although_a_liar_signs_one(spoil, fault):
    swarm = computing(8, hostile=[7], attack="sign-flip")
    first = swarm.view.state.training.queue.next
    bad = {order.seed_at(swarm.run, position): position for position in range(first, first + 200, 5)}
    spoil(bad.__contains__, FAULTS[fault])
    swarm.hosts[7].engine.gradient = lambda parameters, *_: np.ones_like(parameters)
    swarm.expect(lambda: swarm.view.state.training.queue.next > first + 200, 600)
    assert swarm.noted("batch_failed") and swarm.checker._counted.isdisjoint(bad.values())


def test_what_a_bad_batch_has_changed_reaches_no_other(monkeypatch):
    swarm, sound = computing(8), SyntheticTask.gradient
    bad = order.seed_at(swarm.run, swarm.view.state.training.queue.next + 3)
    for host in swarm.hosts:  # Simulated hosts share one task.
        host.engine._load_task = lambda _, task=host.engine.task: copy(task)
        del host.engine.task

    def gradient(task, parameters, seed, share):
        if seed == bad:
            task.counter = getattr(task, "counter", 0) + 1
            raise HiddenState("this batch changed a counter")
        assert not hasattr(task, "counter")
        return sound(task, parameters, seed, share)

    monkeypatch.setattr(SyntheticTask, "gradient", gradient)
    swarm.advance(30, swarm.hosts)
    assert {note["reason"] for note in swarm.noted("batch_failed")} == {"this batch changed a counter"}
    assert swarm.view.state.training.queue.left_out == 1 and all(map(swarm.contributed, swarm.hosts))
    assert_nobody_is_blamed(swarm)


@pytest.mark.parametrize(("peers", "step_batches"), [(1, 1), (2, 4), (8, 8)])
def test_a_batch_that_fits_no_memory_is_left_out_and_named_and_no_other(spoil, peers, step_batches):
    swarm = computing(peers, rules={"workload": Workload(step_batches, step_batches, 40 * step_batches)})
    spoil(order.seed_at(swarm.run, bad := 5 * step_batches + 1).__eq__, raising(MemoryError()))
    swarm.expect(lambda: swarm.view.state.training.ending == "finished", 600)
    queue = swarm.view.state.training.queue
    assert queue.first_left_out == [bad] and queue.counted == 40 * step_batches - 1
    assert all("memory" in note["reason"] for note in swarm.noted("batch_failed"))
    assert not swarm.view.state.workers.scores
    assert_nobody_is_blamed(swarm)
