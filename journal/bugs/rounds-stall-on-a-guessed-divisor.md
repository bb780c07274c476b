# At revision 2, rounds stalled when fewer crews came than were planned

**Found by** an independent test of revision 2, before its release.

**How it showed.** Four honest members with `step_batches = 7` took no step in 25 s, where 0.5.0 took 40. In other runs most tries failed at their deadline. The promise checker's trial of captured crews in rounds ran out of time, and passed only by luck.

**Cause.** Members begin on a plan before the ledger fixes it. They guessed a full step's divisor, while the ledger now counts the crews that are there. The slices of both plans had the same names in transit, so members did not offer or take them again. The test of the new divisor had one crew, which exchanges nothing.

**Fix.** The ledger and the members make their plans with one function. The divisor depends only on what is known as a try opens, so a try that spans the change of revision keeps the old one.

**Test.** `test_members_begin_on_the_very_plan_that_the_ledger_then_fixes`.
