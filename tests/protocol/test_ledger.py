"""The ledger's and the membership's rules: a sound case of each, and one that breaks each condition."""

from functools import partial

import pytest
from msgspec.structs import replace
from swarmgrad.protocol.rules.membership import membership
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.statements import Checked

from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator import Profile, Rules, Simulation
from swarmgrad.lab.simulator.fakes import FakeIdentity, FakeVerifier
from swarmgrad.node.compute.history import commits
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import clock
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, Outcome, Roots, SliceResult, Work, decode_block
from swarmgrad.protocol.types.commits import Certificate, Certified, Commit, Phase
from swarmgrad.protocol.types.joining import Invitations, Presence
from swarmgrad.protocol.types.run import Origin, Passes
from swarmgrad.protocol.types.signing import Domain


class Chain:
    """A ledger whose blocks the test writes, in everybody's name."""

    def __init__(self, peers=8, *, steps=0, seed=0, **rules):
        simulation = Simulation(
            [Profile() for _ in range(peers)], seed, rules=Rules(absence_blocks=16, **rules)
        )
        assert simulation.run_until(lambda: simulation.hosts[0].store.height() >= steps, 60)
        self.real = list(commits(simulation.hosts[0].store))[:steps]
        self.identities = [host.identity for host in simulation.hosts]
        self.view, self.parent = ledger.genesis(simulation.run, simulation.run_id, FakeVerifier()), None

    @property
    def state(self):
        return self.view.state

    def certify(self, phase, subject, signers=None):
        signers = self.view.grid.voters if signers is None else signers
        message = self.view.domain.vote(self.view.height, 0, phase, subject)
        signatures = [self.identities[peer].bls_sign(message) for peer in signers]
        return Certificate(0, bitmap.pack(signers), FakeVerifier().bls_combine(signatures))

    def commit(self, *entries, absent=(), round=0, redraw=False):
        view, state = self.view, self.state
        beacon = self.identities[view.leader(round)].bls_sign(view.domain.beacon(view.height, state.beacon))
        data = ledger.sealed(
            view,
            Block(
                view.height, round, state.tip, self.parent, beacon, 0, bytes(32), None, None, redraw, entries
            ),
        )
        certificate = self.certify(Phase.PRECOMMIT, digest(data), view.grid.voters - set(absent))
        self.view, self.parent = ledger.accept(view, Commit(data, None, certificate))[1], certificate
        return [(news.event, news.peer) for news in self.view.news]

    def wait(self, blocks, absent=()):
        return [news for _ in range(blocks) for news in self.commit(absent=absent)]

    def sign(self, peer, statement, by=None):
        return self.view.domain.sign(self.identities[peer if by is None else by], peer, bytes(8), statement)

    def presence(self, peer, *, age=0, by=None, address=None, leaving=False, for_good=False):
        address = self.state.membership.members[peer].address if address is None else address
        return self.sign(peer, Presence(self.view.height - age, address, leaving, for_good), by)

    def application(self, *, invited=True, ticket=None, inviter=0):
        newcomer = FakeIdentity(derive("newcomer", len(self.identities)))
        ticket = FakeIdentity(derive("ticket", ticket or len(self.identities)))
        self.identities.append(newcomer)
        grant = self.identities[inviter].sign(self.view.domain.grant(ticket.key))
        shown = self.view.domain.apply(newcomer, "", (ticket, grant) if invited else None)
        return self.view.domain.application_with(newcomer, "somewhere:1", shown.invitation, self.view.height)


@pytest.fixture(params=[0, 1])
def second(request):
    """A chain after one real step, with the real second block."""
    chain = Chain(steps=2, seed=request.param)
    chain.view = ledger.accept(chain.view, chain.real[0])[1]
    return chain, chain.real[1], decode_block(chain.real[1].block)


def work(block, **changes):
    return replace(block, work=replace(block.work, **changes))


def first_slice(block, **changes):
    return work(block, slices=(replace(block.work.slices[0], **changes), *block.work.slices[1:]))


def parent(block, **changes):
    return replace(block, parent_certificate=replace(block.parent_certificate, **changes))


