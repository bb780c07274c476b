"""Each block names the next voters and the state after it, and that is all that a checker needs."""

import os
import random
import subprocess
import sys
from contextlib import nullcontext
from pathlib import Path

import msgspec
import pytest
from msgspec import Struct
from msgspec.structs import replace
from swarmgrad.protocol.rules.parts.debts import Dues, Lane, Source
from swarmgrad.protocol.rules.state.seals import seal_of
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.simulator.fakes import FakeIdentity, FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.history import SNAPSHOT, commits, remember
from swarmgrad.node.formats.format6.seals import links
from swarmgrad.protocol import leader
from swarmgrad.protocol.containment import Damaged
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.commits import Certificate, Phase, Proposal, Vote
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import Origin, Passes
from swarmgrad.protocol.types.signing import member_of

REPLAY = """
import sys, msgspec
from swarmgrad.crypto.hashing import digest
from swarmgrad.lab.simulator.fakes import FakeIdentity, FakeVerifier
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types.run import decode_run

run, *blocks = msgspec.msgpack.decode(sys.stdin.buffer.read())
view = ledger.genesis(decode_run(run), digest(run), FakeVerifier())
for block in blocks:
    view = ledger.extend(view, block)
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
        assert swarm.run_until(lambda: newcomer.number in swarm.checker.view.grid.voters, 120)
        assert swarm.run_until(lambda: len(swarm.checker.view.state.membership.banned) == 2, 2)
        swarm.advance(4, swarm.hosts[:1])
    swarm.commits = list(commits(swarm.hosts[0].store))
    swarm.views = [ledger.genesis(swarm.run, swarm.run_id, FakeVerifier())]
    for commit in swarm.commits:
        swarm.views.append(ledger.accept(swarm.views[-1], commit)[1])
    assert swarm.views[-1].state.membership.banned == {12, 13}
    return swarm


def checked(swarm, commits):
    return list(links(swarm.run.encode(), map(encode, commits), FakeVerifier()))


def backwards(value):
    """An equal value whose dictionaries were filled in the other order."""
    if isinstance(value, dict):
        return {key: backwards(value[key]) for key in reversed(value)}
    if isinstance(value, Struct):
        names = set(value.__struct_fields__) - {"cases"}
        return replace(value, **{name: backwards(getattr(value, name)) for name in names})
    return tuple(map(backwards, value)) if type(value) is tuple else value


def test_a_state_decodes_to_an_equal_one_from_which_the_same_ledger_follows(swarm):
    for view, commit in zip(swarm.views, swarm.commits, strict=False):
        decoded = msgspec.msgpack.decode(data := canonical(view.state), type=State)
        for state in decoded, backwards(decoded):
            assert state == view.state and canonical(state) == data
            ledger.accept(View(view.run, view.domain, view.verifier, state), commit)


def test_the_order_in_which_debts_arose_leaves_no_trace(swarm):
    view, source = swarm.views[0], Source(0, bytes(32), 8, bytes(22), 0, bytes(32))
    for columns in (0, 1), (1, 0):
        lane = Lane(view.grid.columns, debts={3: dict.fromkeys(columns, source)})
        assert Dues(lane, 1, b"", view.grid).batch(3).displaced == (0, 1)


def test_the_order_of_open_cases_is_part_of_the_state_and_the_form_of_a_zero_is_not(swarm):
    state = next(view.state for view in swarm.views if view.state.trials.cases)
    state, turned = state.draft(), state.draft()
    state.trials.cases = dict.fromkeys([b"1", b"2"], next(iter(state.trials.cases.values())))
    turned.trials.cases = dict(reversed(state.trials.cases.items()))
    assert list(msgspec.msgpack.decode(canonical(turned), type=State).trials.cases) == list(
        turned.trials.cases
    )
    assert seal_of(turned) != seal_of(state)
    assert len({canonical(replace(state.training, turnout=zero)) for zero in (0, 0.0, -0.0)}) == 1


@pytest.mark.parametrize("seed", ["1", "2"])
def test_the_state_is_the_same_under_any_seed_of_pythons_hashes(swarm, seed):
    given = encode([swarm.run.encode(), *(commit.block for commit in swarm.commits)])
    environment = os.environ | {"PYTHONHASHSEED": seed}
    said = subprocess.check_output([sys.executable, "-c", REPLAY], input=given, env=environment)
    assert bytes.fromhex(said.decode()) == decode_block(swarm.commits[-1].block).seal.state


@pytest.mark.parametrize("vouched", [False, True])
@pytest.mark.parametrize("field", [None, "voters", "banned", "state"])
def test_a_block_with_a_wrong_seal_is_not_valid(swarm, field, vouched):
    block = decode_block(swarm.commits[-1].block)
    seal = field and replace(block.seal, **{field: b"\1" * len(getattr(block.seal, field))})
    with pytest.raises(Invalid, match="seal"):
        ledger.extend(swarm.views[-2], encode(replace(block, seal=seal)), vouched=vouched)


def test_peers_pass_over_a_leader_that_names_itself_the_only_voter(monkeypatch):
    swarm, publish, false = WatchedSwarm(7), leader.Leader._publish, []

    def usurp(self, data, justification):
        ctx, block = self._stage.ctx, decode_block(data)
        if ctx.me != 6 or justification:
            return publish(self, data, justification)
        false.append(replace(block, seal=replace(block.seal, voters=bitmap.pack([6]))))
        self._proposed = block.round
        return ctx.send(range(6), ctx.sign(Proposal(block.height, block.round, encode(false[-1]), None)))

    monkeypatch.setattr(leader.Leader, "_publish", usurp)
    votes = swarm.sent(Vote)
    assert swarm.run_until(lambda: false, 120)
    swarm.advance(3)
    assert votes and digest(encode(false[0])) not in {vote.subject for _, _, vote in votes}


def test_the_checker_finds_the_voters_and_the_state_that_the_rules_give(swarm):
    found = checked(swarm, swarm.commits)
    assert found[0].voters ^ found[-1].voters >= {6, 12, 13, 14}
    for link, view in zip(found, swarm.views, strict=True):
        state = view.state
        assert link[:5] == (
            state.height,
            state.tip,
            state.training.step,
            view.grid.voters,
            state.membership.banned,
        )
        assert link.names(canonical(state)) or not state.height
        for change in {"clock": state.clock + 1}, {"tip": bytes(32)}, {"first_step": bytes(32)}:
            assert not link.names(canonical(replace(state, **change)))


@pytest.mark.parametrize(("members", "absent"), [(1, 0), (6, 5), (10, 6), (24, 9), (24, 20), (60, 40)])
def test_the_checker_knows_a_successors_first_voters(swarm, members, absent):
    founders = tuple(member_of(FakeIdentity(bytes([number]) * 32), "host:1") for number in range(members))
    gone = tuple(random.Random(absent).sample(range(members), absent))
    run = replace(swarm.run, founders=founders, origin=Origin(bytes(32), 5, gone[:1], gone[2:], gone[1:2]))
    (first,) = links(run.encode(), (), FakeVerifier())
    assert first.voters == ledger.genesis(run, first.tip, FakeVerifier()).grid.voters


@pytest.mark.parametrize(("field", "phase"), [("certificate", Phase.PRECOMMIT), ("audit", Phase.AUDITED)])
def test_the_checker_takes_only_a_quorum_of_the_voters_that_were_named(swarm, field, phase):
    view, (*earlier, last) = swarm.views[-2], swarm.commits
    voters = sorted(view.grid.voters, reverse=True)[: view.quorum]

    def signed_by(signers, named):
        vote = view.domain.vote(view.height, 0, phase, digest(last.block))
        signature = view.verifier.bls_combine([swarm.hosts[peer].identity.bls_sign(vote) for peer in signers])
        return [*earlier, replace(last, **{field: Certificate(0, bitmap.pack(named), signature)})]

    assert checked(swarm, signed_by(voters, voters))[-1].height == view.height
    with_banned = [*voters[1:], 13]
    for signers, named in (voters[1:], voters[1:]), (with_banned, with_banned), (with_banned, voters):
        with pytest.raises(Invalid, match=f"block {view.height} "):
            checked(swarm, signed_by(signers, named))


def test_the_checker_misses_no_block_and_no_proof_of_audit(swarm):
    with pytest.raises(Invalid, match="block 3 is misplaced"):
        checked(swarm, swarm.commits[:2] + swarm.commits[3:])
    with pytest.raises(Invalid, match="lacks a quorum"):
        checked(swarm, [replace(commit, audit=None) for commit in swarm.commits])


@pytest.mark.parametrize("later_blocks", [0, 3])
def test_a_peer_starts_from_its_blocks_if_its_snapshot_is_not_the_sealed_state(swarm, later_blocks):
    """A bit that flips before the snapshot is written passes the store's checksum."""
    store, state = swarm.hosts[0].store.copy(), swarm.views[-1 - later_blocks].state.draft()
    state.membership.invited_at ^= 1
    store.put(SNAPSHOT, canonical(state))
    assert remember(store, swarm.run, swarm.run_id, FakeVerifier()).view.state == swarm.views[-1].state


