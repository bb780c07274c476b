"""Each of the five promises, under the fault that threatens it most."""

import numpy as np
import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.engine import Engine
from swarmgrad.protocol.training.shares import ShareCollector


def test_promise_1_a_corrupted_model_is_found_and_replaced():
    for peers in (2, 3, 7):
        swarm = WatchedSwarm(peers, rules={"checkpoint_steps": 4})
        swarm.advance(6, swarm.hosts)
        victim = swarm.hosts[1]
        swarm.checker.corrupted.add(1)
        swarm.checker.faulty.add(1)
        victim.engine.model.arrays[1][0] += 1
        swarm.advance(8, swarm.hosts)
        assert swarm.noted("diverged", victim) or swarm.noted("rebuilding", victim)
        assert len({fields["state_hash"] for fields in swarm.noted("applied") if fields["step"] == 14}) == 1


@pytest.mark.parametrize("instant", range(12))
def test_promise_2_all_lose_power_at_any_instant(instant):
    swarm = WatchedSwarm(5, seed=instant)
    swarm.advance(2)
    swarm.wait(instant * swarm.advance(1) / 12)
    swarm.restart(swarm.hosts)
    saved = swarm.checker.saved_step
    swarm.advance(2, swarm.hosts)
    assert saved >= 2 and all(swarm.noted("resumed", host)[-1]["step"] >= saved for host in swarm.hosts)


def test_promise_3_no_step_leaves_the_published_radius(monkeypatch):
    """Even if every crew lies, which the odds all but rule out."""
    swarm, update = WatchedSwarm(14, archive=True), Engine.update
    swarm.advance(2)
    monkeypatch.setattr(Engine, "update", lambda *given: np.full_like(update(*given), 1e6))
    swarm.advance(5, swarm.hosts[:1])
    steps = list(swarm.hosts[0].engine.history.radii_from(1))
    assert len(steps) >= 7
    for work, slices, radii in steps:
        codec = swarm.view.codec(len(work.roots))
        lengths = [np.linalg.norm(part) for part in codec.take_all(codec.aggregate(slices, radii))]
        assert all(0 < length <= 1.001 * radius / 2 for length, radius in zip(lengths, radii, strict=True))


def test_promise_4_restarts_and_accusations_ban_only_the_accuser():
    swarm = WatchedSwarm(7, hostile=[6], attack="cry-wolf")
    for number in range(6):
        swarm.wait(0.07 * (number + 1))
        swarm.restart([swarm.hosts[number]])
    swarm.advance(10)
    assert swarm.view.membership.banned == {6}


@pytest.mark.parametrize("mesh_peers", [100, 4])
def test_promise_5_without_two_thirds_the_swarm_pauses_and_then_resumes(mesh_peers):
    swarm = WatchedSwarm(12, rules={"mesh_peers": mesh_peers})
    swarm.advance(3)
    for host in swarm.hosts[:4]:
        swarm.crash(host)
    swarm.wait(1)
    height = swarm.view.height
    swarm.wait(300)
    assert swarm.view.height == height and "are needed" in swarm.noted("paused")[-1]["reason"]
    swarm.start(swarm.hosts[0])
    assert swarm.advance(3) < 15


@pytest.mark.parametrize("seed", range(4, 8))
def test_the_voter_that_completes_a_quorum_takes_a_tick_that_is_long_overdue(seed):
    swarm = WatchedSwarm(12, rules={"mesh_peers": 4}, seed=seed)
    swarm.advance(3)
    for host in swarm.hosts[:4]:
        swarm.crash(host)
    swarm.wait(60)
    view = swarm.view
    swarm.start(swarm.hosts[0])
    assert swarm.run_until(lambda: swarm.view.height > view.height, 10)
    # It must sit out two rounds, or three if the others have left the second before they answer it.
    assert swarm.checker.blocks[-1].round <= next(r for r in range(3, 20) if view.leader(r) not in (1, 2, 3))


def test_nothing_is_signed_for_a_try_whose_block_is_not_committed(monkeypatch):
    """A job may be computed ahead of time, but never signed for a block that then loses its round."""
    swarm, sign = WatchedSwarm(7, hostile=[3], attack="two-blocks"), ShareCollector.sign

    def check(shares, result):
        note_dealt()
        if shares._ctx.me != 3:
            attempt = shares._attempt
            assert attempt.number in dealt
            if not any(shares.job == work.name for work in attempt.works):
                return sign(shares, result)  # It is a slice.
            jobs.append(shares.job)
            assert shares.job in dealt[attempt.number]
        return sign(shares, result)

    def note_dealt(*_):
        if attempt := swarm.view.state.training.current:
            dealt[attempt.number] = {work.name for work in attempt.works}

    jobs, dealt = [], {}
    swarm.observers.append(note_dealt)
    monkeypatch.setattr(ShareCollector, "sign", check)
    swarm.advance(12)
    assert len(jobs) >= 12 * 5