BROKEN_BLOCKS = [
    ("out of order", lambda c, b: replace(b, height=3)),
    ("out of order", lambda c, b: replace(b, step=3)),
    ("misplaced checkpoint", lambda c, b: replace(b, checkpoint=bytes(32))),
    ("premature redraw", lambda c, b: replace(b, redraw=True, work=None, step=1)),
    ("premature redraw", lambda c, b: replace(b, redraw=True, round=2)),
    ("wrong parent", lambda c, b: replace(b, parent=bytes(32))),
    ("wrong parent", lambda c, b: replace(b, parent_certificate=None)),
    ("thin parent", lambda c, b: parent(b, signers=bitmap.pack(range(5)))),
    ("thin parent", lambda c, b: parent(b, signers=bitmap.pack(range(9)))),
    ("bad BLS", lambda c, b: parent(b, signature=bytes(48))),
    ("bad BLS", lambda c, b: replace(b, beacon=bytes(48))),
    ("another grid", lambda c, b: work(b, radii=(*b.work.radii[:-1], 2 * b.work.radii[-1]))),
    ("another grid", lambda c, b: work(b, slices=b.work.slices[:1])),
    ("too few contributors", lambda c, b: first_slice(b, contributors=bitmap.pack([0, 1]))),
    ("no row", lambda c, b: first_slice(b, rows=bitmap.pack([4]))),
    ("unconfirmed", lambda c, b: work(b, roots=Roots())),
    ("unconfirmed", lambda c, b: first_slice(b, inputs=bytes(32))),
    ("not an entry", lambda c, b: replace(b, entries=(c.sign(0, Checked(b.height, 2, bytes(32), ())),))),
]


def test_a_real_block_is_accepted(second):
    chain, commit, _ = second
    assert ledger.accept(chain.view, commit)[1].state.training.step == 2


@pytest.mark.parametrize(("reason", "damage"), BROKEN_BLOCKS)
def test_a_broken_block_is_refused(second, reason, damage):
    chain, _, block = second
    with pytest.raises(Invalid, match=reason):
        ledger.extend(chain.view, ledger.sealed(chain.view, damage(chain, block)))


def test_a_commit_needs_both_of_its_proofs(second):
    chain, commit, _ = second
    subject, (left, right) = digest(commit.block), chain.view.grid.column_voters
    broken = {
        "too few signers for a PRECOMMIT": {"certificate": chain.certify(Phase.PRECOMMIT, subject, range(5))},
        "bad BLS": {"certificate": commit.audit},
        "non-voter": {"certificate": replace(commit.certificate, signers=bitmap.pack(range(9)))},
        "missing AUDITED": {"audit": None},
        "too few signers for a AUDITED": {"audit": chain.certify(Phase.AUDITED, subject, left + right[:2])},
    }
    for reason, changes in broken.items():
        with pytest.raises(Invalid, match=reason):
            ledger.accept(chain.view, replace(commit, **changes))


def test_a_relay_cannot_attach_an_audit_to_a_lock():
    chain = Chain()
    lock = Certified(1, Phase.EMPTY, bytes(32), chain.certify(Phase.EMPTY, bytes(32)), None, 0)
    chain.view.certificates.check_certified(lock)
    with pytest.raises(Invalid, match="needless proof"):
        chain.view.certificates.check_certified(replace(lock, audit=lock.certificate))


def test_a_redraw_reseats_at_once_and_a_second_one_halves_the_columns():
    chain = Chain(20)
    before = chain.state.membership.layout
    chain.commit(round=2, redraw=True)
    assert (
        chain.state.membership.layout.seats != before.seats
        and chain.state.membership.layout.committees == before.committees
    )
    chain.commit(round=2, redraw=True)
    assert chain.state.membership.layout.committees == before.committees // 2


def test_a_newcomer_votes_only_after_notice():
    chain = Chain()
    assert chain.commit(chain.application()) == [("joined", 8)]
    for _ in range(membership.NOTICE_BLOCKS):
        assert 8 not in chain.view.grid.voters
        chain.commit()
    assert 8 in chain.view.grid.voters