def test_a_peer_whose_state_changes_in_its_memory_stops_and_a_restart_mends_it():
    swarm = WatchedSwarm(7)
    swarm.advance(3, swarm.hosts)
    host = swarm.hosts[3]
    view = host.peer.ctx.view
    host.peer.ctx.view = View(view.run, view.domain, view.verifier, view.state.draft())
    host.peer.ctx.view.state.membership.invited_at = 1
    with pytest.raises(Damaged, match="start it again"):
        swarm.advance(10)
    swarm.restart([host])
    swarm.advance(3, swarm.hosts)


@pytest.mark.parametrize(
    ("signers", "sound"),
    [((0, 1, 2, 3, 5), True), ((0, 1, 2, 3, 7), True), ((0, 1, 5, 7), False), ((0, 1, 2, 3, 4, 6), False)],
)
def test_the_checker_allows_for_the_seats_that_an_inherited_census_keeps(swarm, signers, sound):
    """Of eight founders one is asleep and two have left, one of them since the census."""
    census = {"size": 7, "members": bitmap.pack([*range(6), 7])}
    passes = (Passes(bytes(32), (), 0, 1, 1),)
    origin = Origin(bytes(32), 0, (), (5,), (6, 7), passes=passes, state={"census": census})
    run = replace(swarm.run, founders=swarm.run.founders[:8], origin=origin)
    view = ledger.genesis(run, digest(run.encode()), FakeVerifier())
    assert view.grid.voters == {*range(6), 7}
    first = decode_block(swarm.commits[0].block)
    block = encode(replace(first, parent=view.state.tip, seal=seal_of(view.state)))

    def signed(phase):
        vote = view.domain.vote(1, 0, phase, digest(block))
        shares = [swarm.hosts[peer].identity.bls_sign(vote) for peer in signers]
        return Certificate(0, bitmap.pack(signers), FakeVerifier().bls_combine(shares))

    proofs = {"audit": signed(Phase.AUDITED), "certificate": signed(Phase.PRECOMMIT)}
    record = encode(replace(swarm.commits[0], block=block, **proofs))
    with nullcontext() if sound else pytest.raises(Invalid, match="lacks a quorum"):
        assert len(list(links(run.encode(), [record], FakeVerifier()))) == 2


def test_a_peer_stops_too_if_the_change_is_in_the_voters_keys():
    swarm = WatchedSwarm(7)
    swarm.advance(3, swarm.hosts)
    ctx = swarm.hosts[3].peer.ctx
    state, stranger = ctx.view.state.draft(), FakeIdentity(bytes(32))
    members = state.membership.members
    state.membership.members = type(members)(replace(each, bls_key=stranger.bls_key) for each in members)
    ctx.view = View(ctx.view.run, ctx.view.domain, ctx.view.verifier, state)
    with pytest.raises(Damaged, match="start it again"):
        swarm.wait(30)
