# An open run admits nobody once six volunteers have tried it and stopped

**Found by** an independent test of the core.

**How it showed.** None of five later newcomers passed probation in 294 steps, and the organizer trained alone.

**Cause.** The seventh member raises the floor to seven seats, so no new layout begins until five are awake. The old layout keeps that member's place without a vote, and `_add_contributors` gives the next newcomer none. So it passes no audit, and holds the only room on probation.

**Open.** No fix has been tried.

**Test.** `test_an_open_run_admits_a_newcomer_after_six_visitors` in `tests/faults/test_stalls.py` is expected to fail.
