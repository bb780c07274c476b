# A try waits for its deadline although its crew has left

**Found by** a test with real peers, in which a founder hands over to two friends.

**How it showed.** A lone founder was stuck in a gradient, so four tries failed and the deadline grew with each. Two friends joined, and the founder left properly. The friends got their first try 50 s later.

**Cause.** Only certificates or a deadline end a try's jobs. The ledger does not ask whether the members that are still there could certify them.

**Open.** It costs one deadline, and no data. A try could end as soon as no open job can be certified. The leavers would then still need their miss, or a notice would be a free veto, while their mates must get none. That is not built. A leaver goes on computing until its seat is gone, and in short steps it usually finishes its job. Such a rule would cut that job short, and give an honest leaver a miss that it does not get today.

**Test.** `test_a_step_does_not_wait_for_a_crew_that_has_left` is a strict expected failure.
