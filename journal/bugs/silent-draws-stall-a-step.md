# Two draws of silent trainers made a quick step last two minutes (Z29)

**Found by** [the recorded load](../independent-check.md#after-the-last-fixes) "few, 14, 21".

**How it showed.** One step took 121 s although blocks went on, where steps took half a second. Two attackers had fallen silent at an upgrade, and honest peers had just restarted. Peers said that too few gradients came in time, until just after those two were evicted.

**Cause.** The record is gone, so this is the likely one. Peers give that reason from the third redraw in a row. A draw of three or four trainers fails if all but one are silent, and only each third redraw renews it.
Each redraw made the wait for the trainers 2.25 times as long. So one such draw cost 7 s in the simulator, and two in a row 66 to 76 s, where steps take 0.3 s.
52 simulated schedules with two silent members and restarts, 14 of them at an upgrade, gave up to one such draw, so the test forces the second.

**Fix.** While too few trainers have even given their word, that wait grows only with each new draw. Gradients go on through a draw's redraws, so slow trainers still get ever more time. Two draws now cost 24 s.

**Cost.** If trainers are far slower than all others and than any earlier step, it takes more draws until the wait is long enough.

**Test.** `test_two_draws_of_silent_trainers_in_a_row_do_not_stall_a_quick_swarm` in `tests/faults/test_delays.py`.
