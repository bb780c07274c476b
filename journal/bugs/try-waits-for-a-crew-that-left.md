# A try waits for its deadline although its crew has left

**Found by** a test with real peers, in which a founder hands over to two friends.

**How it showed.** A lone founder was stuck in a gradient, so four tries failed and the deadline grew with each. Two friends joined, and the founder left properly. The friends got their first try 50 s later.

**Cause.** Only certificates or a deadline end a try's jobs. The ledger does not ask whether the members that are still there could certify them.

**Fix.** From revision 2 the next crew [repeats that job](../late-jobs.md) as soon as its own is done, and the leavers get no miss. `test_the_job_of_a_crew_that_has_left_is_repeated_without_any_deadline` shows it.

**Open.** That step takes the time of two jobs. A try whose only crew has left still waits for its deadline. `test_a_step_does_not_wait_for_a_crew_that_has_left` is a strict expected failure.
