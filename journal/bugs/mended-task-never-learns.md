# A successor with a mended task never learnt the batches that were left out (OP4)

**Found by** an independent test of the operator's commands.

**How it showed.** `init --from` refused a finished run as used up. A successor of a paused run never dealt the batches, and exited with 2 for them.

**Cause.** The successor inherited them as left out.

**Fix.** Every successor on the same data deals them again, since more memory or another library can mend a task too. If they still fail, they are left out again after four tries. The state names only the first 1,024, so any further ones stay left out and counted.

**Test.** `test_a_successor_learns_the_batches_that_its_source_left_out`.
