"""What a swarm does not wait for. All times are simulated."""

from collections import Counter

import pytest
from swarmgrad.protocol.types.statements import Attestation

from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.effects import Received, Tick
from swarmgrad.protocol.types.net_messages import Give, Lack


def test_a_resting_owner_does_not_lead():
    swarm = WatchedSwarm(20, hostile=[17, 18, 19], attack="lurk", delay=0.03)
    views = {}
    swarm.observers.append(lambda *_: views.setdefault(swarm.checker.view.height, swarm.checker.view))
    swarm.advance(60)
    rested = [
        (view, view.state.training.resting.keys() & views[height - 1].state.training.resting.keys())
        for height, view in views.items()
        if height > 1
    ]
    assert sum(len(resting) for _, resting in rested) >= 60
    assert not any(view.leader(0) in resting for view, resting in rested)


def test_nobody_waits_for_the_tiles_of_a_dead_row():
    swarm = WatchedSwarm(12, rules={"layout_blocks": 1000})
    usual = swarm.advance(8) / 8
    for peer in swarm.checker.view.grid.row_members[0]:
        swarm.crash(swarm.hosts[peer])
    swarm.advance(6)
    assert swarm.advance(10) / 10 < 1.3 * usual


def first_block(silent, clock=0):
    """That many owners in one column hang as the swarm starts, at time `clock`. Returns the others' marks."""
    swarm = WatchedSwarm(21, delay=0.03)
    for host in swarm.hosts:
        swarm.crash(host)
    swarm.wait(clock)
    for host in swarm.hosts:
        swarm.start(host)
    assert swarm.run_until(lambda: len(swarm.noted("resumed")) == 21, 10)
    view = swarm.checker.view
    column = next(members for members in view.grid.column_members if view.leader(0) not in members)
    hosts = [swarm.hosts[peer] for peer in column]
    for host in hosts[:silent]:
        swarm.pause(host)
    swarm.advance(1, hosts[silent:])
    return [swarm.noted("committed", host)[0]["marks"] for host in hosts[silent:]]


def test_the_first_step_takes_no_longer_on_a_clock_that_did_not_start_at_zero():
    early, late = (max(marks["commit"] for marks in first_block(1, clock)) for clock in (0, 1000))
    assert late < 1.2 * early


def test_the_first_step_does_not_wait_out_a_guess_for_half_of_a_column():
    """The guess is 3 s for a step, and the fallback three times that."""
    assert all(marks.get("tiles", marks["commit"]) < 4 for marks in first_block(3))


def test_a_step_without_tiles_is_given_up_as_soon_as_all_have_said_so():
    swarm = WatchedSwarm(10, delay=0.03)

    def deafen(peer):
        handle = peer.handle

        def without_attestations(event, now):
            said = statement_in(event.message) if isinstance(event, Received) else None
            return handle(Tick() if isinstance(said, Attestation) and said.height == 9 else event, now)

        peer.handle = without_attestations

    for host in swarm.hosts:
        deafen(host.peer)
    swarm.advance(10)
    assert swarm.checker.blocks[8].redraw
    marks = swarm.noted("committed", swarm.hosts[0])[8]["marks"]
    assert marks["commit"] - marks["tiles"] < 0.8


@pytest.mark.usefixtures("no_second_chance")
def test_the_exhibits_of_a_wrong_slice_are_searched_for_once():
    skirmish, answers = Skirmish("bad-slice", 120, steps=3, archive=True), Counter()

    def observe(_, effect):
        answers[type(getattr(effect, "message", None))] += 1

    skirmish.simulation.observers.append(observe)
    skirmish.run()
    assert skirmish.banned
    assert answers[Lack] < answers[Give] / 3


@pytest.mark.parametrize("seed", [*range(5), 7, 17])
def test_no_round_is_given_up_while_tiles_are_on_their_way(seed):
    """One row in three has enough contributors, and its tile comes long before the others."""
    uplinks = [mbit * 1e6 / 8 for mbit in (5, 5, 5, 10, 50, 100, 100)]
    machines = [Profile(0.2, delay_seconds=0.03, upload_bytes_per_second=rate) for rate in uplinks]
    skirmish = Skirmish(None, 7, 12, seed, task_options={"floats": 100_000}, machines=machines, scale=10)
    assert not any(block.round for block in skirmish.run().checker.blocks[: skirmish.steps])
