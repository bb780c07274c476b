# After short outages, equal machines all shrank their batches

**Found by** an independent check of a recorded load against the promises (E2).

**How it showed.** Four of seven equal machines rebooted together a few times. In rounds, or where few train, the next 60 steps then used a quarter of their batches.

**Cause.** A peer that comes back finds the others' gradients waiting. Its own is late, and the step looks very short. It took both for signs that it is slow. Its smaller batches then made the others late.

**Fix.** A peer's first step after a start, and an exchange that resumes a step, count as no miss and give no timing of the tiles. No batch is fitted after one, unless an ordinary step was missed too. A peer that really is slow shrinks its batch one step later.

**Failed attempts.** Leaving out the timings alone still shrank batches in 11 of 12 simulations. Without the misses 2 did, by the short step's own time. A peer's first step cannot be told by its having no time for a step, since it learns one from others.

**Test.** `test_equal_machines_keep_whole_batches_through_outages`.
