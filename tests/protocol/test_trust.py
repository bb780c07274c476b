"""What proves a base, with real BLS keys."""

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.crypto.keys import Identity, Verifier, _add_keys
from swarmgrad.errors import Invalid
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules import ledger, roll, snapshots
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.commits import Certificate, Commit, Phase
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.protocol.types.sync_messages import Base

KEYS = [Identity(bytes([number]) * 32) for number in range(20)]
MEMBERS = [member_of(key, "") for key in KEYS]
KNOWN = 7
"""Two of so many may be faulty."""


@pytest.fixture(scope="module")
def prove():
    swarm = WatchedSwarm(1)
    swarm.advance(1)
    view = ledger.genesis(replace(swarm.run, founders=tuple(MEMBERS[:KNOWN])), swarm.run_id, Verifier())

    def commit(group, named=None, phase=Phase.PRECOMMIT, **fields):
        block = encode(replace(swarm.checker.blocks[0], **fields))
        vote = view.domain.vote(fields["height"], 0, phase, digest(block))
        signature = view.verifier.bls_combine([KEYS[peer].bls_sign(vote) for peer in group])
        return Commit(block, Certificate(0, bitmap.pack(named or group), signature))

    def handover(group, voters, height=50, named=None):
        count = max(voters) + 1
        seal = replace(
            swarm.checker.blocks[0].seal,
            voters=bitmap.pack(voters),
            members=count,
            keys=roll.chain_of(MEMBERS[:count]),
        )
        return commit(group, named, height=height, seal=seal)

    def check(
        *signers, members=MEMBERS, since=0, sent=bytes, order=list, first=100, roll=KNOWN, handovers=(), **how
    ):
        """`signers` are those of the base, and of each block after it."""
        old = ledger.genesis(replace(swarm.run, founders=tuple(MEMBERS[:roll])), swarm.run_id, view.verifier)
        state, commits, parent = view.state.draft(), [], bytes(32)
        state.height, state.roll.members = 100, members
        for record in state.roll.profiles, state.roll.announced, state.roll.heard, state.roll.voted:
            record += record[:1] * (len(members) - len(record))
        for height, group in enumerate(signers, first):
            commits.append(commit(group, height=height, parent=parent, seal=ledger.seal_of(state), **how))
            parent = digest(commits[-1].block)
        known = snapshots.trust_in(old)
        offer = Base(tuple(order(commits)), handovers=tuple(handover(*each) for each in handovers))
        assert (
            snapshots.proved(view, replace(known, height=since), offer, sent(canonical(state))).state == state
        )

    return check


def test_known_signers_add_up_over_the_descendants(prove):
    prove([7], [0, 1, 2, 3])
    prove([7], [0, 8], [9], [0, 1], [2, 3, 10])


@pytest.mark.parametrize(("roll", "needed"), [(7, 4), (20, 7)])
def test_one_key_more_than_the_faulty_forges_nothing(prove, roll, needed):
    prove([0], range(needed), roll=roll)
    with pytest.raises(Invalid, match="too few"):
        prove([0], range(needed - 1), roll=roll)


@pytest.mark.parametrize(
    "signers",
    [[range(7)], [range(7), [0, 1]], [[0], [0, 1], [0, 1]], [[0], [0, 1, *range(7, 12)]]],
    ids=["a block that may have lost", "its child by the faulty", "the faulty twice", "strangers"],
)
def test_the_faulty_and_strangers_prove_nothing(prove, signers):
    with pytest.raises(Invalid, match="too few"):
        prove(*signers)


def test_a_made_up_key_cannot_cancel_the_known_ones(prove, monkeypatch):
    known = _add_keys(frozenset(member.bls_key for member in MEMBERS[:4]))
    rogue = bytes((_add_keys(frozenset([KEYS[7].bls_key])) + -known).compress())
    lie = {"members": [*MEMBERS[:7], replace(MEMBERS[7], bls_key=rogue)], "named": [0, 1, 2, 3, 7]}
    with pytest.raises(Invalid, match="no proof of its key"):
        prove([7], [7], **lie)
    monkeypatch.setattr(Verifier, "verify_possession", lambda *_: True)
    prove([7], [7], **lie)


@pytest.mark.parametrize(
    ("fault", "lie"),
    [
        ("other members", {"members": MEMBERS[::-1]}),
        ("other members", {"members": MEMBERS[:3]}),
        ("forged", {"phase": Phase.PREVOTE}),
        ("forged", {"named": [3, 4, 5, 6]}),
        ("out of order", {"since": 101}),
        ("out of order", {"order": lambda commits: commits[::2]}),
        ("another state", {"sent": lambda data: data[:-1]}),
        ("another state", {"first": 99}),
    ],
)
def test_a_false_proof_is_refused(prove, fault, lie):
    with pytest.raises(Invalid, match=fault):
        prove([7], range(4), range(4), **lie)


def test_one_of_four_proves_a_base_once_the_others_have_handed_over(prove):
    prove([0], [0], roll=4, handovers=[([0, 1, 2], [0, 1]), ([0, 1], [0])])


@pytest.mark.parametrize(
    "handovers",
    [
        [],
        [([0], [0])],
        [([0, 8, 9], [0])],
        [([0, 1, 2], [1])],
        [([0, 1, 2], [0], 0)],
        [([0], [0], 50, [0, 1, 2])],
    ],
    ids=["none", "its own", "with made-up members", "to another", "before my state", "forged"],
)
def test_one_of_four_proves_nothing_without_a_true_handover(prove, handovers):
    with pytest.raises(Invalid, match=r"too few|forged"):
        prove([0], [0, 8, 9], roll=4, handovers=handovers)


def test_a_handover_proves_the_keys_of_the_newcomers_that_it_seats(prove):
    heir = {"roll": 4, "handovers": [([0, 1, 2], [4])]}
    prove([4], [4], **heir)
    with pytest.raises(Invalid, match="too few"):
        prove([9], [9], named=[4], members=[*MEMBERS[:4], MEMBERS[9]], **heir)


@pytest.mark.parametrize("further", [[], [([17, 18, 19], [19], 60)]], ids=["a base", "a handover"])
def test_three_liars_among_twenty_prove_nothing_to_a_member_from_a_time_of_four(prove, further):
    crowd = [0, 1, 2], range(20)
    with pytest.raises(Invalid, match="too few"):
        prove([19], [17, 18, 19], roll=4, handovers=[crowd, *further])
    prove([19], range(13, 20), roll=4, handovers=[crowd])


def test_liars_that_sat_one_after_another_do_not_add_up(prove):
    """Each was one of seven, and left before the next came."""
    handovers = [(range(6), [*range(6), liar], 10 * liar) for liar in (6, 7, 8)]
    prove([0], [0, 1, 8], roll=6, handovers=handovers)
    with pytest.raises(Invalid, match="too few"):
        prove([6], [6, 7, 8], roll=6, handovers=handovers)
