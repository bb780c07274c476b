# Each beat renewed the wait for a plan, so a step that needed a redraw never got one

**Found by** `python benchmarks/schedules.py --lifetimes`, seed 16. Two attackers that only vote held half of a column, and the run made 600 beats and no step.

**Cause.** The end of a height told the pacemaker that it waited for nothing. That also restarted the step's own wait, so a voter whose patience outlasted a beat never timed out.

**Fix.** The end of a height only records how long its commit took.

**Test.** `test_beats_do_not_renew_the_wait_for_a_plan_that_cannot_be_made` in `tests/faults/test_beats.py`.
