# An amendment of the rate alone ended a migrated run for good

**Found by** an independent test of the operator's commands.

**How it showed.** A run that 0.4.0 had founded by `epochs` ended at step 300 of 600, right after its organizer changed only the learning rate.

**Cause.** That release had turned the epochs into steps. `amend` read them as a count of batches, which was used up, and only a run by steps was checked for an end in the past.

**Fix.** `amend` refuses epochs that are used up, and names `--end`. In a migrated run that counts steps it refuses `epochs` on the same data, and names the steps.

**Test.** `test_an_amendment_does_not_end_a_run_by_epochs_that_are_used_up` and `test_epochs_do_not_change_the_length_of_a_migrated_run_that_counts_steps`.
