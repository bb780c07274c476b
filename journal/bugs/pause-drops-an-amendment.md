# `--pause` and `--end` dropped an agreed amendment, and short steps got a true step refused

**Found by** reading, and by an independent test of the fixes to `amend`.

**How it showed.** A lower rate was agreed for step 50,000. `amend --pause`, or `--end --at-step 60000`, exited with 0, and the lower rate never came. In a run by epochs with one member, `--at-step 900` was refused because the run would "end at about step 146". It took 1,000 steps.

**Cause.** The ledger holds one amendment, and `amend` asked before replacing it only on a terminal. The estimate of the end assumed that all steps are full.

**Fix.** Both options refuse to drop what a later step would have had, and name `--withdraw`. They do not wait as `--resume` does, since an organizer may pause in order to stop that very change. The cost is a second command. The end is estimated from the batches that the run's steps have had so far.

**Test.** `test_a_pause_or_a_later_end_does_not_take_back_a_pending_change` and `test_a_run_by_epochs_whose_steps_are_short_takes_amendments_for_all_of_them`.
