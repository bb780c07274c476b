"""Which stand-ins a leader asks."""

from collections import Counter
from itertools import chain
from math import inf

from swarmgrad.protocol.rules.parts.lines import Standard
from swarmgrad.protocol.step.sharing import Need, share_out

LINE, NEEDED = range(40), Standard(3, 20)


def need(author, **changes):
    """The first of its line is silent, and the next two have signed."""
    return Need(author, LINE, NEEDED, {1, 2}, {0}, set(LINE[3:]), set(LINE[3:9]), False)._replace(**changes)


def test_busy_members_are_passed_over_while_others_are_idle():
    shares = share_out([need(100), need(101)], inf)
    assert shares == {100: {0, 3, 4}, 101: {0, 5, 6, 7, 8}}
    assert all(NEEDED.is_met(LINE, peers - {0} | {1, 2}) for peers in shares.values())


def test_what_does_not_fit_under_the_limit_waits_for_the_next_call():
    load = Counter(chain(*share_out([need(author) for author in range(100, 130)], 3).values()))
    assert load == {0: 30, 3: 3, 4: 3}


def test_a_contested_gradient_is_settled_although_one_more_stand_in_fails():
    [peers] = share_out([need(100, contested=True)], inf).values()
    assert NEEDED.is_met(LINE, peers - {0, 3} | {1, 2})


def test_the_unreliable_are_asked_if_no_others_will_do():
    assert share_out([need(100, reliable={3})], inf) == {100: {0, *LINE[3:9]}}
