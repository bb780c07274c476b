"""What a successor's first state keeps of its source, and when it may take its first step."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.node.succession.changes import changed_records, changed_roll
from swarmgrad.protocol.quorums import fewest_voters
from swarmgrad.protocol.rules import inheritance, ledger, order, roll, standing
from swarmgrad.protocol.rules.state import Notice
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.amendments import Change, Data, Edition, with_edition
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import Dataset, Origin, Place, Remainder, Workload, decode_run

from .attacks import Lie
from .bench import Bench
from .swarm import Swarm
from .test_batches import Troubled
from .test_seats import news, tick


def bequest(bench):
    return inheritance.bequest(bench.view.run, bench.domain.run_id, bench.state)


def successor(source, **changes):
    """A swarm of the same members, in the run that peer 0 founds. The changes are to its origin."""
    origin, heir = replace(inheritance.with_second_chance(bequest(source)), **changes), Swarm(1)
    data = replace(source.view.run, founders=tuple(source.state.roll.members), origin=origin).encode()
    heir.identities, heir.view = (
        [*source.identities],
        ledger.genesis(decode_run(data), digest(data), heir.verifier),
    )
    heir.speeds, heir.hostile = dict.fromkeys(range(100), 1000), set(origin.banned)
    heir.counted = Counter(set(range(origin.place.next)).difference(origin.place.returned))
    return heir


def told(source, heir):
    run, own = heir.view.run, bequest(source)
    return [*changed_roll(run, source.state.roll.members, own), *changed_records(run.origin, own)]


def ten_of_nineteen():
    """Ten members have trained, and nine more are invited. So two may be hostile."""
    bench = Bench(10, planned_peers=19).begin()
    bench.calm_step()
    assert bench.view.hostile == 2
    return bench


def test_every_batch_counts_once_across_successors_that_begin_in_the_middle_of_a_try():
    swarm = Swarm(7, workload=Workload(6, 4, total_batches=100))
    while not swarm.run(steps=3, seconds=600).training.ending:
        assert swarm.current.works
        swarm = successor(source := swarm)
        assert (swarm.counted, swarm.state.workers.credit) == (source.counted, source.state.workers.credit)
    assert swarm.counted == Counter(range(100))
    assert swarm.training.counted == swarm.training.queue.counted == 100 and swarm.training.step == 17


def test_a_conviction_is_remembered_and_its_notice_ends_with_the_run():
    source = Bench(7).begin()
    source.state.workers.notices[6] = Notice(1, 1 << 40, 2)
    heir = successor(source)
    assert heir.state.workers.notices[6].convictions == 2 and not standing.is_on_notice(heir.state, 6, 1)
    assert not told(source, heir)
    assert told(source, successor(source, convictions={})) == [
        "its record of convictions differs from this peer's for peer 6"
    ]


def test_bans_and_names_are_kept_and_a_follower_is_told_of_any_further_ban():
    source = Bench(8).begin()
    source.commit(source.announcement(2, name="Ada", team="Owls"))
    source.state.roll.banned[7] = 1
    heir = successor(source)
    assert heir.state.roll.profiles[2].name == "Ada" and heir.view.voters == set(range(7))
    with pytest.raises(Invalid, match="no member"):
        heir.commit(heir.announcement(7))
    assert "it bans peer 3, whom this peer has not seen banned" in told(
        source, successor(source, banned=(3, 7))
    )


@pytest.mark.parametrize("successors", [1, 3])
def test_it_allows_for_as_many_hostile_as_its_source_and_begins_at_once(successors):
    heir = ten_of_nineteen()
    for _ in range(successors):
        heir = successor(source := heir)
        assert heir.view.hostile == 2 and not told(source, heir)
    assert heir.run(steps=2, seconds=200).training.step == source.training.step + 2 and heir.view.hostile == 2


@pytest.mark.parametrize("forgotten", ["counted", "invited"])
def test_a_follower_is_told_if_a_successor_forgets_the_invited(forgotten):
    source = ten_of_nineteen()
    lines = told(source, successor(source, **{forgotten: 0}))
    assert "it allows for 1 hostile members, and this peer's ledger for 2" in lines


def test_the_old_invitations_admit_nobody_and_new_ones_take_their_places():
    heir = successor(source := ten_of_nineteen())
    heir.commit(news(heir, 9))
    assert roll.planned_size(heir.view.rules, heir.state) == 19
    member = source.application(1)[1]
    with pytest.raises(Invalid, match="not valid"):
        heir.commit(member)
    heir.admit(range(1, 10))
    tick(heir, range(19), 3)
    assert len(heir.view.voters) == roll.planned_size(heir.view.rules, heir.state) == 19


def test_the_cap_on_invitations_counts_those_of_earlier_runs():
    source = Bench(1, max_invitations=2)
    source.commit()
    source.admit([1])
    heir = successor(successor(source))
    heir.commit()
    heir.admit([2])
    with pytest.raises(Invalid, match="admitted all"):
        heir.admit([3])


def test_spare_invitations_that_the_source_trained_without_do_not_hold_it_up():
    source = Bench(2).begin()
    source.calm_step()
    source.commit(news(source, 20))
    assert successor(source).run(steps=1, seconds=20).training.step == 2


def test_a_liar_that_was_waiting_gains_no_vote_by_following_first():
    source = Bench(1)
    source.commit(news(source, 6))
    source.admit(range(1, 6))
    heir = successor(successor(source))
    heir.commit(heir.announcement(1))
    tick(heir, [0, 1], 10)
    assert heir.view.voters == {0} and roll.planned_size(heir.view.rules, heir.state) == 7
    assert "it gives a vote to peer 1, whom" in " ".join(
        told(source, successor(source, newcomers=(2, 3, 4, 5)))
    )


def test_a_newcomer_that_never_shows_up_gets_no_seat():
    heir = successor(Bench(5), newcomers=(3, 4), counted=3)
    tick(heir, range(3), 3)
    assert heir.view.voters == heir.view.next_voters == {0, 1, 2}


@pytest.mark.parametrize("sleepers", [(1, 2, 3), (7, 8, 9)])
def test_the_spare_seats_go_to_those_who_left_last_and_none_to_one_who_has_gone(sleepers):
    source = Bench(11)
    late = [peer for peer in range(1, 10) if peer not in sleepers][:3]
    tick(source, set(range(11)).difference(sleepers), 8)
    source.commit(*(source.announcement(peer, attendance="away") for peer in late))
    source.commit(source.announcement(10, attendance="gone"))
    assert successor(source).view.voters == set(range(10)).difference(sleepers)


@pytest.mark.parametrize(("first", "last"), [(1, 2), (2, 1)])
def test_of_two_who_left_within_one_tick_the_later_gets_the_spare_seat(first, last):
    source = Bench(3).begin()
    for member in first, last:
        source.commit(source.announcement(member, attendance="away"))
        for _ in range(3):
            source.commit()
    source.state.training.stepped_at = source.state.height  # A last step got in behind its notice.
    assert successor(source).view.voters == {0, last}


def test_members_who_stopped_one_by_one_after_the_last_step_all_get_their_seats():
    source = Bench(5).begin()
    source.commit(source.announcement(4, attendance="away"))
    source.commit()
    source.calm_step()
    for member in 3, 2, 1:
        source.commit(source.announcement(member, attendance="away"))
        source.commit()
    assert len(source.view.voters) == 2 and successor(source).view.voters == {0, 1, 2, 3}


def test_members_who_are_too_few_for_the_bound_take_no_step_until_the_invitations_are_withdrawn():
    source = Bench(7).begin()
    source.calm_step()
    source.commit(news(source, 2))
    heir = successor(source, former=(5, 6))
    assert "it does not wait for peers 5, 6, who may come back" in told(source, heir)
    heir.asleep = {5, 6}
    # One of the five may be the liar among seven, so only the organizer decides.
    assert heir.run(steps=1, seconds=300).view.voters == {0} and heir.training.step == 1 and not heir.current
    heir.commit(news(heir, 0, void_below=1))
    assert heir.run(steps=1, seconds=100).view.voters == set(range(5)) and heir.training.step == 2


@pytest.mark.parametrize("seed", range(60))
def test_no_origin_gives_a_step_to_fewer_voters_than_its_bound_needs(seed):
    draw = random.Random(seed)
    size = draw.randint(2, 22)

    def some(share):
        return tuple(peer for peer in range(1, size) if draw.random() < share)

    counts = {"counted": draw.randint(0, 2 * size), "invited": draw.choice([0, 1, 3, size]), "step": 5}
    heir = successor(
        Bench(size), banned=some(0.1), former=some(0.2), newcomers=some(0.1), absent=some(0.3), **counts
    )
    origin, rules = heir.view.run.origin, heir.view.rules
    heir.asleep = {*origin.former}
    on_roll = size - len({*origin.banned, *origin.former})
    hostile = min(origin.counted, on_roll + origin.invited) * 15 // 100
    for _ in range(40):
        assert heir.view.voters.isdisjoint([*origin.banned, *origin.former])
        assert roll.hostile(rules, heir.state.roll.census) >= hostile
        is_safe = len(heir.view.voters) >= fewest_voters(hostile) and heir.view.hostile >= hostile
        assert is_safe or (heir.view.voters == {0} and not heir.current)
        heir.second()
    assert (heir.training.step > 5) == is_safe


def test_a_founder_cannot_write_a_record_that_the_rules_would_fail_on():
    strangers, place = (2, 9, 9), Place(next=3, returned=(1, 1, 7))
    records = {"credit": {9: 1}, "convictions": {9: 1}, "names": {9: ("a", "b")}, "counted": 1 << 40}
    heir = successor(Bench(2), banned=strangers, former=strangers, absent=strangers, place=place, **records)
    assert not heir.state.workers.credit and not heir.state.workers.notices and not heir.state.roll.banned
    assert sorted(heir.run(steps=1, seconds=60).counted) == [0, 1, 2, 3]


def test_a_follower_is_told_of_another_place_in_the_data_and_one_that_is_behind_only_if_it_goes_back():
    source = Swarm(2).run(steps=3, seconds=100)
    own = bequest(source)
    back, onward = (replace(own, place=Place(next=position)) for position in (1, 50))
    assert all("another place in the data" in next(changed_records(each, own)) for each in (back, onward))
    assert list(changed_records(replace(back, step=9), own))
    assert not list(changed_records(replace(onward, step=9), own))


def test_the_rest_of_an_old_epoch_comes_first_and_new_data_ends_it():
    dataset, listed = Dataset(bytes(22), 37, 1, 3), [2, 9, 9]
    rest = Remainder(74, bitmap.pack([2, 4]), b"".join(number.to_bytes(4) for number in listed))
    run = Bench(1).view.run
    plain = replace(run, task=replace(run.task, dataset=dataset))
    run = replace(plain, origin=Origin(bytes(32), 5, place=Place(next=58, remainder=rest)))
    assert order.size_of(rest, dataset) == 16
    assert sorted(order.batch_at(run, at) for at in range(58, 74)) == [
        *listed,
        *range(16, 24),
        *range(32, 37),
    ]
    assert sorted(order.batch_at(run, at) for at in range(74, 111)) == list(range(37))
    for number, each in enumerate([replace(dataset, batches=38), dataset], 1):
        run = with_edition(
            run, Edition(number, 5 + number, encode(Change(data=Data(0, (), each, 0, 0, 0, 1.0))))
        )
    assert sorted(order.batch_at(run, at) for at in range(37, 74)) == list(range(37))


@pytest.mark.parametrize("steps", [12, 100])
def test_a_successor_learns_the_batches_that_its_source_left_out(steps):
    source = Troubled(4, workload=Workload(4, 4, total_batches=400))
    source.failing = [1, 6]
    source.run(steps=steps + 20, seconds=5000)
    assert source.training.queue.left_out == 2
    heir = successor(source).run(steps=200, seconds=5000)
    assert (heir.training.queue.counted, heir.training.queue.left_out) == (400, 0)


@pytest.mark.parametrize("seed", range(12))
def test_no_inherited_record_makes_a_rule_fail_under_attack(seed):
    draw = random.Random(seed)
    convictions = {member: draw.choice([1, 2, 3, 4, 1000]) for member in range(8)}
    place = Place(draw.randrange(50), tuple(draw.sample(range(60), 5)))
    amends = {member: draw.choice([0, 255, 256, 1 << 40]) for member in draw.sample(range(12), 6)}
    former = tuple(range(7, 7 + seed % 2))
    heir = successor(Bench(8), convictions=convictions, amends=amends, place=place, former=former)
    heir._offer = heir.speeds.get  # Every owner lets its machine take its last chance.
    heir.hostile, heir.attack = {liar := draw.randrange(1, 7)}, Lie()
    assert heir.run(steps=6, seconds=600).training.step == 6
    if convictions[liar] == 1:
        assert heir.state.workers.notices[liar].convictions == 2
    assert (liar in heir.state.roll.banned) == (convictions[liar] > 1)


def test_a_first_state_on_which_the_rules_would_fail_is_refused():
    with pytest.raises(Invalid, match="each block has a voter"):
        successor(Bench(3), banned=(0, 1, 2))


def test_a_founder_may_deal_left_out_batches_again_or_not_but_may_leave_out_no_others():
    """Release 0.5.0 does not deal them again, and its successors must not look forged."""
    source = Troubled(4, workload=Workload(4, 4, total_batches=400))
    source.failing = [1, 6]
    own = bequest(source.run(steps=32, seconds=5000))
    named = tuple(source.training.queue.first_left_out)
    dealt = set(own.place.returned).difference(named)
    as_released = replace(own.place, returned=tuple(sorted(dealt)), left_out=2, first_left_out=named)
    assert not told(source, successor(source)) and not told(source, successor(source, place=as_released))
    further = replace(as_released, returned=as_released.returned[1:], left_out=3)
    assert told(source, successor(source, place=replace(further, first_left_out=(*named, min(dealt)))))
