"""A crash, an absence, a snapshot or a bad relay costs an honest peer nothing in court."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.jobs import ClipSlice, Tidy
from swarmgrad.protocol.rules.trials import cases
from swarmgrad.protocol.step.tiles import TileOwner
from swarmgrad.protocol.types.blocks import Lapse, Verdict
from swarmgrad.protocol.types.messages import Inspect
from swarmgrad.protocol.types.statements import Accusation, Charge, EntryBatch, Tile

CHALLENGE_LIFE = cases.TERMS * cases.CHALLENGE_TERM_BLOCKS


def last_tile(swarm):
    """Of the last block, once three more steps are committed."""
    tiles = swarm.sent(Tile)
    swarm.advance(3, swarm.hosts)
    height = swarm.checker.view.state.height
    return next(send.message for _, send, tile in reversed(tiles) if tile.height == height)


def challenge(swarm, signed):
    running = [host for host in swarm.hosts if host.peer]
    asker = next(host for host in running if host.number != signed.signer)
    ctx = asker.peer.ctx
    made = ctx.sign(Accusation(ctx.view.height, Charge.WITHHOLDING, signed, True))
    batch = ctx.sign(EntryBatch(ctx.view.height, (made,), ()))
    for host in running:
        swarm.feed(host, fx.Received(asker.number, batch))
    return made


def is_dismissed(swarm, made):
    entries = (entry for block in swarm.checker.blocks for entry in block.entries)
    return any(isinstance(entry, Verdict) and entry.case == made.digest for entry in entries)


def test_the_inputs_of_every_tile_are_on_its_owners_disk_before_it_counts_and_do_not_pile_up():
    swarm, saved = WatchedSwarm(7), []
    tiles = swarm.sent(Tile)
    for host in swarm.hosts:
        host.profile.disk_seconds = 0.1

    def observe(host, effect):
        if isinstance(effect, fx.Perform) and isinstance(effect.job, ClipSlice):
            used = (sent for sent in tiles if sent[2].outcome.digest in effect.job.recipe.tiles)
            saved.extend(swarm.hosts[send.message.signer].store.has(tile.bundle) for _, send, tile in used)

    swarm.observers.append(observe)
    swarm.advance(20)
    assert saved and all(saved)
    assert all(len(host.store.packs("bundle")) <= cases.CHALLENGE_BLOCKS + 1 for host in swarm.hosts)


def test_an_owner_that_lost_its_inputs_in_a_crash_is_not_suspended():
    """A power cut takes every copy of them that is in memory, and then a voter asks for them."""
    swarm = WatchedSwarm(7)
    signed = last_tile(swarm)
    swarm.restart(swarm.hosts)
    swarm.advance(1, swarm.hosts)
    made = challenge(swarm, signed)
    swarm.advance(30, swarm.hosts)
    assert is_dismissed(swarm, made) and not swarm.noted("suspended")


def test_an_owner_that_is_killed_as_its_tile_leaves_is_not_suspended():
    """A tile can be challenged once anybody has seen it, whether or not it has counted."""
    swarm, shown = WatchedSwarm(7), []
    swarm.advance(2, swarm.hosts)
    owner, *others = swarm.hosts
    owner.profile.disk_seconds = 0.1

    def observe(host, effect):
        if host is owner and isinstance(effect, fx.Send) and isinstance(effect.message, Inspect):
            shown.append(effect.message.tile)

    swarm.observers.append(observe)
    while not shown and swarm.now < 60:
        swarm.wait(0.001)
    owner.working.clear()  # A write under way is lost.
    swarm.restart(swarm.hosts)
    owner.profile.disk_seconds = others[0].profile.disk_seconds
    swarm.advance(1, swarm.hosts)
    made = challenge(swarm, shown[0])
    swarm.advance(2 * CHALLENGE_LIFE, swarm.hosts)
    assert not swarm.noted("suspended") and is_dismissed(swarm, made)


@pytest.mark.parametrize("blocks", [6, 10, 13, 16, 45, 90])
def test_a_challenge_waits_for_an_owner_that_is_down(blocks):
    swarm = WatchedSwarm(7)
    signed = last_tile(swarm)
    owner = swarm.hosts[signed.signer]
    swarm.restart(swarm.hosts)
    swarm.crash(owner)
    swarm.advance(1, [host for host in swarm.hosts if host.peer])
    made = challenge(swarm, signed)
    swarm.advance(blocks)
    assert made.digest in swarm.checker.view.state.trials.cases
    swarm.start(owner)
    swarm.advance(2 * CHALLENGE_LIFE, swarm.hosts)
    assert is_dismissed(swarm, made) and not swarm.noted("suspended")


def test_a_challenge_that_waits_for_its_owner_holds_up_no_pruning():
    swarm, kept = WatchedSwarm(7), {}
    signed = last_tile(swarm)
    swarm.restart(swarm.hosts)
    swarm.crash(swarm.hosts[signed.signer])
    running = [host for host in swarm.hosts if host.peer]
    swarm.advance(1, running)
    made = challenge(swarm, signed)

    def observe(host, effect):
        if isinstance(effect, fx.Perform) and isinstance(effect.job, Tidy):
            kept[host.number] = effect.job.keep_from

    swarm.observers.append(observe)
    swarm.advance(3 * cases.LIMITATION_BLOCKS, running)
    case = swarm.checker.view.state.trials.cases[made.digest]
    assert len(kept) == len(running) and min(kept.values()) > case.step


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


def test_in_a_small_run_of_rounds_an_owner_answers_a_challenge_from_disk():
    swarm = WatchedSwarm(8, options={"floats": 64, "local_steps": 2})
    tiles = swarm.sent(Tile)
    swarm.advance(3, swarm.hosts)
    _, send, tile = next(sent for sent in tiles if sent[2].step == 3)
    assert not swarm.hosts[send.message.signer].peer.ctx.blobs.held(tile.bundle)
    made = challenge(swarm, send.message)
    swarm.advance(cases.CHALLENGE_TERM_BLOCKS)
    assert is_dismissed(swarm, made)
