# Hurried beats leave no room for a step

**Found by** an independent test of stalls (U1). It is the likely cause of the stall among 1,800 peers (Z24, Z28).

**How it showed.** 32 real peers on slow downlinks slept in turn, with a day of 100 s. Blocks went on, but steps stopped for two minutes.

**Cause.** A hurried leader proposes its beat after a quarter of a second, before it has the reports for a plan. Every beat has those sent again, and one that seats a layout throws the exchange away.

**Open.** In a trial, a new layout waited for a step that was near, and beats repeated no reports. That gave 15 to 22 steps in place of 3, but 64 peers still stalled. It was not tried under attack, and is not in the code.

**Test.** `test_distant_members_that_sleep_in_turn_keep_a_third_of_their_pace` in `tests/faults/test_starved_steps.py` is expected to fail, with 2 steps in the time of 13.
