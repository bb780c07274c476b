"""Who is admitted, who is counted, and who votes."""

import pytest

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import admission, roll
from swarmgrad.protocol.types.entries import InvitationNews, Invitations
from swarmgrad.protocol.types.joining import Delegation
from swarmgrad.protocol.types.run import Workload

from .bench import Bench


def news(bench, *fields, signer=0, **more):
    said = InvitationNews(*fields, **more)
    return Invitations(said, bench.identities[signer].sign(bench.domain.invitation_news(said)))


def tick(bench, awake, count=1, seconds=10):
    for _ in range(count):
        bench.commit(bench.presence(awake), seconds=seconds, voters=awake, strict=False)


def founder_with_invitations(count):
    bench = Bench(1)
    bench.commit(news(bench, count), bench.announcement(0, batch_ms=1000))
    return bench


def test_a_block_fixes_the_voters_of_the_block_after_next_and_the_try_goes_on():
    bench = Bench(20).begin()
    number = bench.current.number
    bench.commit(bench.announcement(3, attendance="away"), *bench.certify_all())
    bench.commit()  # It shows who has voted since that notice.
    assert 3 in bench.view.voters and 3 not in bench.view.next_voters
    step = bench.step()
    bench.commit()
    assert 3 not in bench.view.voters and bench.current.number == number
    bench.commit(step)
    assert bench.training.step == 1


def test_silent_members_lose_their_seats_down_to_the_floor_and_get_them_back():
    bench = Bench(100)
    tick(bench, range(70), 10)
    assert bench.view.voters == set(range(70))
    tick(bench, range(48), 10)
    assert len(bench.view.voters) == 55 and bench.view.voters >= set(range(48))
    assert bench.state.seats.hostile == 15
    tick(bench, range(100), 3)
    assert len(bench.view.voters) == 100


def test_a_run_of_several_never_has_one_voter():
    bench = Bench(4)
    for member in 3, 2, 1:
        bench.commit(bench.announcement(member, attendance="away"))
        bench.commit()
    assert bench.view.voters == bench.view.next_voters == {0, 1}
    for member in 3, 2, 1:
        bench.commit(bench.announcement(member, attendance="gone"))
    assert bench.view.next_voters == {0}


def test_leavers_do_not_hand_their_seats_to_members_that_have_just_died():
    bench = Bench(6, hostile_percent=0)
    tick(bench, range(6), 2)
    tick(bench, range(5), 3)
    bench.commit(*(bench.announcement(m, attendance="away") for m in range(1, 5)), voters=range(5))
    assert bench.view.next_voters == set(range(5))


def test_early_newcomers_neither_vote_nor_train_while_they_may_all_be_hostile():
    bench = founder_with_invitations(39)
    assert bench.view.crews == ()
    bench.admit(range(1, 21))
    bench.commit(*(bench.announcement(m, batch_ms=1) for m in range(1, 21)))
    assert bench.view.crews == ()
    tick(bench, range(21), 7)
    assert bench.view.next_voters == {0} and bench.view.crews == ((0,),)
    bench.admit([21])
    assert len(bench.view.next_voters) == 22 and bench.state.next_seats.hostile == 6
    bench.calm_step()
    assert min(map(len, bench.view.crews)) >= 7


def test_a_founder_that_trained_alone_does_not_draw_the_first_seed():
    bench = Bench(1, least_signers=1, workload=Workload(100, 200)).begin()
    bench.calm_step()
    bench.admit(range(1, 100))
    bench.commit(*(bench.announcement(m, batch_ms=1000) for m in range(1, 100)))
    bench.calm_step()
    assert bench.state.rings.call and min(map(len, bench.view.crews)) == 16


@pytest.mark.parametrize("members", [2, 6])
@pytest.mark.parametrize("attendance", ["here", "away"])
def test_nobody_trains_unchecked_while_the_others_start_or_catch_up(members, attendance):
    bench = Bench(members).begin()
    bench.commit(*(bench.announcement(m, batch_ms=0, attendance=attendance) for m in range(1, members)))
    bench.calm_step()
    assert bench.view.crews == ()
    bench.commit(bench.announcement(1, batch_ms=1000))
    assert [set(crew) for crew in bench.view.crews] == [{0, 1}]


def test_planned_members_count_from_the_first_block():
    bench = Bench(8, planned_peers=40).begin()
    tick(bench, range(8), 10)
    assert bench.view.crews == () and roll.hostile(bench.view.rules, bench.state.roll.census) == 6


def test_withdrawn_invitations_lower_the_floor_and_admit_nobody():
    bench = founder_with_invitations(39)
    bench.admit(range(1, 8))
    with pytest.raises(Invalid, match="forged"):
        bench.commit(news(bench, 39, void_below=40, signer=1))
    bench.commit(news(bench, 39, void_below=40))
    assert len(bench.view.next_voters) == 8
    with pytest.raises(Invalid, match="withdrawn"):
        bench.commit(bench.application(20)[1])


def test_an_invitation_admits_once_and_only_if_the_organizer_signed_it():
    bench = founder_with_invitations(2)
    _, application = bench.application(1)
    bench.admit([1])
    with pytest.raises(Invalid, match="member already"):
        bench.commit(application)
    with pytest.raises(Invalid, match="not valid"):
        bench.commit(bench.application(2, signer=bench.identities[1])[1])


def test_a_sign_up_key_admits_so_many_in_a_day_and_its_unused_day_counts():
    bench, key = Bench(1).begin(), Bench(1).identity("sign-up")
    terms = Delegation(key.key, 30, 100, 0, bytes(64))
    terms = Delegation(key.key, 30, 100, 0, bench.identities[0].sign(bench.domain.delegation(terms)))
    bench.admit(range(1, 5), delegation=terms, signer=key)
    assert roll.planned_size(bench.view.rules, bench.state) == 31 and bench.view.next_voters == {0}
    bench.admit(range(5, 31), delegation=terms, signer=key)
    with pytest.raises(Invalid, match=admission.DAY_IS_FULL):
        bench.commit(bench.application(31, terms, key)[1])
    tick(bench, range(31), 24, seconds=3600)
    bench.admit([31], delegation=terms, signer=key)


def test_long_silence_takes_a_member_off_the_roll_until_it_returns():
    bench = Bench(20, expiry_days=1).begin()
    bench.calm_step()
    bench.commit(news(bench, 3))
    tick(bench, range(19), 26, seconds=3600)
    assert bench.state.roll.former == {19} and bench.state.seats.hostile == 2
    with pytest.raises(Invalid, match="expired"):
        bench.commit(bench.application(2)[1])
    bench.commit(bench.announcement(19))
    assert 19 in bench.view.next_voters and bench.state.next_seats.hostile == 3


def test_an_old_presence_does_not_keep_a_sleeper_seated():
    bench = Bench(20)
    tick(bench, range(19), 2)
    old = bench.presence([19])
    tick(bench, range(19), 5)
    bench.commit(old, voters=range(19))
    tick(bench, range(19), 3)
    assert 19 not in bench.view.voters
    with pytest.raises(Invalid, match="no recent tick"):
        bench.commit(old)


def test_leaders_take_turns_and_the_absent_come_last():
    bench, makers = Bench(7), []
    bench.commit(bench.announcement(2, attendance="away"))
    for _ in range(12):
        makers.append(bench.view.leader(0))
        assert bench.view.leader(6) == 2
        bench.commit()
    assert sorted(makers[:6]) == [0, 1, 3, 4, 5, 6] and makers[6:] == makers[:6]
