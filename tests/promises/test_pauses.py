"""The verdict on pauses tells training from the rebuilding of a model."""

import pytest
from checker.history import History, Life
from checker.logs import pauses


@pytest.mark.parametrize(("steps", "is_broken"), [((8, 9, 10), False), ((11, 12, 13), True)])
def test_a_paused_peer_may_apply_old_steps_again_but_no_new_ones(steps, is_broken):
    events = [{"event": "committed", "step": 10, "time": 0}, {"event": "paused", "reason": "why", "time": 1}]
    events += [{"event": "applied", "step": step, "time": step} for step in steps]
    assert bool(pauses(History(1, set(), {0: [Life(0, events)]})).breaches) == is_broken
