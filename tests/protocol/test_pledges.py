"""The rules of pledges, of their account and of the coin's key, and what a voter accepts from a late line."""

from collections import Counter
from fractions import Fraction
from itertools import chain, islice
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace
from swarmgrad.protocol.keeper import CoinKeeper
from swarmgrad.protocol.rules.membership.shortage import FAILED_ATTEMPTS
from swarmgrad.protocol.rules.parts import keepers
from swarmgrad.protocol.rules.parts.grid import hostile_odds
from swarmgrad.protocol.rules.parts.lines import Lines, Standard, capture, step_odds
from swarmgrad.protocol.rules.parts.pledges import LATE_ODDS, Account, LateLines, Lot, Pledges
from swarmgrad.protocol.rules.state.state import Mark
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import confirmations, gradients, pledging
from swarmgrad.protocol.step.coin import Coin
from swarmgrad.protocol.step.planner import Planner
from swarmgrad.protocol.step.proofs import Proofs
from swarmgrad.protocol.step.reports import Reports
from swarmgrad.protocol.types.statements import Accusation, Charge, Checked, Result, WrongShare, read

from swarmgrad.crypto import threshold
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.setup import ledger_size
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Refuted, Roots
from swarmgrad.protocol.types.records import encode

AUTHOR, LIE = 7, bytes([1] * 32)


@pytest.fixture(scope="module")
@patch.object(Account, "narrowed", lambda account: account)
def swarm():
    """Its blocks draw the keepers, deal the key, hold pledges and make a step. `views` are before each.

    It has the wide odds of revision 1, so that its late lead of three is far from the full one.
    """
    swarm = WatchedSwarm(40, gradient=0.3)
    swarm.advance(3)
    swarm.blocks, swarm.views = (
        swarm.checker.blocks,
        [ledger.genesis(swarm.run, swarm.run_id, FakeVerifier())],
    )
    for block in swarm.blocks:
        swarm.views.append(ledger.extend(swarm.views[-1], encode(block)))
    assert [len(block.pledges) for block in swarm.blocks] == [0, 0, 40, 0]
    return swarm


def sign(swarm, peer, statement):
    return swarm.views[0].domain.sign(swarm.hosts[peer].identity, peer, bytes(8), statement)


def word(swarm, signer, author, root):
    spec = gradients.due(swarm.views[2], author, swarm.blocks[2].state_hash)
    return sign(
        swarm, signer, Checked(3, 3, spec.state_hash, (Result(author, spec.effort, spec.draw, root),))
    )


def extend(swarm, number, **changes):
    view = swarm.views[number]
    return ledger.extend(view, ledger.sealed(view, replace(swarm.blocks[number], **changes)))


@pytest.mark.parametrize("ring", [(40, 6), (100, 15), (1000, 150), (946, 270)])
def test_all_lies_together_stay_within_the_odds(ring):
    account, spent = Account(), Fraction()
    for _ in range(3000):
        spent += capture(*ring, account.lead(*ring))
        account = account.charged([ring])
    assert LATE_ODDS / 3 < spent < LATE_ODDS


