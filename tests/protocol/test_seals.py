"""Each block names the next voters and the state after it."""

import os
import random
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest
from msgspec import Struct
from msgspec.structs import replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.simulator.fakes import FakeIdentity, FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.history import SNAPSHOT, commits, remember
from swarmgrad.protocol.consensus.leader import Leader
from swarmgrad.protocol.containment import Damaged
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.commits import Vote
from swarmgrad.protocol.types.records import encode

REPLAY = """
import sys, msgspec
from swarmgrad.crypto.hashing import digest
from swarmgrad.lab.simulator.fakes import FakeIdentity, FakeVerifier
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types.run import decode_run

run, *blocks = msgspec.msgpack.decode(sys.stdin.buffer.read())
view = ledger.genesis(decode_run(run), digest(run), FakeVerifier())
for block in blocks:
    view = ledger.apply(view, block)
print(ledger.seal_of(view.state).state.hex())
"""


@pytest.fixture(scope="module")
def swarm(tmp_path_factory):
    """With a dataset, trials, bans, a crash, a leave and a newcomer. `views` has that after each block."""
    (data := tmp_path_factory.mktemp("data") / "records").write_bytes(random.Random(0).randbytes(2048 * 600))
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(Path(__file__).parents[2] / "examples")
        swarm = WatchedSwarm(
            14,
            hostile=[12, 13],
            attack="sign-flip",
            task="records:make",
            options={},
            data=[data],
            true_id=True,
        )
        swarm.advance(4)
        swarm.crash(swarm.hosts[5])
        newcomer = swarm.join(Profile())
        swarm.leave([swarm.hosts[6]], 60)
        assert swarm.run_until(lambda: newcomer.number in swarm.checker.view.voters, 120)
        assert swarm.run_until(lambda: len(swarm.checker.view.membership.banned) == 2, 60)
        swarm.advance(4, swarm.hosts[:1])
    swarm.commits = list(commits(swarm.hosts[0].store))
    swarm.views = [ledger.genesis(swarm.run, swarm.run_id, FakeVerifier())]
    for commit in swarm.commits:
        swarm.views.append(ledger.accept(swarm.views[-1], commit))
    assert swarm.views[-1].membership.banned == {12, 13}
    return swarm


def backwards(value):
    """An equal value whose dictionaries were filled in the other order."""
    if isinstance(value, dict):
        return {key: backwards(value[key]) for key in reversed(value)}
    if isinstance(value, Struct):
        names = value.__struct_fields__
        return replace(value, **{name: backwards(getattr(value, name)) for name in names})
    return tuple(map(backwards, value)) if type(value) is tuple else value


def test_a_state_decodes_to_an_equal_one_from_which_the_same_ledger_follows(swarm):
    for view, commit in zip(swarm.views, swarm.commits, strict=False):
        decoded = msgspec.msgpack.decode(data := canonical(view.state), type=State)
        for state in decoded, backwards(decoded):
            assert state == view.state and canonical(state) == data
            ledger.accept(View(view.run, view.domain, view.verifier, state, view.tip), commit)


@pytest.mark.parametrize("seed", ["1", "2"])
def test_the_state_is_the_same_under_any_seed_of_pythons_hashes(swarm, seed):
    given = encode([swarm.run.encode(), *(commit.block for commit in swarm.commits)])
    environment = os.environ | {"PYTHONHASHSEED": seed}
    said = subprocess.check_output([sys.executable, "-c", REPLAY], input=given, env=environment)
    assert bytes.fromhex(said.decode()) == decode_block(swarm.commits[-1].block).seal.state


@pytest.mark.parametrize("is_committed", [False, True])
@pytest.mark.parametrize("field", ["voters", "next_voters", "banned", "keys", "state"])
def test_a_block_with_a_wrong_seal_is_not_valid(swarm, field, is_committed):
    block = decode_block(swarm.commits[-1].block)
    seal = replace(block.seal, **{field: b"\1" * len(getattr(block.seal, field))})
    with pytest.raises(Invalid, match="seal"):
        ledger.apply(swarm.views[-2], encode(replace(block, seal=seal)), is_committed=is_committed)


def test_peers_pass_over_a_leader_that_names_itself_the_only_voter(monkeypatch):
    swarm, propose, false = WatchedSwarm(7), Leader._propose, []

    def usurp(self, proposal):
        ctx, block = self._ctx, decode_block(proposal.block)
        if ctx.me != 6 or proposal.justification:
            return propose(self, proposal)
        false.append(replace(block, seal=replace(block.seal, voters=bitmap.pack([6]))))
        self._proposed = block.round
        return ctx.send(range(6), ctx.sign(replace(proposal, block=encode(false[-1]))))

    monkeypatch.setattr(Leader, "_propose", usurp)
    votes = swarm.sent(Vote)
    assert swarm.run_until(lambda: false, 120)
    swarm.advance(3)
    assert votes and digest(encode(false[0])) not in {vote.subject for _, _, vote in votes}


@pytest.mark.parametrize("later_blocks", [0, 3])
def test_a_peer_starts_from_its_blocks_if_its_snapshot_is_not_the_sealed_state(swarm, later_blocks):
    """A bit that flips before the snapshot is written passes the store's checksum."""
    store, state = swarm.hosts[0].store.copy(), swarm.views[-1 - later_blocks].state.draft()
    state.admission.invited_at ^= 1
    store.put(SNAPSHOT, canonical(state))
    assert remember(store, swarm.run, swarm.run_id, FakeVerifier()).view.state == swarm.views[-1].state


def test_a_peer_whose_state_changes_in_its_memory_stops_and_a_restart_mends_it():
    swarm = WatchedSwarm(7)
    swarm.advance(3, swarm.hosts)
    host = swarm.hosts[3]
    view = host.peer.ctx.view
    host.peer.ctx.view = View(view.run, view.domain, view.verifier, view.state.draft(), view.tip)
    host.peer.ctx.view.state.admission.invited_at = 1
    with pytest.raises(Damaged, match="start it again"):
        swarm.advance(10)
    swarm.restart([host])
    swarm.advance(3, swarm.hosts)


def test_a_peer_stops_too_if_the_change_is_in_the_voters_keys():
    swarm = WatchedSwarm(7)
    swarm.advance(3, swarm.hosts)
    ctx = swarm.hosts[3].peer.ctx
    state, stranger = ctx.view.state.draft(), FakeIdentity(bytes(32))
    members = state.roll.members
    state.roll.members = type(members)(replace(each, bls_key=stranger.bls_key) for each in members)
    ctx.view = View(ctx.view.run, ctx.view.domain, ctx.view.verifier, state, ctx.view.tip)
    with pytest.raises(Damaged, match="start it again"):
        swarm.wait(30)
