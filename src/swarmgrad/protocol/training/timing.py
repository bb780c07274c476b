"""How long this peer waits for things, by what they have lately taken. No result depends on these times."""

from collections import deque
from collections.abc import Callable
from math import ceil, inf
from statistics import median_low

from swarmgrad.protocol.pace import Pace
from swarmgrad.protocol.rules.state import Try
from swarmgrad.protocol.training.uplink import Uplink
from swarmgrad.protocol.types.run import PeerId

JITTER_SECONDS = 0.5
GUESSED_ROUND_TRIP_SECONDS = 0.2
EXCHANGE_WAITS = 8
TELLING_TRIES, RELAYED_TRIES = 3, 2
RELAYED_BYTES = 1_000_000
"""Relays carry a smaller vector without holding anybody up."""
LINE_OVERRUNS = 3
"""A thin downlink brings a step about so many times as late as its usual part."""
NOTICED_SECONDS = 0.05
"""No job is stated to take less."""
STATED_MARGIN = 1.25
"""A member states so many times its usual time for a batch, so that it seldom has to state another."""


class Timing:
    def __init__(self, vector_bytes: int, untimed_seconds: Callable[[], float]) -> None:
        """`untimed_seconds` is as in `Core`. It shows slow lines before their first blob has arrived."""
        self._untimed_seconds = untimed_seconds
        self.hostile = 0
        """The most of my neighbours that I take to be hostile."""
        self.pace = Pace(lambda: self.hostile)
        self.setbacks = 0
        self.batch_ms = 0
        """What I state for a batch. It is 0 until I have timed one."""
        self.uplink, self._vector_bytes = Uplink(self.pace), vector_bytes
        self._batch_seconds: deque[float] = deque(maxlen=5)
        self._job_batches = 1
        self._is_relayed: deque[bool] = deque([False], maxlen=RELAYED_TRIES)

    @property
    def round_trip(self) -> float:
        return self.pace.typical("round trip", GUESSED_ROUND_TRIP_SECONDS)

    def slowness(self, peer: PeerId) -> float:
        """How much later than usual this member has last answered and delivered."""
        answer = self.pace.excess("round trip", GUESSED_ROUND_TRIP_SECONDS, peer)
        return max(answer, self.pace.excess("overrun", 0, peer))

    @property
    def wait(self) -> float:
        """Ample for a column's inputs to arrive and be added up, once the plan is fixed."""
        usual = self.pace.typical("inputs", 0) + self.pace.typical("slice", 0)
        # Inputs begin to travel before the plan, so their times alone would hide how long the last ones take.
        usual = max(usual, self.uplink.seconds_for(self._vector_bytes), self._untimed_seconds() / 2)
        return (1.5 * usual + 2 * self.round_trip + JITTER_SECONDS) * (1 + self.setbacks)

    def for_jobs(self, attempt: Try) -> float:
        computing = self.pace.typical("model", 0) + 1.1 * _most_batches(attempt) * attempt.pace_ms / 1000
        return computing * (1 + self.setbacks) + self.wait / 2

    @property
    def for_exchange(self) -> float:
        return max(EXCHANGE_WAITS * self.wait, 3 * self.pace.typical("exchange", 0))

    @property
    def for_answer(self) -> float:
        return JITTER_SECONDS + 2 * self.round_trip

    def record_batch(self, seconds: float) -> None:
        """The time includes any wait for the batch's data."""
        self._batch_seconds.append(seconds)
        self._restate()

    def record_lateness(self, seconds: float, attempt: Try) -> None:
        """My model has reached a try's step so long after the try opened."""
        self.pace.record("model", seconds)
        # My line is to blame only if parts have usually come later than their sources had promised.
        self.pace.record("line", min(seconds, LINE_OVERRUNS * self.pace.typical("overrun", 0)))
        self._job_batches = _most_batches(attempt)
        self._restate()

    def record_links(self, *, are_few: bool) -> None:
        """Whether most parts of a try could reach me only through relays."""
        self._is_relayed.append(are_few)
        self._restate()

    @property
    def _lateness(self) -> float:
        """How long my crew waits for my model and my line in a try, beyond what no step would notice.

        One late model may be chance, unless it is a whole exchange late, or my line is to blame. A thin line
        is on time whenever something else holds up a step, so its worst time counts. It also delays inputs.
        """
        pace = self.pace
        unnoticed = max(self.for_answer, pace.typical("exchange", 0) / 4)
        usual = pace.typical("model", 0, TELLING_TRIES) - min(self.wait / 2, 2 * unnoticed)
        latest = pace.last("model") - max(2 * unnoticed, pace.typical("exchange", inf))
        return max(0, usual, latest, 2 * (pace.worst("line") - unnoticed))

    def _restate(self) -> None:
        """My crew also waits for my download of the last step, and for relays. My time must cover both."""
        if not self._batch_seconds:
            return
        # One slow job may be chance. Two in a row count at once, before they cost me further misses.
        computing = max(median_low(self._batch_seconds), min(list(self._batch_seconds)[-2:]))
        lateness = self._lateness
        lateness += self.wait * (all(self._is_relayed) and self._vector_bytes > RELAYED_BYTES)
        # Differences that no step would notice must not keep a member out of the crews.
        needed_ms = 1000 * max(computing + lateness / self._job_batches, NOTICED_SECONDS / self._job_batches)
        if not needed_ms < self.batch_ms <= 1.1 * STATED_MARGIN * needed_ms:
            self.batch_ms = max(1, ceil(STATED_MARGIN * needed_ms))


def _most_batches(attempt: Try) -> int:
    return max(len(work.job.batches) for work in attempt.works)