@pytest.mark.parametrize(("burst", "rest"), [(1, 0), (1, 30), (15, 0), (150, 5)])
def test_no_spacing_of_lies_beats_the_odds_or_lowers_the_lead_within_a_step(burst, rest):
    account, spent = Account(), Fraction()
    for _ in range(600 // burst):
        leads = []
        for _ in range(burst):
            leads.append(account.lead(1000, 150))
            account = account.charged([(1000, 150)])
        spent += sum(capture(1000, 150, lead) for lead in leads)
        assert leads == sorted(leads)
        for _ in range(1 + rest):
            account = account.aged(1000)
    assert spent < LATE_ODDS


def test_the_lead_falls_after_a_burst_and_again_once_the_run_has_been_calm():
    account, ring = Account(), (1000, 150)
    for _ in range(150):
        account = account.charged([ring])
    assert (account.lead(*ring), account.aged(1000).lead(*ring)) == (9, 7)
    for _ in range(150):
        account = account.aged(1000).charged([ring])
    leads = [(account := account.aged(1000)).lead(*ring) for _ in range(200)]
    assert (leads[0], leads[-1]) == (10, 7)


def test_bans_take_no_hostile_out_of_a_ring_since_they_may_have_hit_faulty_machines(swarm):
    old, state, block = swarm.views[2], swarm.views[2].state.draft(), swarm.blocks[2]
    state.membership.banned.update(pledge.signer for pledge in block.pledges[:3])
    view, after = View(old.run, old.domain, old.verifier, state), state.draft()
    pledging.enter(view, after, replace(block, pledges=block.pledges[3:]), vouched=False)
    assert after.training.pledges.lots[0].ring == (37, 6)


def test_late_lines_share_the_work_evenly_and_scatter_the_stand_ins():
    full, checkers = Standard(12, 31), frozenset(range(200))
    lot = Lot(1, bitmap.pack(range(200)), bitmap.pack(range(170)), 30, {})
    lines = LateLines(Lines(range(200), checkers, full, full), lot, b"a coin", full)
    assert all(sorted(lines.line(author)) == sorted(checkers - {author}) for author in checkers)
    fronts = {author: list(islice(lines.line(author), 4)) for author in checkers}
    assert set(Counter(chain(*fronts.values())).values()) == {4, 5}
    failed = [author for author, front in fronts.items() if 0 in front]
    assert set(islice(lines.before(0), len(failed))) == set(failed)
    stand_ins = [peer for author in failed if author < 170 for peer in islice(lines.line(author), 4, 6)]
    assert len(set(stand_ins)) == 8


@pytest.mark.parametrize("liar", [0, 99])
def test_allies_fill_a_late_line_no_more_often_than_the_account_is_charged(liar):
    """The liar is in the ring, or a guest."""
    needed, allies = Standard(2, 16), set(range(1, 16))
    early = Lines(range(100), frozenset(range(100)), needed, needed)
    lot = Lot(1, bitmap.pack(range(100)), bitmap.pack(range(90)), 15, {})
    lines = (LateLines(early, lot, coin.to_bytes(2), needed).line(liar) for coin in range(5000))
    assert sum(needed.is_met(line, allies) for line in lines) < 1.2 * 5000 * capture(90, 15, 2)


@pytest.mark.parametrize(("members", "lead"), [(40, 5), (100, 5), (1000, 6), (1800, 6)])
def test_the_lead_of_a_calm_swarm(members, lead):
    assert Account().lead(members, members * 15 // 100) == lead
    assert Pledges().account.lead(members, members * 15 // 100) == 3


def test_no_more_pledges_are_charged_than_can_be_lies():
    lot = Lot(1, bitmap.pack(range(102)), bitmap.pack(range(100)), 15, dict.fromkeys(range(102)))
    assert Pledges(lots=(lot,)).failing({3, 4}).account.failed == 2
    assert Pledges(lots=(lot,)).failing(range(102)).account.failed == 15 + 2


@pytest.mark.parametrize(("voters", "hostile"), [(40, 6), (1000, 150), (946, 270)])
def test_half_of_the_keepers_are_hardly_ever_hostile(voters, hostile):
    key = keepers.draw_key(range(voters), hostile, b"seed", 1, odds := step_odds(100_000))
    assert hostile_odds(voters, len(key.keepers), key.needed, hostile) <= odds
    assert capture(voters, hostile, key.lead) <= odds
    everybody, few = set(range(voters)), set(range(voters)) - set(key.keepers[: key.needed])
    assert not key.is_worn(2, everybody, everybody)
    assert key.is_worn(2, everybody, few) and key.is_worn(1 + keepers.KEY_STEPS, everybody, everybody)


def test_a_leader_can_pledge_only_what_an_author_has_signed_and_can_be_refuted(swarm):
    first = swarm.blocks[2].pledges[0]
    assert extend(swarm, 2, pledges=(first,)).pledged.keys() == {first.signer}
    void = replace(word(swarm, AUTHOR, AUTHOR, gradients.NO_ROOT), body=gradients.NO_ROOT)
    wrong = {"signature": (replace(first, body=LIE),), "not due": (first, first), "refuted": (void,)}
    for reason, pledges in wrong.items():
        with pytest.raises(Invalid, match=reason):
            extend(swarm, 2, pledges=pledges)


def test_an_author_cannot_pledge_again_for_another_coin(swarm):
    empty = {"work": None, "step": 2, "interlude": True, "entries": ()}
    assert extend(swarm, 3, **empty).pledged == swarm.views[3].pledged
    with pytest.raises(Invalid, match="not due"):
        extend(swarm, 3, pledges=swarm.blocks[2].pledges[:1], **empty)


def redrawn(swarm, change):
    """The view after a redraw in the middle of the step, from a state with this change."""
    old, state = swarm.views[3], swarm.views[3].state.draft()
    change(state)
    view = View(old.run, old.domain, old.verifier, state)
    beacon = swarm.hosts[view.leader(2)].identity.bls_sign(view.domain.beacon(view.height, state.beacon))
    block = replace(swarm.blocks[3], round=2, beacon=beacon, work=None, step=2, redraw=True, entries=())
    return ledger.extend(view, ledger.sealed(view, block))


def test_only_the_last_resort_of_new_batches_ends_open_pledges_and_it_is_paid_for(swarm):
    before = swarm.views[3]
    for redraws in range(2 * FAILED_ATTEMPTS):
        after = redrawn(swarm, lambda state, redraws=redraws: setattr(state.membership, "redraws", redraws))
        last = redraws + 1 == 2 * FAILED_ATTEMPTS
        assert after.pledged == ({} if last else before.pledged)
        assert (after.state.training.draw != before.state.training.draw) == last
        assert after.state.training.pledges.account.failed == last * before.hostile


def test_a_pledge_stays_open_when_its_author_comes_to_owe_a_smaller_batch(swarm):
    after = redrawn(swarm, lambda state: state.training.efforts.update({AUTHOR: (4, 3)}))
    assert after.effort(AUTHOR) == 4 and AUTHOR in after.pledged and AUTHOR not in after.authors


def test_a_failed_pledge_gives_no_other_a_new_line(swarm):
    guests = [pledge for pledge in swarm.blocks[2].pledges if pledge.signer < 3]
    old, state = swarm.views[2], swarm.views[2].state.draft()
    state.trials.marks = {pledge.signer: Mark(0, 0) for pledge in guests}
    view = View(old.run, old.domain, old.verifier, state)
    before = ledger.extend(view, ledger.sealed(view, swarm.blocks[2]))
    state = before.state.draft()
    state.training.pledges = state.training.pledges.failing({0, AUTHOR})
    one, other = (
        v.late_lines(0, b"a coin")[0] for v in (before, View(old.run, old.domain, old.verifier, state))
    )
    assert len(one.ring) == 37 and all(list(one.line(peer)) == list(other.line(peer)) for peer in range(40))


def test_a_ban_fails_a_pledge(swarm):
    after = redrawn(swarm, lambda state: state.membership.banned.add(AUTHOR))
    assert AUTHOR not in after.pledged and after.state.training.pledges.account.failed == 1


def test_no_complaint_strikes_a_sound_dealing_or_changes_a_key_in_use(swarm):
    key = swarm.views[2].state.training.key
    keeper, (dealer, dealing) = key.keepers[0], min(key.dealings.items())
    true = threshold.opening_of(FakeVerifier.curve, swarm.hosts[keeper].identity, dealing)
    for number, opening, reason in (2, true, "sound"), (2, bytes(96), "false opening"), (3, true, "in use"):
        with pytest.raises(Invalid, match=reason):
            ledger.check_entry(swarm.views[number], sign(swarm, keeper, WrongShare(3, dealer, opening)))


def test_a_dealer_cannot_copy_another_or_lower_the_threshold(swarm):
    view = swarm.views[1]
    first, second, *_ = view.state.training.next_key.keepers
    dealing = CoinKeeper(swarm.hosts[first].identity).dealing(view, first)
    ledger.check_entry(view, sign(swarm, first, dealing))
    with pytest.raises(Invalid, match="unproven"):
        ledger.check_entry(view, sign(swarm, second, dealing))
    with pytest.raises(Invalid, match="other keepers"):
        ledger.check_entry(view, sign(swarm, first, replace(dealing, commitments=dealing.commitments[:1])))


class Voter:
    """One that answers for `AUTHOR`, and knows the coin."""

    def __init__(self, swarm):
        self._swarm, view = swarm, swarm.views[3]
        me = view.grid.committees[view.lines.committee(AUTHOR, len(view.grid.committees))][0]
        stage = SimpleNamespace(
            view=view, grid=view.grid, height=3, step=3, model=swarm.blocks[2], ctx=SimpleNamespace(me=me),
            elapsed=0, mark=lambda _: None, coins={}, marks={},
        )  # fmt: skip
        self._coin = Coin(stage)
        self._coin._learn(0, b"a coin")
        self.reports = Reports(stage, self._coin)
        self.proofs = Proofs(stage, self.reports)

    def hear(self, author, root, *ranks):
        for peer in islice(self._coin.way(author).lines.line(author), *ranks):
            assert self.reports.add(word(self._swarm, peer, author, root))
        return peer

    def upholds_veto(self, statement, root=b""):
        made = Accusation(3, Charge.GRADIENT, statement, False, overruled=True, root=root)
        entries = (Refuted((sign(self._swarm, 1, made),)),)
        return self.proofs.uphold(replace(self._swarm.blocks[3], work=None, step=2, entries=entries))


def test_a_short_lead_confirms_only_the_root_that_was_pledged(swarm):
    voter = Voter(swarm)
    voter.reports.add(word(swarm, AUTHOR, AUTHOR, LIE))
    voter.hear(AUTHOR, LIE, 3)
    voter.hear(AUTHOR, pledged := voter.reports.pledge(AUTHOR), 3)
    assert voter.reports.confirms(AUTHOR, pledged) and not voter.reports.confirms(AUTHOR, LIE)


def excised(swarm, *liars):
    """The view after an interlude that refutes their pledges."""
    view = swarm.views[3]
    made = (Accusation(3, Charge.GRADIENT, view.pledged[liar], False, overruled=True) for liar in liars)
    entry = Refuted(tuple(sign(swarm, view.leader(0), accusation) for accusation in made))
    return extend(swarm, 3, work=None, step=2, interlude=True, entries=(entry,))


def test_an_interlude_refutes_only_while_most_rows_are_left(swarm):
    after = excised(swarm, AUTHOR)
    assert after.caught == {AUTHOR} and after.opened == 3 and after.state.training.pledges.account.failed == 1
    with pytest.raises(Invalid, match="end the exchange"):
        excised(swarm, *(row[0] for row in after.grid.row_members[:-1]))
    again = tuple(pledge for pledge in swarm.blocks[2].pledges if pledge.signer == AUTHOR)
    with pytest.raises(Invalid, match="not due"):
        pledging.enter(after, after.state.draft(), replace(swarm.blocks[2], pledges=again), vouched=False)


def test_a_false_checker_keeps_its_pledge_which_can_be_refuted_later(swarm):
    view, made = (
        swarm.views[3],
        Accusation(3, Charge.GRADIENT, word(swarm, AUTHOR, 0, LIE), False, overruled=True),
    )
    after = extend(swarm, 3, work=None, step=2, interlude=True, entries=(Refuted((sign(swarm, 1, made),)),))
    assert AUTHOR in after.pledged and not (after.caught or after.state.training.pledges.account.failed)
    ledger.check_entry(after, Refuted((sign(swarm, 2, replace(made, statement=view.pledged[AUTHOR])),)))
    with pytest.raises(Invalid, match="sits out already"):
        ledger.check_entry(after, Refuted((sign(swarm, 2, made),)))


def test_a_voter_asks_for_the_higher_lead_as_soon_as_an_interlude_fails_a_pledge(swarm):
    voter = Voter(swarm)
    voter.hear(AUTHOR, root := voter.reports.pledge(AUTHOR), 3)
    assert voter.reports.confirms(AUTHOR, root)
    voter.reports._stage.view = excised(swarm, AUTHOR + 1)
    assert not voter.reports.confirms(AUTHOR, root)
    voter.hear(AUTHOR, root, 3, 4)
    assert voter.reports.confirms(AUTHOR, root)


def test_a_short_lead_refutes_no_checker(swarm):
    voter = Voter(swarm)
    voter.hear(AUTHOR, voter.reports.pledge(AUTHOR), 3)
    dissenter = voter.hear(AUTHOR, LIE, 3, 4)
    assert not voter.reports.refutes(AUTHOR, LIE, dissenter)
    voter.hear(AUTHOR, voter.reports.pledge(AUTHOR), 4, 8)
    assert voter.reports.refutes(AUTHOR, LIE, dissenter)


def test_the_hostile_and_one_failing_machine_cannot_refute_an_author(swarm):
    """Six of the forty may be hostile. A checker whose device fails signs no root, as they do."""
    voter = Voter(swarm)
    voter.hear(AUTHOR, b"", 10, 17)
    assert not voter.reports.refutes(AUTHOR, voter.reports.pledge(AUTHOR), AUTHOR)
    voter.hear(AUTHOR, b"", 17, 18)
    assert voter.reports.refutes(AUTHOR, voter.reports.pledge(AUTHOR), AUTHOR)


def test_a_step_names_pledged_roots_only_by_their_authors(swarm):
    view, work = swarm.views[3], swarm.blocks[3].work
    pledged = {author: pledging.content(word)[1] for author, word in view.pledged.items()}
    assert work.roots == Roots() and confirmations.check(view, work) == pledged
    others = bitmap.pack(set(pledged) - {AUTHOR})
    spelled = replace(work, as_pledged=others, roots=confirmations.pack({AUTHOR: pledged[AUTHOR]}))
    assert confirmations.check(view, spelled) == pledged
    for before, forged, reason in (
        (view, replace(spelled, as_pledged=work.as_pledged), "nobody has pledged"),
        (view, replace(work, as_pledged=work.as_pledged + b"\0"), "nobody has pledged"),
        (view, replace(work, as_pledged=bitmap.pack(range(41))), "nobody has pledged"),
        (swarm.views[2], work, "nobody has pledged"),
        (view, replace(work, as_pledged=others), "an unconfirmed gradient"),
    ):
        with pytest.raises(Invalid, match=reason):
            confirmations.check(before, forged)


def test_a_volunteer_sets_aside_room_for_a_step_with_pledges():
    swarm = WatchedSwarm(128, gradient=0.3, options={"floats": 64})
    swarm.advance(3)
    pledges, step = swarm.checker.blocks[-2:]
    size, room = len(encode(pledges) + encode(step)), ledger_size.step_bytes(swarm.run, 128)
    assert len(pledges.pledges) == 128 and size <= room


def test_a_leader_cannot_drop_a_pledge_by_leaving_its_gradient_out(swarm):
    voter, block = Voter(swarm), swarm.blocks[3]
    block = replace(block, work=replace(block.work, roots=Roots(), as_pledged=b"", checks=()))
    for author in set(range(40)) - {AUTHOR}:
        voter.hear(author, voter.reports.pledge(author), 3)
    assert not voter.proofs.uphold(block)
    voter.hear(AUTHOR, voter.reports.pledge(AUTHOR), 3)
    assert voter.proofs.uphold(block)


def test_a_checker_with_many_roots_lengthens_no_search_and_still_counts_in_a_proof(swarm):
    voter = Voter(swarm)
    for number in range(2, 50):
        voter.hear(AUTHOR, bytes([number] * 32), 1)
    voter.hear(AUTHOR, root := voter.reports.pledge(AUTHOR), 3)
    assert voter.reports.confirms(AUTHOR, root) and len(voter.reports.words[AUTHOR]) == 3


def caught_without_a_place(swarm):
    """As if a block had taken `AUTHOR`'s seat between its pledge and the interlude that refutes that."""
    view = excised(swarm, AUTHOR)
    state = view.state.draft()
    layout = state.membership.layout
    state.membership.layout = replace(layout, seats=tuple(peer for peer in layout.seats if peer != AUTHOR))
    state.training.terms = replace(view.terms, speeds=view.terms.speeds[1:])
    return View(view.run, view.domain, view.verifier, state)


def test_a_report_counts_although_an_interlude_has_taken_out_one_of_its_authors(swarm):
    voter = Voter(swarm)
    first, second = (read(word(swarm, 1, author, LIE)) for author in (AUTHOR, 0))
    report = sign(swarm, 1, replace(first, results=first.results + second.results))
    voter.reports._stage.view = caught_without_a_place(swarm)
    assert voter.reports.add(report) and voter.reports.backers(0, LIE) == {1: (report, 1)}


def test_a_leader_plans_on_after_an_interlude_has_refuted_an_author_without_a_place(swarm):
    view = caught_without_a_place(swarm)
    assert Planner(SimpleNamespace(view=view, grid=view.grid))._tiles(0) == ()


def test_a_false_check_alone_is_no_ground_for_a_veto(swarm):
    voter = Voter(swarm)
    checker = voter.hear(AUTHOR, voter.reports.pledge(AUTHOR), 8)
    assert voter.upholds_veto(word(swarm, AUTHOR, AUTHOR, LIE))
    assert not voter.upholds_veto(word(swarm, checker, AUTHOR, LIE))


@pytest.mark.parametrize("heard", [b"", LIE], ids=["given up", "another root"])
def test_the_checks_and_not_the_leader_decide_whether_an_author_is_tried(swarm, heard):
    voter, pledge = Voter(swarm), swarm.views[3].pledged[AUTHOR]
    voter.hear(AUTHOR, heard, 8)
    assert voter.upholds_veto(pledge, LIE) == bool(heard) != voter.upholds_veto(pledge, gradients.NO_ROOT)


def test_a_pledge_on_probation_needs_the_full_lead_and_its_failure_lengthens_no_line(swarm):
    old, state = swarm.views[2], swarm.views[2].state.draft()
    state.membership.probation[AUTHOR] = 1
    view = View(old.run, old.domain, old.verifier, state)
    views = [*swarm.views[:3], ledger.extend(view, ledger.sealed(view, swarm.blocks[2]))]
    voter = Voter(swarm := SimpleNamespace(views=views, blocks=swarm.blocks, hosts=swarm.hosts))
    for author in AUTHOR, 0:
        voter.hear(author, root := voter.reports.pledge(author), 3)
        assert voter.reports.confirms(author, root) == (author != AUTHOR)
        assert views[3].state.training.pledges.failing({author}).account.failed == (author != AUTHOR)
        voter.hear(author, root, 3, 7)
        assert voter.reports.confirms(author, root)
