"""A batch's size is announced in the ledger, so that nobody can choose it for one step's gradient."""

import pytest
from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.lab.attacks import Attack
from swarmgrad.lab.attacks.harness import Workshop
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.node.compute.history import commits
from swarmgrad.node.shell import Parts
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.training import efforts
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.statements import Effort, Input


def wish(court, effort, peer=1, **signing):
    return court.sign(peer, Effort(court.view.height, effort), **signing)


def refuse(court, entry):
    with pytest.raises(Invalid):
        ledger.check_entry(court.view, entry)


def test_a_batch_shrinks_at_once_and_grows_only_after_a_while(court):
    court.commit(halved := wish(court, 4))
    court.commit(wish(court, 1))
    assert court.view.effort(1) == 1
    court.wait(efforts.SETTLING_TRIES - 2)
    refuse(court, wish(court, 8))
    court.wait(1)
    court.commit(wish(court, 8))
    assert court.view.effort(1) == 8
    refuse(court, halved)
    court.commit(wish(court, 1))
    court.wait(2 * efforts.SETTLING_TRIES - 2)
    refuse(court, wish(court, 8))
    court.wait(1)
    court.commit(wish(court, 8))


def test_only_a_peer_itself_sets_its_effort_and_only_to_a_level(court):
    refuse(court, wish(court, 4, by=2))
    refuse(court, wish(court, 7))
    refuse(court, wish(court, 8))


def slices_with(peer, simulation, steps):
    """For each step, how many slices used the peer's gradient."""
    witness = simulation.hosts[1]
    assert simulation.run_until(lambda: simulation.step_of(witness) >= steps, 600)
    works = [work for commit in commits(witness.store) if (work := decode_block(commit.block).work)]
    return [sum(bitmap.contains(result.contributors, peer) for result in work.slices) for work in works]


@pytest.mark.parametrize("seed", range(4))
def test_a_slow_machine_contributes_a_smaller_batch_and_a_full_one_once_it_can(seed):
    simulation = Simulation([slow := Profile(2.0), *(Profile(0.4) for _ in range(8))], seed, steps=200)
    assert sum(map(bool, slices_with(0, simulation, 40)[20:])) >= 14
    view = simulation.hosts[1].peer.ctx.view
    assert view.effort(0) <= 2 and not view.state.membership.banned
    slow.gradient_seconds = 0.1
    slices_with(0, simulation, 40 + efforts.SETTLING_TRIES)
    assert simulation.hosts[1].peer.ctx.view.effort(0) == 8


class Unannounced(Attack):
    def statement(self, statement):
        return replace(statement, effort=4) if isinstance(statement, Input) else statement


def test_an_unannounced_size_gets_into_no_slice_even_through_its_own_tile(monkeypatch):
    begin = Stage.__init__

    def lenient(stage, ctx, *rest):
        begin(stage, ctx, *rest)
        if ctx.me == 0:
            stage.owed.include = lambda *_: True

    monkeypatch.setattr(Stage, "__init__", lenient)
    workshop = Workshop(Unannounced, 1, frozenset({0}))
    hostile = Profile(parts=Parts(peer=workshop.peer, engine=workshop.engine))
    simulation = Simulation([hostile, *(Profile() for _ in range(8))])
    assert not any(slices_with(0, simulation, 6))


def _with_slow_machines(peers, slow):
    seconds = [0.2] * (peers - slow) + [16.0] * slow
    swarm = Simulation([Profile(gradient_seconds=each, delay_seconds=0.02) for each in seconds], steps=1000)
    assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) >= 40, 1000)
    return swarm


@pytest.mark.parametrize("peers, slow", [(3, 1), (7, 3)])
def test_voters_too_slow_for_the_smallest_batch_do_not_set_the_pace(peers, slow):
    """Their votes are needed, and each once waited 2 s for a gradient that no step used."""
    swarm = _with_slow_machines(peers, slow)
    assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) >= 140, 120)


def test_slow_machines_compute_again_once_the_quick_ones_have_gone():
    swarm = _with_slow_machines(7, 3)
    for host in swarm.hosts[2:4]:
        swarm.crash(host)
    goal = swarm.step_of(swarm.hosts[0]) + 5
    assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) >= goal, 90)