def test_a_bad_application_is_refused():
    chain = Chain()
    chain.commit(first := chain.application(ticket=1))
    good = chain.application()
    copied_key = replace(good.member, bls_key=chain.identities[0].bls_key)
    broken = [
        ("member already", first),
        ("member already", replace(good, member=copied_key)),
        ("has been used", chain.application(ticket=1)),
        ("not valid", chain.application(inviter=1)),
        ("not valid", replace(chain.application(), invitation=good.invitation)),
        ("invitation only", chain.application(invited=False)),
        ("forged", replace(good, signature=bytes(64))),
        ("no proof", replace(good, member=replace(good.member, bls_proof=b"1" * 48))),
    ]
    for reason, application in broken:
        with pytest.raises(Invalid, match=reason):
            ledger.check_entry(chain.view, application)
    ledger.check_entry(chain.view, good)


def test_probation_is_capped_and_gives_no_vote_until_gradients_are_confirmed():
    chain = Chain(admission="open")
    chain.commit(*(chain.application(invited=False) for _ in range(8 * membership.CONTRIBUTORS_PER_SEAT)))
    with pytest.raises(Invalid, match="on probation"):
        chain.commit(chain.application(invited=False))
    chain.wait(3)
    assert 8 in chain.view.grid.place and 8 not in chain.view.grid.voters
    draft = chain.state.draft()
    absent, present = (
        Work((1,), (SliceResult(b"", bitmap.pack(peers), bytes(32), Outcome(bytes(32), b"", 0), b""),), ())
        for peers in (range(8), range(9))
    )
    count = partial(membership.count_confirmed, chain.view, draft, [8])
    assert not any(count(absent) for _ in range(10))
    news = [count(present) for _ in range(membership.PROBATION_BATCHES)]
    assert [len(items) for items in news] == [0, 0, 1] and 8 not in draft.membership.probation


def test_a_bad_presence_is_refused():
    chain = Chain()
    chain.wait(20)
    chain.commit(moved := chain.presence(1, address="new:1"))
    assert chain.state.membership.members[1].address == "new:1"
    broken = [
        ("stale", moved),
        ("stale", chain.presence(2, age=17, leaving=True)),
        ("stale", chain.presence(2, age=-1, leaving=True)),
        ("bad signature", chain.presence(2, by=3, leaving=True)),
        ("non-member", chain.sign(8, Presence(chain.view.height, ""), by=0)),
    ]
    for reason, presence in broken:
        with pytest.raises(Invalid, match=reason):
            ledger.check_entry(chain.view, presence)


def test_a_presence_without_news_is_taken_once_for_a_height_and_after_those_of_quieter_members():
    chain = Chain()
    chain.wait(3)
    chain.commit(chain.presence(2))
    flood = [chain.presence(2, address=f"nowhere:{port}") for port in range(20)]
    again, quiet = chain.presence(2), chain.presence(3)
    assert ledger.select_entries(chain.view, [again, *flood, quiet])[0] == (quiet, again)


def test_the_absent_are_evicted_and_readmitted():
    chain = Chain()
    assert chain.wait(16, absent=[7]) == []
    assert chain.wait(3, absent=[7]) == [("evicted", 7)]
    assert 7 not in chain.view.grid.voters
    assert chain.commit(chain.presence(7)) == [("readmitted", 7)]
    chain.wait(2)
    assert 7 in chain.view.grid.voters


def test_one_presence_outweighs_any_number_of_omissions():
    chain = Chain()
    chain.wait(15, absent=[7])
    chain.commit(chain.presence(7), absent=[7])
    assert chain.wait(15, absent=[7]) == []


def test_a_presence_stays_valid_beside_a_certificate_that_its_signer_is_in():
    chain = Chain()
    chain.wait(8, absent=[7])
    chain.commit()
    chain.commit(chain.presence(7))
    assert chain.state.membership.announced[7] == 10


def test_leavers_keep_the_floor_of_seats_until_they_leave_for_good_and_a_dialable_one_stays():
    chain = Chain(12)
    chain.commit(*(chain.presence(peer, address="" if peer else None, leaving=True) for peer in range(12)))
    chain.wait(6)
    assert len(chain.view.grid.voters) == 7 and 0 in chain.view.grid.voters
    chain.commit(*(chain.presence(peer, leaving=True, for_good=True) for peer in range(12)))
    chain.wait(3)
    assert chain.view.grid.voters == {0}


