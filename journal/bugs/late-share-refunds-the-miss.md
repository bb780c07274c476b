# A share after the plan took back the miss, so vetoes were free (LI3)

**Found by** an independent test of the step under liars.

**How it showed.** One liar of eight blocked its crew in 38 of 38 steps and ended without a miss. One batch never counted, and three liars of twenty steered five times as far as the bound allows.

**Cause.** A certificate cleared the miss of all its signers, whenever they had signed. The oldest batch always went to the first crew.

**Fix.** From revision 2 a try records, with each miss, the root that the member had signed by then. Only that root takes the miss back. The crews take turns at the oldest batch. An honest member whose share is late now keeps its miss too. Revision 1 cannot be protected, since a hostile leader can enter the late share.

**Rejected.** Dropping late signers from a job's `missed` needs no new field, but would let a liar join the crew that tries its own dispute.

**Test.** `tests/lab/test_late_shares.py` runs the attack `straggle`. See also `test_a_true_share_that_comes_after_the_plan_takes_no_miss_back` and `test_a_member_that_breaks_its_crew_in_every_step_keeps_no_batch_out`.
