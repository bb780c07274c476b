"""Who trains in a run of rounds, and how the checks are spread."""

from collections import Counter
from itertools import islice

import pytest
from swarmgrad.protocol.rules.parts import lines
from swarmgrad.protocol.rules.parts.grid import Grid, draw_layout

from swarmgrad.protocol.quorums import most_hostile


def lineup(peers, draw=b"", *, unable=(), benched=(), probationers=()):
    grid = Grid(draw_layout(range(peers), range(peers), probationers, b"", 0), frozenset(), frozenset())
    checkers = grid.voters.difference(unable)
    count = lines.trainer_count(len(checkers), most_hostile(peers), 32, lines.step_odds(100))
    needed = lines.standards(len(checkers), most_hostile(peers), count, lines.step_odds(100))
    drawn = lines.Lines(lines.draw_ring(grid.place, draw), checkers, *needed)
    return drawn, lines.choose_trainers(drawn, grid.place.keys() - {*unable, *benched}, (), count)


@pytest.mark.parametrize(("peers", "count"), [(1, 1), (4, 4), (8, 4), (16, 5), (20, 5), (48, 6), (1800, 32)])
def test_the_checks_that_a_calm_step_needs_are_spread_evenly(peers, count):
    drawn, trainers = lineup(peers)
    work = Counter(trainers)
    for trainer in trainers:
        line = list(drawn.line(trainer))
        assert sorted(line) == [peer for peer in range(peers) if peer != trainer]
        work.update(line[: drawn.confirming.lead])
    assert len(trainers) == count and max(work.values()) == lines.turns(peers, count, 100)


def test_a_step_takes_one_turn_from_six_members_on():
    for peers in range(2, 300):
        count = lines.trainer_count(peers, most_hostile(peers), 32, lines.step_odds(100))
        assert count >= min(peers, 3) and lines.turns(peers, count, 100) == 1 + (peers < 6)


def test_each_member_trains_about_equally_often_and_a_newcomer_at_once():
    turns = Counter(peer for step in range(915) for peer in lineup(128, b"%d" % step)[1])
    assert len(turns) == 128 and min(turns.values()) > 65 and max(turns.values()) < 135
    assert 128 in lineup(128, probationers=[128])[1]


def test_nobody_can_move_a_line_by_dropping_out():
    (whole, *_), (thinned, trainers) = lineup(100), lineup(100, unable={3, 4, 5}, benched={6})
    assert len(trainers) == 10 and trainers.isdisjoint({3, 4, 5, 6})
    for trainer in trainers:
        assert list(thinned.line(trainer)) == [p for p in whole.line(trainer) if p not in (3, 4, 5)]


def test_each_missing_checker_is_made_up_for_by_one_more():
    drawn, *_ = lineup(1800)
    lead, line = drawn.confirming.lead, list(islice(drawn.line(0), 40))
    assert drawn.confirms(0, {0, *line[:lead]}) and not drawn.confirms(0, {0, *line[1 : lead + 1]})
    assert drawn.confirms(0, {0, *line[3 : lead + 6]}) and not drawn.confirms(0, {0, *line[3 : lead + 5]})
