"""One voter's agreement by itself: what it does on each sequence of messages, as in Tendermint's paper.

A script's events are `propose BLOCK ROUND [JUSTIFIED_IN]`, `prepared BLOCK ROUND`, `committed BLOCK ROUND`,
`timeout ROUND`, `leave` and `restart`. Block `a` was first proposed in round 0, `b` in round 1, and `c` in
round 0 beside `a`.
"""

import pytest

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.protocol.consensus.agreement import Agreement
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Certificate, Certified, Phase, Proposal
from swarmgrad.protocol.types.signing import NO_SUBJECT

from .bench import Bench as Ledger

ME = 0
PHASES = {"prepared": Phase.PREVOTE, "committed": Phase.PRECOMMIT, "timeout": Phase.TIMEOUT}
VOTES = {Phase.PREVOTE: "prevote", Phase.PRECOMMIT: "precommit", Phase.TIMEOUT: "leave"}


class Bench:
    """A host whose disk is as slow as a test likes."""

    def __init__(self, court):
        self.court, self.view = court, court.view
        self.blocks = {"a": self._block(0, 10), "b": self._block(1, 11), "c": self._block(0, 12)}
        self.names = {digest(block): name for name, block in self.blocks.items()}
        self.votes, self.writes, self.disk, self.acceptable, self.rivals = [], [], None, True, 0
        self.restart()

    def _block(self, round, seconds):
        return ledger.build(self.view, round, None, seconds, ())

    def accepts(self, candidate):
        return self.acceptable

    def verify(self, signed, statement):
        self.view.check_signed(signed)

    def save(self, record, then):
        self.writes.append((record, then))

    saves = True
    decode_block, extend = staticmethod(decode_block), staticmethod(ledger.apply)

    def send_vote(self, vote):
        self.votes.append(
            " ".join(filter(None, [VOTES[vote.phase], self.names.get(vote.subject), str(vote.round)]))
        )

    def on_proposal(self, signed, rival):
        self.rivals += rival is not None

    def on_certified(self, certified):
        pass

    def restart(self):
        self.writes.clear()
        self.agreement = Agreement(self.view, self.court.identities[ME], self, self.disk, 0)

    def flush(self):
        while self.writes:
            self.disk, then = self.writes.pop(0)
            then()

    def certified(self, phase, name, round, signers=None):
        subject = digest(self.blocks[name]) if name else NO_SUBJECT
        message = self.view.domain.vote(1, round, phase, subject)
        votes = self.court.sum(signers or self.view.voters, message)
        return Certified(1, phase, subject, Certificate(round, votes.signers, votes.signature), 1)

    def propose(self, name, round, justified_in=None, signer=None):
        proof = None if justified_in is None else self.certified(Phase.PREVOTE, name, justified_in)
        proposal = Proposal(1, round, self.blocks[name], proof)
        signer = self.view.leader(round) if signer is None else signer
        signed = self.view.domain.sign(self.court.identities[signer], signer, bytes(8), proposal)
        self.agreement.on_proposal(signed, proposal)

    def play(self, script, *, flush=True):
        for kind, *words in map(str.split, script.split(",")):
            given = [int(word) if word.isdigit() else word for word in words]
            if kind == "propose":
                self.propose(*given)
            elif kind == "restart":
                self.restart()
            elif kind == "leave":
                self.agreement.time_out(self.send_vote)
            else:
                self.agreement.on_certified(
                    self.certified(PHASES[kind], *([None] * (kind == "timeout")), *given)
                )
            self.agreement.vote()
            if flush:
                self.flush()
        return ", ".join(self.votes)


@pytest.fixture
def bench():
    return Bench(Ledger(7))


