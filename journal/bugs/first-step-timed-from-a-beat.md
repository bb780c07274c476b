# `status` timed a slow first step from its last beat

**Found by** an independent test of models.

**How it showed.** A first step of 350 s was shown as 217 ms, and the rest of the run as under a second.

**Cause.** Before the first step, every beat restarts the stopwatch, since the run may be waiting for peers.

**Fix.** A first step that seems shorter than the peer's own gradient is not timed, so the estimate comes a step later. One that is slow for another reason can still be timed too short, until the next steps correct that.

**Test.** `test_a_slow_first_step_is_not_timed_from_its_last_beat`.
