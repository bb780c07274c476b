# A successor with a mended task never learnt the batches that were left out (OP4)

**Found by** an independent test of the operator's commands.

**How it showed.** `init --from` refused a finished run as used up. A successor of a paused run never dealt the batches, and exited with 2 for them.

**Cause.** The successor inherited them as left out.

**Fix.** Every successor on the same data deals them again, since more memory or another library can mend a task too. If they still fail, they are left out again after four tries. The state names only the first 1,024, so any further ones stay left out and counted.

At first this was part of what a ledger hands on. An independent test then found that an upgraded member was warned of "another place in the data" in a sound successor that 0.5.0 had founded. It is now the founder's own step, and a follower accepts the place with or without it.

**Test.** `test_a_successor_learns_the_batches_that_its_source_left_out` and `test_a_founder_may_deal_left_out_batches_again_or_not_but_may_leave_out_no_others`.
