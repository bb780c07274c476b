"""A hostile leader shows everybody a block that will never commit. No honest peer may come to harm by it."""

from typing import ClassVar

import numpy as np
import pytest
from msgspec.structs import replace
from swarmgrad.protocol.jobs import Contribution
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.types.statements import Accusation, EntryBatch, Tile

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks import BUILT_IN, Attack, statement_in
from swarmgrad.lab.simulator.fakes import FakeIdentity
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Phase, Proposal, Vote


class Decoy(Attack):
    """As a height's first leader, proposes a changed block, and lets its round run out."""

    punishable: ClassVar[bool] = False
    shown: ClassVar[list]
    """The view after each decoy of any ally."""

    def changed(self, block):
        raise NotImplementedError

    def statement(self, statement):
        if isinstance(statement, Proposal) and not statement.round:
            block = decode_block(statement.block)
            if block.work and block.step > 3:
                data = ledger.sealed(self.ctx.view, self.changed(block))
                self.shown.append(ledger.extend(self.ctx.view, data))
                return replace(statement, block=data)
        return statement

    def hears(self, received):
        vote = statement_in(received.message)
        mine = isinstance(vote, Vote) and not vote.round and vote.phase is not Phase.TIMEOUT
        return not (mine and any(view.state.height == vote.height for view in self.shown))

    def with_slice(self, block, change):
        """The block with other bytes for the slice that I hold."""
        column, slices = self.ctx.view.grid.columns_of(self.ctx.me)[0], list(block.work.slices)
        blob = Blob.of(change(column, bytes(self.ctx.blobs.held(block.work.digests[column]).data)))
        self.ctx.blobs.hold(blob, block.height + 1)
        slices[column] = replace(slices[column], outcome=replace(slices[column].outcome, digest=blob.digest))
        return replace(block, work=replace(block.work, slices=tuple(slices)))


class SliceAsResidue(Decoy):
    """Everybody holds a slice, and it is smaller than the carry that the next step's kernel expects."""

    def changed(self, block):
        slices = (replace(s, outcome=replace(s.outcome, residue=s.outcome.digest)) for s in block.work.slices)
        return replace(block, work=replace(block.work, slices=tuple(slices)))


class SameModel(Decoy):
    """Its slice differs only in its padding. The allies lie in the step after."""

    def changed(self, block):
        codec = self.ctx.view.codec()

        def twin(column, data):
            real = codec.take(column, np.ones(codec.floats, np.float32)) > 0
            values = codec.decode("slice", column, data)[real]
            others = (
                data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :] for at in range(len(data) - 1, 8, -1)
            )
            return next(o for o in others if np.array_equal(codec.decode("slice", column, o)[real], values))

        return self.with_slice(block, twin)

    def gradient(self, honest, scene):
        real = scene.view is self.ctx.view
        return (
            -honest
            if real and any(view.state.training.step + 1 == scene.step for view in self.shown)
            else honest
        )


class OtherModel(Decoy):
    """Its slice is wrong, and the allies lie on top of it, to draw accusations that no jury could try."""

    def changed(self, block):
        return self.with_slice(block, lambda _, data: bytes(len(data)))

    def gradient(self, honest, scene):
        return -honest if any(view.state.tip == scene.view.state.tip for view in self.shown) else honest


class Phantom(Decoy):
    """Its block admits a key, in whose name it sends inputs for the next step."""

    key = FakeIdentity(bytes(32))

    def changed(self, block):
        application = self.ctx.view.domain.application_with(self.key, "", None, block.height)
        return replace(block, entries=(*block.entries, application))

    def contribute(self, view, state_hash):
        number = len(view.state.membership.members) - 1
        spec = gradients.due(view, number, state_hash)
        zeros = np.zeros(view.run.calibration.floats, np.float32)
        made = Contribution.of(view.codec(), spec, view.codec().encode(zeros, spec.rounding_key))
        for column, blob in enumerate(made.inputs):
            given = made.statement(view.height, column)
            signed = view.domain.sign(self.key, number, bytes(8), given)
            self.send([view.grid.owner(view.dues.row(number, column), column)], signed, blob)


@pytest.fixture
def attacked(monkeypatch):
    def start(kind, peers, **options):
        monkeypatch.setitem(BUILT_IN, "decoy", kind)
        monkeypatch.setattr(Decoy, "shown", [], raising=False)
        hostile = range(peers - 15 * peers // 100, peers)
        return WatchedSwarm(peers, hostile=hostile, attack="decoy", delay=0.05, **options)

    return start


def endure(swarm, decoys):
    assert swarm.run_until(lambda: len(Decoy.shown) >= decoys, 300)
    swarm.advance(12)
    punished = {note["peer"] for event in ("banned", "suspended") for note in swarm.noted(event)}
    assert punished <= swarm.checker.hostile


def test_a_residue_of_another_size_crashes_nobody(attacked):
    endure(attacked(SliceAsResidue, 7), 2)


@pytest.mark.usefixtures("no_second_chance")
def test_other_bytes_for_the_true_model_do_not_void_the_proofs_of_the_next_step(attacked):
    swarm = attacked(SameModel, 20)
    endure(swarm, 2)
    caught = {note["peer"] for note in swarm.noted("accused")}
    assert caught and caught <= swarm.checker.view.state.membership.banned


def test_nobody_signs_an_accusation_about_the_parameters_of_a_decoy(attacked):
    swarm = attacked(OtherModel, 20)
    batches = swarm.sent(EntryBatch)
    endure(swarm, 3)
    entries = (entry for _, _, batch in batches for entry in batch.entries)
    assert not any(isinstance(statement_in(entry), Accusation) for entry in entries)


def test_no_tile_holds_an_input_of_a_member_that_only_a_decoy_admits(attacked):
    swarm = attacked(Phantom, 14, rules={"admission": "open"})
    tiles, fed = swarm.sent(Tile), []

    def feed(host, _):
        """Once an attacker has previewed its decoy, it knows the parameters that the inputs must name."""
        view = Decoy.shown[-1] if Decoy.shown and host.number in swarm.checker.hostile else None
        spare = view and view not in fed and host.engine._versions._spare
        if spare and spare.step == view.state.training.step:
            fed.append(view)
            host.peer.attack.contribute(view, spare.state_hash)

    swarm.observers.append(feed)
    endure(swarm, 3)
    assert fed and len(swarm.checker.view.state.membership.members) == 14
    assert all(given.signer < 14 for _, _, tile in tiles for given in tile.inputs)
    assert not swarm.noted("suspect")
