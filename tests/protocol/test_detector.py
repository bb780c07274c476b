"""What the failure detector makes of a peer's record."""

from math import inf

from swarmgrad.protocol.detector import MEMORY_HEIGHTS, Duty, FailureDetector

INPUT = Duty(1, "input")


def recorded(*lateness):
    detector = FailureDetector()
    for height, seconds in enumerate(lateness, 1):
        detector.record(INPUT, height, seconds, failed=seconds == inf)
    return detector


def test_one_bad_time_is_not_a_habit_and_two_are():
    assert recorded(0.1).usual(INPUT) is None
    assert recorded(0.1, 0.2, 9, 0.1).usual(INPUT) == 0.2
    assert recorded(0.1, 8, 9, 0.1).usual(INPUT) == 8


def test_a_peer_that_stops_coming_is_written_off_until_it_comes():
    assert recorded(0.1, 0.1, inf, inf).usual(INPUT) == inf
    assert recorded(0.1, 0.1, inf, inf, 0.1).usual(INPUT) == 0.1


def test_being_in_time_every_other_step_clears_no_failure():
    detector = recorded(inf, 0, inf, 0, inf, 0)
    assert detector.failures(1) == 3
    detector.forget(5 + MEMORY_HEIGHTS)
    assert detector.failures(1) == 0


def test_what_comes_in_time_after_the_close_was_no_failure():
    detector = recorded(inf)
    detector.record(INPUT, 1, 0.2, failed=False)
    assert detector.failures(1) == 0


def test_a_failure_that_others_may_have_caused_is_counted_and_makes_no_suspect():
    detector, delivery = FailureDetector(), Duty(1, "delivery", telling=False)
    for height in 1, 2, 3:
        detector.blame(delivery, height)
    assert detector.count(delivery, since=2) == 2 and detector.failures(1) == 0


def test_answering_every_other_request_does_not_pay():
    detector = FailureDetector()
    for _ in range(3):
        detector.timed_out(1, "fetch")
        detector.answered(1, "fetch", late=False)
    assert detector.silence(1, "fetch") > detector.silence(2, "fetch") == 0