def test_the_organizer_admits_no_more_than_the_cap_and_alone_withdraws():
    chain = Chain(max_invitations=2)
    taken_back = chain.application()
    withdrawal = Invitations(1, 2, (taken_back.invitation.key,))
    with pytest.raises(Invalid, match="only the organizer"):
        chain.commit(chain.sign(1, withdrawal))
    with pytest.raises(Invalid, match="bad signature"):
        chain.commit(chain.sign(0, withdrawal, by=1))
    chain.commit(chain.sign(0, withdrawal))
    assert chain.state.membership.unused_invitations == 1
    for reason, entry in ("has been withdrawn", taken_back), ("nothing new", chain.sign(0, withdrawal)):
        with pytest.raises(Invalid, match=reason):
            ledger.check_entry(chain.view, entry)
    first, second, third = (chain.application() for _ in range(3))
    with pytest.raises(Invalid, match="not valid"):
        chain.commit(replace(first, invitation=replace(first.invitation, issued=50)))
    chain.commit(first, second)
    with pytest.raises(Invalid, match="all the 2 members"):
        chain.commit(third)


def test_leaders_that_leave_out_every_vote_they_can_never_get_under_the_floor():
    chain = Chain(40)
    for _ in range(200):
        voters = sorted(chain.view.grid.voters)
        chain.commit(absent=voters[chain.view.quorum :])
    assert len(chain.view.grid.voters) == 22 and (chain.view.hostile, chain.view.tolerated) == (6, 7)


def test_a_layout_waits_for_a_quorum_of_its_own_voters_and_drops_those_who_never_answer():
    chain = Chain(4)
    chain.commit(chain.presence(2, leaving=True), absent=[3])
    assert chain.wait(membership.ROLL_CALL_BLOCKS, absent=[3]) == []
    assert chain.view.grid.voters == {0, 1, 2, 3}
    assert chain.wait(3, absent=[3]) == [("evicted", 3)]
    assert chain.view.grid.voters == {0, 1}


@pytest.mark.parametrize("seconds", [1, clock.MIN_TICK_SECONDS - 1, clock.MAX_TICK_SECONDS + 1])
def test_a_tick_has_bounds(second, seconds):
    chain, _, block = second
    with pytest.raises(Invalid, match="wrong length"):
        ledger.extend(chain.view, ledger.sealed(chain.view, replace(block, seconds=seconds)))


def successor_with_spare_invitations():
    """Of a run with one voter, in which the first three of 200 invited were waiting for their votes."""
    chain = Chain(4, max_invitations=1000)
    passes = (Passes(bytes(32), (), 0, 200, 197),)
    run = replace(chain.view.run, origin=Origin(bytes(32), 10, (), (), former=(1, 2, 3), passes=passes))
    chain.view = ledger.genesis(run, chain.view.domain.run_id, FakeVerifier())
    return chain


def test_a_successor_seats_nobody_who_was_waiting_for_the_other_invited():
    chain = successor_with_spare_invitations()
    assert ledger.foresee(chain.view, map(chain.presence, (1, 2, 3))).membership.waiting == {1, 2, 3}


def test_an_old_invitation_does_not_hold_up_a_successors_first_step():
    chain = successor_with_spare_invitations()
    view, guest, ticket = chain.view, FakeIdentity(derive("guest")), FakeIdentity(derive("ticket"))
    grant = chain.identities[0].sign(Domain(bytes(32)).grant(ticket.key, 200))
    invitation = view.domain.apply(guest, "", (ticket, grant), 200).invitation
    state = ledger.foresee(view, [view.domain.application_with(guest, "", invitation, view.height)])
    assert state.membership.waiting == {4} and state.membership.unused_invitations == 196
    assert View(view.run, view.domain, view.verifier, state).voters_to_begin == 1


@pytest.mark.parametrize(("peers", "leavers"), [(20, 3), (100, 15)])
def test_a_grid_that_the_hostile_can_narrow_by_leaving_does_not_widen_at_their_return(peers, leavers):
    def columns_after(*entries):
        chain.commit(*entries)
        chain.wait(15)
        return chain.view.grid.columns

    chain = Chain(peers)
    wide = chain.view.grid.columns
    narrow = columns_after(*(chain.presence(peer, leaving=True) for peer in range(leavers)))
    assert columns_after(*map(chain.presence, range(leavers))) == narrow != wide
    assert len(chain.view.grid.voters) == peers
    assert columns_after(chain.application()) != narrow
