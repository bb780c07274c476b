"""An honest machine that computes wrongly is never banned, and its errors never count."""

from dataclasses import replace
from itertools import count

import numpy as np
import pytest
from msgspec import structs

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import updates
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.rules import standing
from swarmgrad.protocol.training.jobs import ComputeSlice, ComputeUpdate
from swarmgrad.protocol.training.shares import ShareCollector
from swarmgrad.protocol.types.entries import Result
from swarmgrad.protocol.types.training_messages import SliceShare, UpdateShare


@pytest.fixture(autouse=True)
def short_notices(monkeypatch):
    monkeypatch.setattr(standing, "NOTICE_TRIES", (4, 8))


def with_a_faulty_host(peers=8, **options):
    swarm = WatchedSwarm(peers, **options)
    swarm.advance(2, swarm.hosts)
    swarm.checker.faulty.add(0)
    return swarm, swarm.hosts[0]


def spoil_updates(host, error):
    """`error` is asked at each computation, and is added to it."""
    sound = host.engine.update
    host.engine.update = lambda parameters, job: sound(parameters, job) + np.float32(error(job))


def flipped(blob):
    data = bytearray(blob.data)
    data[len(data) // 2] ^= 1
    return bytes(data)


def assert_no_harm(swarm, steps=30):
    """The checker sees that a sound member has computed all that each step holds."""
    swarm.advance(steps, swarm.hosts[1:], 300)
    assert not swarm.view.membership.banned and swarm.view.state.workers.notices.keys() <= {0}


@pytest.mark.parametrize("peers", [3, 8, 20])
def test_one_wrong_update_costs_a_notice_at_most_and_its_member_trains_again(peers):
    swarm, host = with_a_faulty_host(peers)
    errors = [1]
    spoil_updates(host, lambda _: errors.pop() if errors else 0)
    assert_no_harm(swarm, 26)
    assert not errors and swarm.contributed(host)


@pytest.mark.parametrize(
    "options", [{"floats": 64}, {"floats": 64, "local_steps": 4}], ids=["steps", "rounds"]
)
def test_a_machine_that_never_repeats_itself_stops_training_and_goes_on_voting(options):
    swarm, host = with_a_faulty_host(3, options=options)
    for other in swarm.hosts[1:]:
        other.profile.gradient_seconds *= 3  # Or it would be too slow for a crew while it computes twice.
    swarm.advance(4)
    noise = count(1)
    spoil_updates(host, lambda _: next(noise))
    assert_no_harm(swarm)
    assert swarm.noted("unfit", host) and 0 in swarm.view.voters and 0 not in swarm.view.state.workers.ready
    swarm.restart([host])
    swarm.expect(lambda: swarm.contributed(host))


def convicted_twice(fate="runs on"):
    swarm, host = with_a_faulty_host(5)
    for convictions in 1, 2:
        spoil_updates(host, lambda _: 1)
        swarm.expect(lambda n=convictions: swarm.view.state.workers.notices.get(0, [0])[-1] == n, 60)
        if fate != "runs on":
            swarm.restart([host], wipe=fate == "loses its disk")
    spoil_updates(host, lambda _: 1)
    return swarm, host


@pytest.mark.parametrize("fate", ["runs on", "restarts", "loses its disk"])
def test_a_machine_that_always_errs_alike_only_votes_after_its_second_conviction(fate):
    swarm, host = convicted_twice(fate)
    assert_no_harm(swarm)
    assert 0 in swarm.view.voters and swarm.step_of(host) >= swarm.step - 1
    assert standing.only_votes(swarm.view.state, 0) and swarm.view.state.workers.notices[0].convictions == 2


def test_at_its_last_chance_a_machine_signs_no_root_even_in_a_crew():
    """The ledger may still hold its offer to train, as when the run has just gone over to revision 2."""
    swarm, host = convicted_twice()
    host.peer._attendance._batch_ms = lambda: 50
    swarm.advance(4)
    shares = swarm.sent(UpdateShare), swarm.sent(SliceShare)
    swarm.expect(lambda: any(0 in crew for crew in swarm.view.crews))
    assert_no_harm(swarm, 10)
    updates, slices = ([share for sender, _, share in sent if sender is host] for sent in shares)
    assert not swarm.noted("mishandled")
    assert not slices and all(share.result.kind != "root" for share in updates)


@pytest.mark.parametrize("in_a_crew", [False, True])
def test_no_part_of_a_peer_can_sign_a_root_that_could_ban_it(in_a_crew):
    swarm, host = convicted_twice()
    swarm.advance(2, [host])
    ctx = host.peer.ctx
    attempt = structs.replace(ctx.view.state.training.current, crews=((0, 1) if in_a_crew else (1, 2),))
    shares, root = ShareCollector(ctx, ctx.view.domain, attempt, bytes(32)), Result("root", bytes(32))
    ctx.membership.mended = 0 if in_a_crew else standing.last_chance(ctx.view.state, 0)
    with pytest.raises(AssertionError, match="could ban me"):
        shares.sign(root)


def test_a_mended_machine_trains_again_at_its_owners_word_until_its_convictions_have_lapsed(monkeypatch):
    monkeypatch.setattr(standing, "LAPSE_JOBS", 5)
    swarm, host = convicted_twice()
    del host.engine.update
    chance = standing.last_chance(swarm.view.state, 0)
    swarm.feed(host, fx.Mended(chance - 1))
    swarm.advance(20)
    assert not swarm.contributed(host)
    swarm.feed(host, fx.Mended(chance))
    swarm.expect(lambda: not swarm.view.state.workers.notices)


@pytest.mark.parametrize("times", [1, 1000])
def test_a_machine_that_spoils_its_slices_is_not_banned(times):
    swarm, host = with_a_faulty_host()
    perform, spoiled = host.engine.perform, []

    def flaky(job):
        result = perform(job)
        if isinstance(job, ComputeSlice) and isinstance(result, Blob) and len(spoiled) < times:
            spoiled.append(result := Blob.of(flipped(result)))
        return result

    host.engine.perform = flaky
    assert_no_harm(swarm)
    assert spoiled


def test_inputs_that_go_bad_in_memory_bring_no_ban():
    swarm, host = with_a_faulty_host()
    perform = host.engine.perform

    def rotten(job):
        if isinstance(job, ComputeSlice):
            job = replace(job, inputs=[Blob(blob.digest, flipped(blob)) for blob in job.inputs])
        return perform(job)

    host.engine.perform = rotten
    assert_no_harm(swarm)


def test_an_update_from_parameters_that_went_bad_is_not_signed():
    swarm, host = with_a_faulty_host()
    perform, spoiled = host.engine.perform, []

    def flaky(job):
        if isinstance(job, ComputeUpdate) and not spoiled:
            spoiled.append(job)
            host.engine.model.parameters[:] += 1
        return perform(job)

    host.engine.perform = flaky
    assert_no_harm(swarm, 10)
    assert spoiled and not swarm.view.state.workers.notices and swarm.contributed(host)


@pytest.mark.parametrize("peers", [2, 8])
def test_a_task_that_is_not_exact_stops_the_steps_with_its_cause_and_bans_nobody(peers, monkeypatch):
    swarm, noise, packed = WatchedSwarm(peers), count(1), updates.packed
    swarm.advance(2, swarm.hosts)
    swarm.checker.faulty.update(range(peers))
    with monkeypatch.context() as flaky:
        flaky.setattr(updates, "packed", lambda run, made, *rest: packed(run, made + next(noise), *rest))
        swarm.wait(2)
        step = swarm.step
        swarm.wait(60)
    assert swarm.step == step and not swarm.view.state.workers.notices
    assert "different results" in swarm.noted("paused", swarm.hosts[0])[-1]["reason"]
    swarm.advance(3, swarm.hosts, 300)


def test_a_machine_that_differs_in_the_last_digit_of_one_value_gets_no_say_in_a_step():
    """Its roots differ only where that digit tips a rounding, and then it is outvoted like any other."""
    swarm, host = with_a_faulty_host()
    sound = host.engine.update
    host.engine.update = lambda *given: np.nextafter(sound(*given), np.float32(np.inf))
    assert_no_harm(swarm)
