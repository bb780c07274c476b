# Hurried beats leave no room for a step

**Found by** an independent test of stalls (U1). It is the likely cause of the stall among 1,800 peers (Z24, Z28).

**How it showed.** 32 real peers on slow downlinks slept in turn, with a day of 100 s. Blocks went on, but steps stopped for two minutes.

**Cause.** A hurried leader proposes its beat after a quarter of a second, before it has the reports for a plan. Every beat has those sent again, and one that seats a layout throws the exchange away.

**Fix.** A step's block seats a layout as well as a beat does. So the beat that would end the exchange waits for a step that is under way and due within 30 s of the notice that made the handover necessary, and no beat overtakes its proposal meanwhile.
There is no wait once two thirds of the spare votes are silent, a committee has lost its majority, or the step has failed twice. Reports are not repeated while a beat is being decided. All this is policy: it changes only when a valid block is proposed.

The case on real peers then had 18 steps in the time of 28 calm ones, in place of 3, with a longest gap of 23 s. That is one run, and 1,800 peers were not tried again. [Quicker turnover](turnover-slows-steps.md) still costs steps.

**Cost.** Those who leave together can stay 30 s longer, and those who wake get their votes that much later. Leavers that are killed meanwhile [could take the quorum](killed-leavers-take-the-quorum.md). A hostile leader can still end the exchange during a handover, since voters who refused might not know of the deaths that it does.

**Failed attempts.** To count the 30 s from the start of the hurry gave no wait once handovers followed each other. To wait for any step that was due kept leavers for 21 s when steps had just become slow.

**Tests.** In `tests/faults/test_starved_steps.py`: `test_one_handover_after_another_adds_little_to_each_step`, in all three ways of training, whose longest steps took 5 to 17 calm ones before and under 3 now; `test_hurried_interludes_repeat_no_reports`; and `test_distant_members_that_sleep_in_turn_keep_a_third_of_their_pace`.
