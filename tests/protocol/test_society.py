"""Whatever people do in whatever order, the ledger's bound on the hostile is never under the truth."""

import random
from collections import Counter
from contextlib import suppress

import pytest

from . import society
from .society import HOUR, ORGANIZER, Impossible, Society


def one(draw, choices):
    if not (choices := list(choices)):
        raise Impossible
    return draw.choice(choices)


def honest_awake(people):
    return sorted(people.awake - people.hostile - people.leaving)


def invite(people, draw):
    people.invite(draw.choice([1, 3, 6]))


def invite_a_liar_too(people, draw):
    people.invite(max(draw.choice([1, 3]), 7 * (1 + len(people.hostile)) - people.size), hostile=1)


def withdraw(people, draw):
    people.withdraw(one(draw, people.tickets))


def start_over(people, draw):
    people.withdraw_all()
    people.wait(1)
    if draw.random() < 0.7:
        invite_a_liar_too(people, draw)


def sign_up(people, draw):
    if not people.key:
        people.delegate(draw.choice([2, 7]))
    people.sign_up(hostile=draw.random() < 0.3)


def revoke(people, draw):
    one(draw, filter(None, [people.key]))
    people.revoke()


def friend_joins(people, draw):
    people.join(one(draw, [ticket for ticket in people.tickets if not ticket.hostile] or people.invite(1)))


def liar_joins(people, draw):
    people.join(one(draw, [ticket for ticket in people.tickets if ticket.hostile] or people.invite(1, 1)))


def somebody_resigns(people, draw):
    people.resign(one(draw, sorted(people.awake - people.leaving - {ORGANIZER})))


def somebody_returns(people, draw):
    people.come_back([one(draw, sorted(set(range(len(people.identities))) - people.belong))])


def liar_goes_and_returns(people, draw):
    people.resign(liar := one(draw, sorted(people.hostile & people.belong)))
    people.wait(draw.randrange(3))
    people.come_back([liar])


def some_sleep(people, draw):
    awake = honest_awake(people)
    people.sleep(draw.sample(awake, one(draw, range(1, len(awake) + 1))))


def night_falls(people, draw):
    people.sleep(honest_awake(people)[draw.randrange(2) :])


def some_crash(people, draw):
    people.crash(honest_awake(people)[-draw.choice([1, 3]) :])


def some_wake(people, draw):
    asleep = sorted(people.belong - people.awake)
    people.wake(draw.choice([asleep, [one(draw, asleep)]]))


def time_passes(people, draw):
    people.wait(draw.choice([4, 8, 8, 25]), HOUR)


def toggle_pause(people, draw):
    people.toggle_pause()


def found_successor(people, draw):
    people.found_successor(people.view.run.revision)


MOVES = (
    *(invite, invite_a_liar_too, withdraw, start_over, sign_up, revoke, friend_joins, liar_joins),
    *(somebody_resigns, somebody_returns, liar_goes_and_returns, some_sleep, night_falls, some_crash),
    *(some_wake, time_passes, toggle_pause, found_successor),
)


def after(people, move, draw):
    """The society after a move and a few blocks, or None if that would break the threat model."""
    with suppress(Impossible):
        move(twin := people.fork(), draw)
        twin.wait(draw.choice([0, 1, 4, 4]))
        return twin
    return None


def stage_a_coup(people):
    """The hostile use their invitations, and wait for the honest to sleep."""
    people.wait(4)
    for ticket in [ticket for ticket in people.tickets if ticket.hostile]:
        people.join(ticket)
    people.wait(4)
    people.sleep(honest_awake(people))


def faults_of(people, history, found):
    for ending in Society.recover, stage_a_coup:
        with suppress(Impossible):
            ending(twin := people.fork())
        for fault in twin.faults:
            found.setdefault(fault, [*history])


def situation(people):
    known = people.state.membership
    groups = people.voters, people.belong, known.waiting, known.uncounted
    unnoticed = people.belong - people.awake - known.away
    return (
        *(bool(group & people.hostile) for group in groups),
        *map(bool, (people.invited, people.dead, known.waiting, people.state.amendments.paused_at)),
        *(min(max(len(people.belong), 4), 8), len(people.voters) // 4, len(unnoticed) > 2),
    )


def wander(founders, moves, revision, *, prudent=True):
    """Each fault, with the first history that has it. It goes on from rare situations as from common ones."""
    found, draw, first = {}, random.Random(founders), Society(founders, revision, prudent=prudent)
    reached, tries = {situation(first): (first, [founders])}, Counter()
    for _ in range(moves):
        start = min(draw.choices(list(reached), k=3), key=tries.__getitem__)
        tries[start] += 1
        people, history = reached[start]
        for move in draw.choices(MOVES, k=3):
            if later := after(people, move, draw):
                people, history = later, [*history, move.__name__]
                if people.view.is_quorum(people.awake) and not people.lost_count:
                    reached.setdefault(situation(people), (people, history))
        faults_of(people, history, found)
    return found


def try_all_orders(people, depth, history, found):
    faults_of(people, history, found)
    for move in MOVES if depth else ():
        longer = [*history, move.__name__]
        if later := after(people, move, random.Random(str(longer))):
            try_all_orders(later, depth - 1, longer, found)
    return found


@pytest.mark.parametrize("founders", range(1, 10))
def test_no_short_order_of_comings_and_goings_breaks_the_roll(founders):
    assert try_all_orders(Society(founders, 2), 3, [founders], {}) == {}


@pytest.mark.parametrize("founders", range(1, 10))
def test_no_long_history_of_comings_and_goings_breaks_the_roll(founders):
    assert wander(founders, 400, 2) == {}


def test_the_same_histories_show_each_fault_of_the_first_revision():
    found = {fault for founders in range(1, 10) for fault in wander(founders, 400, 1, prudent=False)}
    forks = {society.RETURN, society.DEPARTURE, society.WITHDRAWAL, society.AGE}
    assert found >= {*forks, society.DEAD_SEATED, society.FALSE_VOTE, society.EXPIRED_IN_PAUSE}
