"""The time left is never worked out from a part of the first step."""

import pytest

from swarmgrad.node.overview.timing import Stopwatch


@pytest.mark.parametrize(("last_beat", "seconds"), [(0, 50), (40, None)])
def test_a_slow_first_step_is_not_timed_from_its_last_beat(last_beat, seconds):
    watch = Stopwatch()
    watch.observe({"event": "committed", "step": 0, "time": last_beat, "marks": {}})
    watch.observe({"event": "computed", "seconds": 24})
    step = watch.observe({"event": "committed", "step": 1, "time": 50, "marks": {"commit": 10}})
    assert (step and step.seconds) == seconds
