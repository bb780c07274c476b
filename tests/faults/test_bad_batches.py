"""A batch without a gradient, or a lack of memory, costs one contribution and never a signature."""

import weakref
from copy import copy

import numpy as np
import pytest

from swarmgrad.errors import Diverged, Inexact, UserError
from swarmgrad.lab.attacks import BUILT_IN, Attack
from swarmgrad.lab.attacks.harness import HostileEngine
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import calculator
from swarmgrad.protocol.types.statements import Input
from swarmgrad.tasks.base import HiddenState
from swarmgrad.tasks.builtin.synthetic import SyntheticTask
from swarmgrad.tasks.founding.calibrate import proven_batches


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
    monkeypatch.setattr(calculator, "MEMORY_WAITS", (0, 0, 0))
    monkeypatch.setattr(calculator.gc, "collect", lambda: None)
    sound = SyntheticTask.gradient

    def install(chosen, fault):
        def gradient(task, parameters, seed, share):
            result = sound(task, parameters, seed, share)
            return fault(result) if chosen(seed) else result

        monkeypatch.setattr(SyntheticTask, "gradient", gradient)

    return install


def one_in(count, swarm):
    return lambda seed: seed[0] % count == 0 and seed not in proven_batches(swarm.run.seed)


def assert_nobody_is_blamed(swarm):
    assert not any(swarm.noted(event) for event in ("suspect", "suspended", "banned", "unfit"))


@pytest.mark.parametrize("peers", [1, 2, 3, 8])
@pytest.mark.parametrize("fault", ["ValueError", "OSError", "not finite"])
def test_a_bad_batch_is_skipped_and_logged(spoil, fault, peers):
    swarm = WatchedSwarm(peers)
    swarm.advance(1, swarm.hosts)
    spoil(one_in(16, swarm), FAULTS[fault])
    swarm.advance(60, swarm.hosts, seconds=600)
    skipped = swarm.noted("skipped")
    assert skipped and all(fault in note["reason"] for note in skipped)
    assert np.isfinite(swarm.hosts[0].engine.model.parameters).all()
    assert_nobody_is_blamed(swarm)


@pytest.mark.parametrize(("rarity", "used"), [(128, 0.8), (16, 0.4)])
def test_bad_batches_stop_no_run_in_which_few_train(spoil, rarity, used):
    swarm = WatchedSwarm(16, rules={"few_train": True})
    swarm.advance(1, swarm.hosts)
    spoil(one_in(rarity, swarm), FAULTS["ValueError"])
    swarm.advance(60, swarm.hosts, seconds=600)
    works = [block.work for block in swarm.checker.blocks if block.work]
    assert sum(work.share_of(peer) for work in works for peer in range(16)) > used * 5 * len(works)
    assert swarm.noted("skipped")
    assert_nobody_is_blamed(swarm)


def test_a_skipped_batch_is_neither_signed_nor_counted_and_its_peer_comes_back(spoil):
    swarm = WatchedSwarm(8)
    swarm.advance(2, swarm.hosts)
    victim, bad, inputs = swarm.hosts[3], [], swarm.sent(Input)
    compute = victim.engine.gradient

    def gradient(parameters, spec):
        if spec.peer == 3 and not bad:
            bad.append(spec)
        return compute(parameters, spec)

    victim.engine.gradient = gradient
    spoil(lambda seed: bad and seed == bad[0].batch_seed, FAULTS["ValueError"])
    swarm.advance(45, swarm.hosts)
    assert not [given for host, _, given in inputs if host is victim and given.draw == bad[0].draw]
    (work,) = (block.work for block in swarm.checker.blocks if block.work and block.step == bad[0].step)
    assert not work.share_of(3) and swarm.contributed(victim)


FULL_DEVICES = [
    type("AcceleratorError", (RuntimeError,), {})("the device is busy"),
    type("OutOfResources", (Exception,), {"__module__": "triton.runtime.errors"})("shared memory"),
    RuntimeError("Triton Error [CUDA]: out of memory"),
    RuntimeError("CUDA error: CUBLAS_STATUS_ALLOC_FAILED when calling `cublasCreate(handle)`"),
    RuntimeError("cuDNN error: CUDNN_STATUS_INTERNAL_ERROR"),
    RuntimeError("GET was unable to find an engine to execute this computation"),
]


