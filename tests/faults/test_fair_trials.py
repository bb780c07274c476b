"""A crash, an absence, a snapshot or a bad relay costs an honest peer nothing in court."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.upkeep import DISPUTED
from swarmgrad.protocol.disputes.juror import Juror
from swarmgrad.protocol.step.tiles import TileOwner
from swarmgrad.protocol.types.blocks import Lapse
from swarmgrad.protocol.types.statements import Tile


def test_a_true_accusation_that_jurors_cannot_try_suspends_no_accuser():
    """Only the accusers still hold the parameters that the false gradient started from."""
    swarm = WatchedSwarm(14, hostile=[13], attack="sign-flip")
    swarm.run_until(lambda: swarm.checker.view.state.trials.cases, 30)
    accusers = {case.accuser for case in swarm.checker.view.state.trials.cases.values()}
    for host in swarm.hosts:
        if host.number not in accusers:

            def at_origin(spec, work, sound=host.engine._at_origin):
                return None if spec.peer == 13 else sound(spec, work)

            host.engine._at_origin = at_origin
    swarm.advance(80)
    assert accusers and not swarm.noted("suspended")


def test_a_round_is_still_tried_once_small_disks_have_pruned_its_history(monkeypatch):
    work, options = Juror._work, {"floats": 20_000, "local_steps": 2}
    monkeypatch.setattr(Juror, "_work", lambda _: None)
    swarm = WatchedSwarm(7, hostile=[6], attack="sign-flip", options=options, rules={"checkpoint_steps": 2})
    swarm.hosts[6].peer._first_step = 8
    for host in swarm.hosts:
        host.engine.amend(swarm.run, 1_500_000)
    assert swarm.run_until(lambda: swarm.checker.view.state.trials.cases, 60)
    (case,) = swarm.checker.view.state.trials.cases.values()
    swarm.advance(20, swarm.hosts)
    assert not any(host.engine.history.model_at(case.step - 1) for host in swarm.hosts)
    assert all(host.store.size() <= 1_500_000 for host in swarm.hosts)
    monkeypatch.setattr(Juror, "_work", work)
    assert swarm.run_until(lambda: not swarm.checker.view.state.trials.cases, 60)
    assert swarm.checker.view.state.trials.marks.keys() == {6}
    swarm.advance(1, swarm.hosts)
    assert case.step not in dict(swarm.hosts[0].store.packs(DISPUTED))


def test_a_machine_that_is_resumed_twice_from_one_snapshot_is_not_banned():
    """It goes back to before its tile, while slow disks keep the others at that height."""
    swarm = WatchedSwarm(7)
    swarm.advance(2, swarm.hosts)
    victim, *others = swarm.hosts
    swarm.checker.hostile = frozenset({0})  # The checker would stop at the second version, before any ban.
    nonce, tiles = victim.peer.ctx.nonce, swarm.sent(Tile)
    for host in others:
        host.profile.disk_seconds = 1
    height = victim.peer.ctx.view.height
    while not any(host is victim and tile.height == height for host, _, tile in tiles) and swarm.now < 60:
        swarm.wait(0.005)
    swarm.wait(0.05)
    swarm.restart([victim])
    victim.peer.ctx.nonce = nonce
    swarm.wait(1)
    for host in others:
        host.profile.disk_seconds = 0.003
    swarm.advance(10)
    versions = {tile for _, send, tile in tiles if send.message.signer == victim.number}
    assert len(versions) > len({(tile.height, tile.slot) for tile in versions})
    assert not swarm.noted("banned")


def lapsed(swarm):
    entries = (entry for block in swarm.checker.blocks for entry in block.entries)
    return {entry.owner for entry in entries if isinstance(entry, Lapse)}


@pytest.mark.parametrize("seed", [0, 3, 5, 6])
def test_owners_keep_their_tiles_while_relays_lose_just_over_half_of_their_inputs(monkeypatch, seed):
    on_input = TileOwner.on_input

    def lossy(owner, signed, *rest):
        senders = sorted(owner._senders)
        if owner._row % 2 or signed.signer in senders[: (len(senders) - 1) // 2]:
            on_input(owner, signed, *rest)

    swarm = WatchedSwarm(45, seed=seed)
    swarm.advance(2)
    monkeypatch.setattr(TileOwner, "on_input", lossy)
    swarm.advance(5, seconds=600)
    assert not lapsed(swarm)


def test_owners_keep_their_tiles_while_relays_lose_most_of_their_inputs(monkeypatch):
    """In every other row of four, only one member's inputs arrive."""
    on_input = TileOwner.on_input

    def lossy(owner, signed, *rest):
        if owner._row % 2 or signed.signer == min(owner._senders):
            on_input(owner, signed, *rest)

    swarm = WatchedSwarm(24)
    swarm.advance(2)
    monkeypatch.setattr(TileOwner, "on_input", lossy)
    swarm.advance(3)
    assert not lapsed(swarm)


def test_owners_that_send_no_tile_lose_theirs_although_steps_go_on(monkeypatch):
    send, swarm = TileOwner._send, WatchedSwarm(45)
    swarm.advance(2)
    silent = set(swarm.checker.view.grid.owners(0)[:3])
    monkeypatch.setattr(TileOwner, "_send", lambda owner, *a: a[0].signer in silent or send(owner, *a))
    swarm.advance(4)
    assert lapsed(swarm) == silent


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like owners that drop inputs")
def test_owners_keep_their_tiles_while_relays_lose_too_much_of_a_column_for_a_step(monkeypatch):
    on_input, swarm = TileOwner.on_input, WatchedSwarm(24)

    def lossy(owner, signed, *rest):
        if owner._column or signed.signer == min(owner._senders):
            on_input(owner, signed, *rest)

    swarm.advance(2)
    monkeypatch.setattr(TileOwner, "on_input", lossy)
    assert not swarm.run_until(lambda: lapsed(swarm), 20)
