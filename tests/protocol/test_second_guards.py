"""Work is judged and used only as the committed ledger has it, even if another check has let it by."""

import pytest
from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.parts.carries import Carries
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.types.blocks import Block
from swarmgrad.protocol.types.statements import Accusation, Charge, EntryBatch

OTHER_HASH = bytes([1]) * 32


def test_a_tile_with_an_unknown_signer_gives_no_finding(court):
    swarm = WatchedSwarm(20)
    swarm.advance(1)
    host, (signed, blob) = swarm.hosts[0], court.input(3)
    tile, bundle = court.tile(2, [(replace(signed, signer=20), blob), court.input(4)])
    host.peer._court.examine(Accusation(1, Charge.TILE, tile), [bundle])
    swarm.feed(host, fx.Tick())
    swarm.advance(2)
    assert not swarm.noted("suspect")


def test_a_held_blob_of_another_size_is_not_taken_for_a_carry(monkeypatch):
    swarm = WatchedSwarm(7)
    swarm.advance(4)
    named, true = swarm.checker.blocks[-1].work.digests[0], Carries.of_slice
    monkeypatch.setattr(Carries, "of_slice", lambda *place: named if swarm.step == 4 else true(*place))
    swarm.advance(3)
    assert not swarm.noted("suspect")


def test_the_ledger_refuses_an_accusation_of_a_gradient_at_parameters_that_it_never_published(court):
    stray, true = court.input(1, state_hash=OTHER_HASH)[0], court.input(1)[0]
    for _ in range(2):
        with pytest.raises(Invalid, match="never had"):
            court.commit(court.accusation(0, stray))
        court.commit()
    assert court.commit(court.accusation(0, true)) == [("accused", 1)]


def test_a_leader_leaves_out_an_accusation_that_its_own_hash_would_make_invalid():
    swarm = WatchedSwarm(8)
    swarm.advance(3)
    leader = swarm.hosts[swarm.checker.view.leader(0)]
    assert swarm.run_until(lambda: leader.peer._height and leader.peer._height.stage.step == 4, 10)
    view = leader.peer.ctx.view
    accuser, accused = [host for host in swarm.hosts if host is not leader][:2]

    def sign(host, statement):
        return view.domain.sign(host.identity, host.number, bytes(8), statement)

    given = gradients.due(view, accused.number, OTHER_HASH).statement(
        view.height, 0, view.grid.columns, bytes(32)
    )
    accusation = sign(accuser, Accusation(view.height, Charge.GRADIENT, sign(accused, given)))
    ledger.check_entry(view, accusation)
    swarm.feed(
        leader, fx.Received(accuser.number, sign(accuser, EntryBatch(view.height, (accusation,), ())), None)
    )
    swarm.advance(3)
    assert all(block.work and not block.round for block in swarm.checker.blocks[3:])
    assert not swarm.noted("accused")


def test_a_handover_takes_no_accusation_at_parameters_that_are_not_published_yet(court):
    def hand_over(*entries):
        view, state = court.view, court.state
        beacon = court.identities[view.leader(0)].bls_sign(view.domain.beacon(view.height, state.beacon))
        block = Block(
            view.height, 0, state.tip, court._parent, beacon, state.training.step, None, None, None, False,
            entries,
        )  # fmt: skip
        return ledger.extend(view, ledger.sealed(view, block))

    with pytest.raises(Invalid, match="unpublished"):
        hand_over(court.accusation(0, court.input(1, state_hash=OTHER_HASH)[0]))
    court.commit()
    assert hand_over(court.accusation(0, court.input(1)[0])).state.trials.cases