@pytest.mark.parametrize("error", FULL_DEVICES, ids=str)
def test_a_device_that_fails_on_others_batches_accuses_nobody(spoil, error):
    swarm = WatchedSwarm(4)
    swarm.advance(1, swarm.hosts)
    swarm.hosts[0].engine.gradient = lambda *_: raising(error)(None)
    swarm.advance(8, swarm.hosts)
    assert str(error) in swarm.noted("skipped")[0]["reason"]
    assert_nobody_is_blamed(swarm)


def test_a_peer_whose_device_will_never_work_again_stops_and_says_so(spoil):
    swarm = WatchedSwarm(1)
    swarm.advance(1, swarm.hosts)
    spoil(lambda _: True, raising(RuntimeError("CUDA error: an illegal memory access was encountered")))
    with pytest.raises(UserError, match=r"the device has failed.*illegal memory access"):
        swarm.advance(3)


@pytest.mark.parametrize("error", [MemoryError(), RuntimeError("DefaultCPUAllocator: can't allocate memory")])
def test_a_brief_lack_of_memory_is_waited_out(spoil, error):
    swarm, calls = WatchedSwarm(4), iter(range(10**6))
    swarm.advance(1, swarm.hosts)
    spoil(lambda _: next(calls) % 3, raising(error))
    swarm.advance(10, swarm.hosts)
    assert not swarm.noted("skipped")
    assert_nobody_is_blamed(swarm)


def test_a_peer_without_memory_signs_no_gradient_and_no_finding_until_it_has_some(spoil):
    swarm = WatchedSwarm(8)
    swarm.advance(1, swarm.hosts)
    victim = swarm.hosts[0]
    victim.engine.gradient = lambda *_: raising(MemoryError())(None)
    swarm.advance(12, swarm.hosts)
    assert not swarm.contributed(victim) and "out of memory" in swarm.noted("skipped", victim)[0]["reason"]
    del victim.engine.gradient
    swarm.advance(6, swarm.hosts)
    assert swarm.contributed(victim)
    assert_nobody_is_blamed(swarm)


@pytest.mark.parametrize(
    ("fault", "error", "words"), [("OSError", UserError, "cut short"), ("not finite", Diverged, "finite")]
)
def test_a_peer_whose_every_batch_fails_stops_and_says_why(spoil, fault, error, words):
    swarm = WatchedSwarm(3)
    swarm.advance(1, swarm.hosts)
    spoil(lambda _: True, FAULTS[fault])
    with pytest.raises(error, match=words):
        swarm.advance(3)


@pytest.fixture
def inventions(monkeypatch):
    """The seeds of the batches in whose place the attacker `plain` has sent what it likes."""
    seeds = set()

    def invent(engine, view, spec, parameters):
        seeds.add(spec.batch_seed)
        return np.ones_like(parameters)

    monkeypatch.setitem(BUILT_IN, "plain", Attack)
    monkeypatch.setattr(HostileEngine, "own_gradient", invent)
    return seeds


@pytest.mark.parametrize("fault", ["ValueError", "a rare operator", "a counter"])
def test_a_bad_batch_is_no_cover_for_a_lie(spoil, inventions, fault):
    swarm = WatchedSwarm(8, hostile=[7], attack="plain")
    spoil(inventions.__contains__, FAULTS[fault])
    assert swarm.run_until(lambda: swarm.checker.view.state.membership.banned, 300)
    assert swarm.noted("banned")[0]["reason"] == "a gradient for a batch that has none"
    assert {note["peer"] for note in swarm.noted("suspended")} == {7}


@pytest.mark.parametrize("fault", ["a rare operator", "a counter"])
def test_a_sound_batch_that_the_task_refuses_is_never_skipped(spoil, fault):
    swarm = WatchedSwarm(3)
    swarm.advance(1, swarm.hosts)
    spoil(one_in(16, swarm), FAULTS[fault])
    with pytest.raises(UserError, match=fault):
        swarm.advance(60, seconds=600)
    assert not swarm.noted("skipped")


def refuse(host, rare):
    def gradient(parameters, spec, sound=host.engine.gradient):
        if spec.peer == 3 and not rare:
            rare.append(spec)
        if rare and spec.batch_seed == rare[0].batch_seed:
            raise Inexact("it needs a rare operator")
        return sound(parameters, spec)

    host.engine.gradient = gradient


