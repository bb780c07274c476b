"""What the failure detector makes of a peer's record."""

from swarmgrad.protocol.detector import FailureDetector


def test_answering_every_other_request_does_not_pay():
    detector = FailureDetector()
    for _ in range(3):
        detector.timed_out(1, "fetch")
        detector.answered(1, "fetch", late=False)
    assert detector.silence(1, "fetch") > detector.silence(2, "fetch") == 0
