# A successor waited for the member that had left first

**Found by** a test of successors, which failed in one full run of the tests.

**How it showed.** Of three members, one stopped at step 2. A second gave notice at step 20, and step 21 was committed before it had gone. The successor gave its second seat to the first of the two, and paused although the founder and the second were running.

**Cause.** Both counted as absent, and the absent were ordered by the tick at which they were last heard. Both had left within one tick, so the lower number won.

**Fix.** Within a tick, the member that voted last comes first. The founder writes that order into the run file, so no rule changes.

**Test.** `test_of_two_who_left_within_one_tick_the_later_gets_the_spare_seat` in `tests/protocol/test_inheritance.py`.