def one_refuses(**options):
    """Also returns the batch that the last of four peers has drawn, and that nobody can compute."""
    swarm, rare = WatchedSwarm(4, **options), []
    swarm.advance(2, swarm.hosts)
    for host in swarm.hosts:
        refuse(host, rare)
    return swarm, rare


def test_a_peer_whose_batch_is_refused_votes_on_and_the_batch_stays_due():
    swarm, rare = one_refuses()
    swarm.advance(80, swarm.hosts)
    (note,), training = swarm.noted("unfit"), swarm.checker.view.state.training
    assert "a rare operator" in note["reason"] and "a rare operator" in swarm.hosts[3].engine.refusal
    assert rare[0].draw in [lane.kept[3].draw for lane in training.lanes] and 3 not in training.waivers
    assert not any(swarm.noted(event) for event in ("skipped", "suspect", "suspended", "banned"))
    assert not swarm.checker.view.state.trials.marks
    swarm.crash(swarm.hosts[2])  # No block has a quorum without the last peer now.
    swarm.advance(5, [swarm.hosts[3]])


@pytest.mark.parametrize(("before", "away"), [(40, 0), (42, 0), (5, 80)])
def test_a_refused_batch_stays_due_although_its_peer_restarts(before, away):
    swarm, rare = one_refuses()
    swarm.advance(before, swarm.hosts)
    swarm.crash(host := swarm.hosts[3])
    swarm.advance(away)
    swarm.start(host)
    refuse(host, rare)
    assert swarm.run_until(lambda: len(swarm.noted("unfit")) == 2, 300)
    swarm.advance(8)
    training = swarm.checker.view.state.training
    assert rare[0].draw in [lane.kept[3].draw for lane in training.lanes] and 3 not in training.waivers


def test_a_refused_batch_stops_its_peer_under_rules_that_would_waive_it():
    with pytest.raises(UserError, match="a rare operator"):
        one_refuses(revision=1)[0].advance(5)


def test_the_first_gradient_is_let_go_before_it_is_computed_again():
    results, held = [], []

    def compute(*_):
        held.append(sum(result() is not None for result in results))
        results.append(weakref.ref(gradient := np.ones(300, np.float32)))
        return gradient

    swarm = WatchedSwarm(1)
    swarm.hosts[0].engine.gradient = compute
    assert swarm.run_until(lambda: swarm.noted("computed"), 10) and held == [0, 0]


def test_hidden_state_on_a_batch_of_the_accused_stops_no_juror():
    swarm = WatchedSwarm(8, hostile=[7], attack="sign-flip")
    assert swarm.run_until(lambda: swarm.noted("accused"), 30)
    for host in swarm.hosts[:7]:

        def gradient(parameters, spec, sound=host.engine.gradient):
            if spec.peer == 7:
                raise HiddenState("this batch changed a counter")
            return sound(parameters, spec)

        host.engine.gradient = gradient
    swarm.advance(10, swarm.hosts[:7])


def test_what_a_liars_batch_has_changed_reaches_no_other(monkeypatch, inventions):
    swarm, sound = WatchedSwarm(8, hostile=[7], attack="plain"), SyntheticTask.gradient
    swarm.advance(1, swarm.hosts[:7])
    for host in swarm.hosts:  # Simulated hosts share one task.
        host.engine._load_task = lambda _, task=host.engine.task: copy(task)
        del host.engine.task

    def gradient(task, parameters, seed, share):
        if seed in inventions:
            task.counter = getattr(task, "counter", 0) + 1
            raise HiddenState("this batch changed a counter")
        return sound(task, parameters, seed, share) + np.float32(getattr(task, "counter", 0))

    monkeypatch.setattr(SyntheticTask, "gradient", gradient)
    assert swarm.run_until(lambda: swarm.checker.view.state.membership.banned, 300)
    swarm.advance(10, swarm.hosts[:7])
    assert swarm.checker.view.state.membership.banned == {7} and not swarm.noted("unfit")
    assert {note["peer"] for note in swarm.noted("suspended")} <= {7}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is unfit until it restarts")
def test_a_peer_whose_batch_is_refused_trains_on_its_other_batches():
    swarm, _ = one_refuses()
    swarm.advance(8, swarm.hosts)
    assert swarm.run_until(lambda: swarm.contributed(swarm.hosts[3]), 10)
