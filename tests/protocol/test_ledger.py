"""The ledger's checks, each with a case that breaks it, and the counts that its safety rests on."""

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.protocol.quorums import fewest_voters, most_hostile, quorum, tolerated
from swarmgrad.protocol.rules import clock, ledger, odds
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.commits import Certificate, Phase
from swarmgrad.protocol.types.records import encode

from .bench import Bench
from .test_seats import news


def certificate(bench, view, subject, signers, phase=Phase.PRECOMMIT):
    """The signatures are true, so only the choice of signers or of the phase can be wrong."""
    votes = bench.sum(signers, bench.domain.vote(view.height, 0, phase, subject))
    return Certificate(0, votes.signers, votes.signature)


BROKEN_BLOCKS = [
    ("out of order", {"height": 3}),
    ("out of order", {"parent": bytes(32)}),
    ("misplaced certificate", {"parent_certificate": None}),
    ("wrong length", {"seconds": 1}),
    ("wrong length", {"seconds": clock.MIN_TICK_SECONDS - 1}),
    ("wrong length", {"seconds": clock.MAX_TICK_SECONDS + 1}),
]


@pytest.mark.parametrize(("reason", "changes"), BROKEN_BLOCKS)
def test_a_broken_block_is_refused(reason, changes):
    bench = Bench(8).begin()
    before, block = bench.view, bench.commit()
    with pytest.raises(Invalid, match=reason):
        ledger.apply(before, encode(replace(block, **changes)))


BROKEN_CERTIFICATES = [
    ("no quorum|too few signers", range(5), Phase.PRECOMMIT),
    ("no quorum|non-voter", range(3, 9), Phase.PRECOMMIT),
    ("BLS", range(8), Phase.PREVOTE),
]


@pytest.mark.parametrize(("reason", "signers", "phase"), BROKEN_CERTIFICATES)
def test_a_block_and_its_parent_need_the_precommits_of_a_quorum_of_voters(reason, signers, phase):
    bench = Bench(8).begin()
    first = bench.view
    bench.admit([1])
    second, block = bench.view, bench.commit()
    commit = bench.commits[-1]
    of_parent = certificate(bench, first, second.tip, signers, phase)
    with pytest.raises(Invalid, match=reason):
        ledger.apply(second, encode(replace(block, parent_certificate=of_parent)))
    own = certificate(bench, second, digest(commit.block), signers, phase)
    with pytest.raises(Invalid, match=reason):
        ledger.accept(second, replace(commit, certificate=own))


def test_a_certificate_cannot_name_a_voter_that_has_not_signed():
    bench = Bench(8).begin()
    bench.commit(voters=range(6))
    padded = replace(bench.commits[-1].certificate, signers=bitmap.pack(range(8)))
    with pytest.raises(Invalid, match="BLS"):
        ledger.build(bench.view, 0, padded, 0, ())


def test_a_bad_application_is_refused():
    bench = Bench(8).begin()
    first = bench.application(1)[1]
    bench.admit([1])
    identity, good = bench.application(2)
    use = bench.identity("invitation", 1).sign(bench.domain.use(good.member))

    def showing(invitation, height=good.height):
        return bench.domain.application_with(identity, "", invitation, height)

    for reason, application in [
        ("member already", first),
        ("member already", replace(good, member=replace(good.member, bls_key=bench.identities[0].bls_key))),
        ("has been used", showing(replace(first.invitation, use=use))),
        ("not valid", replace(bench.application(3)[1], invitation=good.invitation)),
        ("invitation only", showing(None)),
        ("forged", replace(good, signature=bytes(64))),
        ("no proof", replace(good, member=replace(good.member, bls_proof=b"1" * 48))),
        ("stale", showing(good.invitation, 0)),
        ("stale", showing(good.invitation, good.height + 1)),
    ]:
        with pytest.raises(Invalid, match=reason):
            bench.commit(application)
    bench.commit(good)


def test_a_bad_announcement_is_refused():
    bench = Bench(8).begin()
    old, earlier = bench.announcement(2, attendance="gone"), bench.announcement(1, address="old:1")
    bench.commit(moved := bench.announcement(1, address="new:1"))
    for replayed in moved, earlier:
        with pytest.raises(Invalid, match="stale"):
            bench.commit(replayed)
    for _ in range(clock.HEARD_TICKS + 1):
        bench.commit(seconds=10)
    for reason, announcement in [
        ("stale", old),
        ("stale", bench.announcement(2, bench.state.height + 1)),
        ("forged", replace(bench.announcement(3), member=2)),
        ("no member", replace(bench.announcement(3), member=8)),
    ]:
        with pytest.raises(Invalid, match=reason):
            bench.commit(announcement)


def test_the_organizer_admits_no_more_than_the_cap_and_alone_withdraws():
    bench = Bench(8, max_invitations=2).begin()
    withdrawn = (bench.identity("invitation", 1).key,)
    with pytest.raises(Invalid, match="organizer"):
        bench.commit(news(bench, 2, withdrawn, signer=1))
    bench.commit(withdrawal := news(bench, 2, withdrawn))
    assert bench.state.admission.unused == 1
    for reason, entry in ("has been withdrawn", bench.application(1)[1]), ("no news", withdrawal):
        with pytest.raises(Invalid, match=reason):
            bench.commit(entry)
    bench.admit([2, 3])
    with pytest.raises(Invalid, match="all the 2 members"):
        bench.admit([4])


def test_leaders_that_leave_out_every_vote_they_can_never_get_under_the_floor():
    bench = Bench(40).begin()
    for _ in range(200):
        bench.commit(seconds=10, voters=sorted(bench.view.voters)[: bench.view.quorum])
        assert len(bench.view.voters) >= 22 and bench.state.seats.hostile == 6
    assert len(bench.view.voters) == 22


def test_one_presence_outweighs_any_number_of_omissions():
    bench = Bench(8).begin()
    for _ in range(30):
        bench.commit(bench.presence([7]), seconds=10, voters=range(7), strict=False)
        bench.commit(bench.presence([7]), voters=range(7), strict=False)
        assert 7 in bench.view.next_voters


def test_every_roll_fills_its_floor_and_goes_on_there_without_the_faulty():
    for members in range(1, 2501):
        hostile = most_hostile(members)
        floor, faulty = fewest_voters(hostile), tolerated(hostile)
        assert hostile <= faulty and 3 * faulty < floor <= members and floor - faulty >= quorum(floor)


def test_all_calls_together_spend_less_than_the_odds_of_the_run():
    left = odds.RUN_ODDS
    for earlier in range(100_000):
        allowance = odds.allowance(left, earlier)
        assert 0 < allowance < left
        left -= allowance
