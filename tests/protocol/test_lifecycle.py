"""What holds on every path through the tables."""

from swarmgrad.cli.endings import explain
from swarmgrad.protocol.effects import Stop
from swarmgrad.protocol.leaving import PATIENCE
from swarmgrad.protocol.lifecycle import COURSES, REJECTIONS, STANDINGS, Course, Standing, Turn


def reachable(table, start, without=()):
    found = {start}
    while more := {to for at in found for turn, to in table[at].items() if turn not in without} - found:
        found |= more
    return found


def test_every_state_is_reached_and_every_turn_is_in_one_table():
    assert reachable(STANDINGS, Standing.ASKING) == set(Standing)
    assert reachable(COURSES, Course.STAYING) == set(Course)
    one, other = ({turn for row in table.values() for turn in row} for table in (STANDINGS, COURSES))
    assert one | other == set(Turn) and not one & other


def test_only_an_entry_or_its_owner_frees_a_lost_disk():
    assert reachable(STANDINGS, Standing.LOST, [Turn.ENTERED, Turn.VOUCHED]) == {Standing.LOST}


def test_no_start_votes_unasked():
    assert Standing.VOTING not in reachable(STANDINGS, Standing.ASKING, [Turn.ANSWERED, Turn.VOUCHED])


def test_a_volunteer_can_always_stop():
    assert all(row[Turn.QUIT] is Course.STOPPED for row in COURSES.values() if row)
    assert Course.STOPPED in reachable(COURSES, Course.LEAVING, set(Turn) - {Turn.OVERDUE})


def test_each_failure_has_words_of_its_own():
    stops = [Stop(Turn.GAVE_UP, 1, wait) for wait in PATIENCE] + [Stop(turn, 1) for turn in REJECTIONS]
    assert len(set(map(explain, stops)) - {""}) == len(stops)


def test_a_member_without_a_pass_is_sent_for_a_later_line():
    advice = explain(Stop(Turn.REFUSED, 0, reason="this run admits peers by invitation only"))
    assert "caught up" in advice and "invite --renew" in advice