@pytest.mark.parametrize(
    ("script", "votes"),
    [
        ("propose a 0", "prevote a 0"),
        ("propose a 0, prepared a 0", "prevote a 0, precommit a 0"),
        ("propose a 0, propose a 0, prepared a 0, prepared a 0", "prevote a 0, precommit a 0"),
        # One prevote a round, but a quorum's word counts over my own.
        ("propose a 0, propose c 0", "prevote a 0"),
        ("propose a 0, prepared c 0", "prevote a 0, precommit c 0"),
        # Only my own round's messages draw a vote.
        ("propose b 1", ""),
        ("timeout 0, propose a 0", ""),
        ("timeout 0, prepared a 0", ""),
        ("timeout 0, propose b 1", "prevote b 1"),
        ("prepared b 1", "precommit b 1"),
        # A lock holds until a later round's certificate replaces it.
        ("prepared a 0, timeout 0, propose b 1", "precommit a 0"),
        ("timeout 0, prepared a 0, propose b 1", ""),
        ("prepared a 0, timeout 0, propose a 1 0", "precommit a 0, prevote a 1"),
        ("prepared a 0, timeout 1, propose b 2 1", "precommit a 0, prevote b 2"),
        ("prepared b 1, timeout 1, propose a 2 0", "precommit b 1"),
        # A timeout vote binds to nothing.
        ("leave, propose a 0", "leave 0, prevote a 0"),
        # A restart forgets no vote, lock or round.
        ("propose a 0, restart, propose c 0", "prevote a 0"),
        ("prepared a 0, restart, prepared a 0", "precommit a 0"),
        ("prepared a 0, restart, timeout 0, propose b 1", "precommit a 0"),
        ("timeout 0, restart, propose a 0, leave", "leave 1"),
    ],
)
def test_votes(bench, script, votes):
    assert bench.play(script) == votes


@pytest.mark.parametrize(
    ("script", "is_spoiled"),
    [
        ("timeout 0, propose b 1", False),
        ("timeout 0, propose b 1, prepared a 0", True),
        ("prepared a 0, timeout 0, propose b 1", True),
        ("prepared a 0, timeout 0, propose a 1 0", False),
        ("propose a 0, prepared c 0", False),
    ],
)
def test_nobody_waits_for_a_block_that_an_older_lock_forbids(bench, script, is_spoiled):
    bench.play(script)
    assert bench.agreement.is_spoiled == is_spoiled


@pytest.mark.parametrize("script", ["propose a 0", "prepared a 0", "timeout 0, leave"])
def test_no_vote_leaves_before_its_record_is_on_disk(bench, script):
    assert not bench.play(script, flush=False)
    bench.flush()
    assert len(bench.votes) == 1


def test_a_vote_whose_round_ends_during_its_write_is_not_sent(bench):
    bench.play("propose a 0, timeout 0", flush=False)
    bench.flush()
    assert not bench.votes


def test_a_block_gets_my_prevote_only_once_my_host_accepts_it(bench):
    bench.acceptable = False
    assert not bench.play("propose a 0")
    bench.acceptable = True
    assert bench.play("propose a 0") == "prevote a 0"


@pytest.mark.parametrize(
    ("script", "decided"),
    [
        ("propose a 0, prepared a 0", None),
        ("propose a 0, committed a 0", "a"),
        ("committed a 0", None),
        ("committed a 0, propose a 0", "a"),
        ("propose a 0, timeout 0, propose b 1, committed a 0", "a"),
        ("propose a 0, restart, committed a 0", "a"),
        ("propose a 0, committed c 0", None),
    ],
)
def test_a_commit_needs_its_certificate_and_its_block(bench, script, decided):
    bench.play(script)
    assert (bench.agreement.commit and bench.agreement.commit.block) == bench.blocks.get(decided)


def test_two_proposals_are_reported_once(bench):
    bench.play("propose a 0, propose c 0, propose c 0")
    assert (bench.rivals, bench.agreement.divided_round) == (1, 0)


@pytest.mark.parametrize("script", ["timeout 0, propose a 1", "timeout 0, propose b 1 1"])
def test_a_proposal_from_another_round_needs_an_earlier_certificate(bench, script):
    with pytest.raises(Invalid):
        bench.play(script)
    assert bench.agreement.candidate is None


def test_refused_proposals_leave_nothing_in_memory(bench):
    bench.play("timeout 0")
    with pytest.raises(Invalid):
        bench.propose("a", 1)
    bench.propose("c", 1)
    bench.propose("b", 1)
    assert not bench.view.children and bench.agreement.candidate is None


def test_only_the_leader_proposes(bench):
    bench.propose("a", 0, signer=bench.view.leader(1))
    assert bench.agreement.candidate is None


@pytest.mark.parametrize("phase", PHASES.values())
def test_a_certificate_short_of_a_quorum_changes_nothing(bench, phase):
    short = bench.certified(phase, None if phase is Phase.TIMEOUT else "a", 0, range(bench.view.quorum - 1))
    with pytest.raises(Invalid):
        bench.agreement.on_certified(short)
    assert (bench.agreement.round, bench.agreement.lock, bench.agreement.decided) == (0, None, None)
