"""A ledger without a network, whose tests sign whatever they like in anybody's name."""

from functools import partial
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace
from swarmgrad.protocol.jobs import Contribution
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.trials import cases, evidence, juries
from swarmgrad.protocol.types.statements import Accusation, Charge, Claim, Recipe, Tile

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, SliceResult, Verdict
from swarmgrad.protocol.types.commits import Certificate, Phase

HASH = bytes(32)


class Courtroom:
    def __init__(self, peers, **options):
        simulation = Simulation([Profile() for _ in range(peers)], **options)
        self.identities = [host.identity for host in simulation.hosts]
        self.view = ledger.genesis(simulation.run, simulation.run_id, FakeVerifier())
        self._parent = None
        self.asleep = set()

    @property
    def state(self):
        return self.view.state

    def sign(self, signer, statement, nonce=bytes(8), *, by=None):
        identity = self.identities[signer if by is None else by]
        return self.view.domain.sign(identity, signer, nonce, statement)

    def certify(self, signers, message):
        signatures = [self.identities[peer].bls_sign(message) for peer in signers]
        return Certificate(0, bitmap.pack(signers), self.view.verifier.bls_combine(signatures))

    def commit(self, *entries, idle=False, redraw=False):
        """Add a block, and return what it did. It holds no work, but the courts take it for a step."""
        view, state = self.view, self.state
        beacon = self.identities[view.leader(0)].bls_sign(view.domain.beacon(view.height, state.beacon))
        block = Block(
            view.height,
            0,
            state.tip,
            self._parent,
            beacon,
            state.training.step,
            HASH,
            None,
            None,
            False,
            entries,
        )
        summon = partial(cases.summon, idle=idle, redraw=redraw)
        with patch.object(cases, "summon", lambda view, state, **_: summon(view, state)):
            self.view = ledger.extend(view, ledger.sealed(view, block))
        vote = view.domain.vote(view.height, 0, Phase.PRECOMMIT, self.state.tip)
        self._parent = self.certify(view.grid.voters - self.asleep, vote)
        return [(news.event, news.peer) for news in self.view.news]

    def wait(self, blocks, **kind):
        return [news for _ in range(blocks) for news in self.commit(**kind)]

    def gradient(self, peer):
        return np.random.default_rng(peer).normal(size=self.view.run.calibration.floats).astype(np.float32)

    def input(self, peer, gradient=None, **changes):
        """A signed input for column 0, and its bytes."""
        view, spec = self.view, gradients.due(self.view, peer, HASH, 8)
        values = self.gradient(peer) if gradient is None else gradient
        made = Contribution.of(view.codec(), spec, view.codec().encode(values, spec.rounding_key))
        return self.sign(peer, replace(made.statement(view.height, 0), **changes)), made.inputs[0]

    def tile(self, owner, inputs=None, **changes):
        """A signed tile, and its bundle."""
        view, inputs = self.view, inputs or [self.input(peer) for peer in (3, 4)]
        parts = [blob.data for _, blob in inputs]
        bundle = Blob.of(b"".join(parts))
        clipped = evidence.clip(view.codec(), (view.height, 0, 0), parts, view.reaches[0], None)
        tile = Tile(
            view.height, self.state.training.step + 1, 0, 0, view.grid.columns, view.reaches[0], HASH,
            tuple(signed for signed, _ in inputs), bundle.digest, evidence.outcome_of(clipped),
        )  # fmt: skip
        return self.sign(owner, replace(tile, **changes)), bundle

    def claim(self, peer, **changes):
        """A signed claim, its recipe and its tiles. `changes` apply to the recipe after the slice is made."""
        view, codec = self.view, self.view.codec()
        tiles = [
            Blob.of(bytes(codec.tile(0, [self.input(p)[1].data], view.reaches[0], b"").data)) for p in (3, 4)
        ]
        recipe = Recipe(
            view.height, 0, view.grid.columns, view.reaches[0], tuple(t.digest for t in tiles), (1, 2)
        )
        outcome = evidence.outcome_of(evidence.combine_tiles(view, recipe, tiles))
        recipe = replace(recipe, **changes)
        claim = Claim(view.height, recipe.column, HASH, SliceResult(b"", b"", recipe.digest, outcome, b""))
        return self.sign(peer, claim), recipe, tiles

    def accusation(self, accuser, statement, charge=Charge.GRADIENT, **details):
        return self.sign(accuser, Accusation(self.view.height, charge, statement, **details))

    def verdict(self, accusation, finding, jurors=None):
        case = self.state.trials.cases[accusation.digest]
        if jurors is None:
            jurors = (
                case.panels[-1][: juries.votes_needed(case, case.panels[-1])]
                if case.panels
                else case.examiners
            )
        ballot = self.view.domain.ballot(accusation.digest, finding)
        return Verdict(accusation.digest, finding, self.certify(jurors, ballot), final=bool(case.panels))


@pytest.fixture
def court():
    return Courtroom(20)


@pytest.fixture
def large_court():
    return Courtroom(200)


@pytest.fixture
def rounds_court():
    return Courtroom(20, options={"floats": 300, "local_steps": 8})
