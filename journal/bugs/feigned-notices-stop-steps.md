# Attackers who took back their notices stopped all steps

**Found by** an independent test of the [earlier hurry](quick-turnover-loses-the-quorum.md), in the simulator. No release had it.

**How it showed.** Four attackers among 28 took turns to give notice just after a proposal, and to take it back in the next block. A step of 46 s had not come after 300 s and 600 interludes, with both seeds that were tried.

**Cause.** Two notices were enough for the hurry that guards the honest spare votes. It was to end once a layout was ready. But each notice entered the same block as the word that undid it, so no layout was ever due. Hurried interludes hold back the step's reports.

**Fix.** After three hurried beats that bring neither an eviction nor a layout nearer, that hurry waits for a step, or for a tick outside a hurry. To discount members that come and go would not do, by reading: attackers without seats could feign a return in the same way.

**Cost.** Attackers can so put off that hurry by 20 s. The hurry for half of all spare votes is as it was.

**Test.** `test_attackers_who_keep_taking_back_their_notices_hold_up_no_step` in `tests/faults/test_starved_steps.py`.
