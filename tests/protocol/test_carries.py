"""Rounding errors are carried into the next step, and a crash that loses them costs little."""

import numpy as np
import pytest
from swarmgrad.protocol.rules.parts import carries
from swarmgrad.protocol.rules.parts.grid import BUNDLE_GRADIENTS
from swarmgrad.protocol.rules.trials.evidence import largest_bundle
from swarmgrad.protocol.types.statements import Plan, Tile

from swarmgrad.lab.attacks import Attack, statement_in
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.records import simulated_records
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.commits import Proposal
from swarmgrad.protocol.types.messages import Inspect, WantTile
from swarmgrad.tasks.builtin import synthetic

OWNER = 3


def test_rounding_errors_do_not_add_up(monkeypatch):
    # What clipping takes is not carried, so no batch may be louder than the others.
    monkeypatch.setattr(synthetic, "LOUDNESS_LEVELS", 1)
    swarm = WatchedSwarm(12, archive=True, options={"floats": 1000, "noise": 1000})
    swarm.advance(36, swarm.hosts)
    errors = []
    for record in simulated_records(swarm).steps():
        inputs = [given.values for given in record.slices[1].inputs]
        assert np.linalg.norm(inputs, axis=1).max() < record.radii[1], "clipping is not carried"
        errors.append(record.codec.take(1, record.aggregate) - np.mean(inputs, 0))
    # Independent errors would come to six times one step's.
    assert np.linalg.norm(np.sum(errors, 0)) < 2 * np.mean(np.linalg.norm(errors, axis=1))


def test_an_owner_may_lose_one_residue_and_not_a_second():
    swarm = WatchedSwarm(12, rules={"layout_blocks": 1000})
    swarm.advance(3)
    row, column = swarm.checker.view.grid.place[OWNER]
    before = swarm.checker.view.state.training.carries
    assert before.admits(OWNER, row, column, None) and not before.admits(OWNER, row, column, bytes(16))

    swarm.restart([swarm.hosts[OWNER]])
    assert swarm.run_until(lambda: not swarm.checker.view.state.training.carries.may_lose(OWNER), 30)
    assert bitmap.contains(swarm.checker.blocks[-1].work.slices[column].afresh, row)
    assert not swarm.checker.view.state.training.carries.admits(OWNER, row, column, None)

    swarm.restart([swarm.hosts[OWNER]])
    lost = swarm.checker.view.state.training.carries.losses[OWNER]
    swarm.advance(10, swarm.hosts)
    assert swarm.checker.view.state.training.carries.losses[OWNER] == lost and not swarm.noted("accused")
    swarm.advance(carries.LOSS_STEPS + 24)
    assert swarm.checker.view.state.training.carries.of_tile(OWNER, row, column)


def test_a_swarm_that_loses_every_residue_goes_on_and_needs_a_redraw_only_the_second_time():
    swarm = WatchedSwarm(12)
    for redraws in 0, 1:
        swarm.advance(4, swarm.hosts)
        swarm.restart(swarm.hosts)
        swarm.advance(3, swarm.hosts)
        assert sum(block.redraw for block in swarm.checker.blocks) == redraws


class NeverLeads(Attack):
    def sends(self, send):
        return [] if isinstance(statement_in(send.message), Plan | Proposal) else [send]


def test_a_failed_leader_costs_no_residue_so_a_general_crash_after_it_needs_no_redraw():
    swarm = WatchedSwarm(12, hostile=[11], attack=f"{__name__}:NeverLeads", rules={"layout_blocks": 1000})
    assert swarm.run_until(lambda: any(block.round for block in swarm.checker.blocks[1:]), 15)
    assert swarm.checker.view.state.training.carries.may_lose(carries.COLUMNS)
    swarm.advance(2, swarm.hosts[:11])
    swarm.restart(swarm.hosts)
    swarm.advance(3, swarm.hosts[:11])
    assert not any(block.redraw for block in swarm.checker.blocks)
    assert swarm.checker.view.state.training.carries.losses[carries.COLUMNS].count == 1


def test_a_thin_step_gives_its_inputs_no_more_weight():
    swarm = WatchedSwarm(12)
    swarm.advance(8)
    view = swarm.checker.view
    assert view.divisor(6) == view.divisor(12) == 12
    for host in swarm.hosts[:3]:
        swarm.crash(host)
    swarm.advance(60)
    assert 8.5 < swarm.checker.view.divisor(9) < 9.6


def test_an_attester_is_not_sent_the_large_tile_that_it_clips_itself():
    swarm = WatchedSwarm(12, options={"floats": 200_000})
    tiles, requests, wants = swarm.sent(Tile), swarm.sent(Inspect), swarm.sent(WantTile)
    swarm.advance(4)
    attesters = {request.tile: send.to[0] for _, send, request in requests}
    pushed = [send for _, send, _ in tiles if send.blob]
    assert pushed and all(attesters[send.message] not in send.to for send in pushed) and not wants
    assert all(block.work.share_of(peer) == 1 for block in swarm.checker.blocks for peer in range(12))


@pytest.mark.usefixtures("no_second_chance")
def test_a_wrong_tile_is_proved_where_its_carry_is_larger_than_an_input():
    skirmish = Skirmish("bad-tile", 32, steps=12).run_until_caught()
    codec = skirmish.checker.view.codec(4)
    assert codec.size("carry") > codec.size("input") and len(skirmish.checker.blocks[0].work.slices) == 4
    assert skirmish.banned.keys() == skirmish.attackers


@pytest.mark.parametrize("bits", [2, 4, 8])
def test_a_link_has_room_for_the_fullest_tile_and_its_carry(bits):
    floats, precision = 10**9, Precision(bits, bits, bits)
    for columns in range(2, 9):
        size, inputs = Codec(floats, columns, precision).size, BUNDLE_GRADIENTS * columns - (columns + 1) // 2
        assert inputs * size("input") + size("carry") <= largest_bundle(Codec(floats, 1, precision))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a residue stays with its owner")
def test_no_rounding_error_is_dropped_as_a_layout_ends():
    swarm = WatchedSwarm(12, rules={"layout_blocks": 4})
    for _ in range(8):
        swarm.advance(1)
        assert swarm.checker.view.state.training.carries.tiles
