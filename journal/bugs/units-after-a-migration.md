# After a migration, a file without `[task]` made the run 64 times as long

**Found by** an independent test of the operator's tools (J11), on 00a47b9d.

**How it showed.** `init` had chosen rounds of 64 for 64,000 steps. An edit of the rate took the migrated run from 1,000 rounds to 64,000.

**Cause.** Earlier formats do not record whether the file counted gradients or exchanges, and exchanges were assumed.

**Fix.** `amend` and `init --from` refuse such a file, unless its `steps` are the run's. It must have its `[task]`, or one with only `local_steps`. So must a file that would shorten rounds with a dataset that became single steps. Those without a dataset leave no trace in the run, and their files count as `status` does.

**Cost.** Some files that did count exchanges now need those two lines.

**Test.** `test_a_migrated_run_of_rounds_does_not_guess_its_files_units` in `tests/cli/test_amend_files.py`.
