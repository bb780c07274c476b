# A leaving archive took the only copies of old steps with it

**Found by** the author of the [evidence before a stop](../evidence-before-a-stop.md), by reading, and shown on real peers by an independent test of leaving.

**How it showed.** The only archive of a run left at step 1,420. `leave` exited with 0, and no other folder could export step 5. It printed a general warning, whether or not another archive held the steps.

**Cause.** `leave` asked for evidence of the last step and of the present data only.

**Fix.** An archive that leaves for good owes each of its steps until another archive has read and checked its own copy, and likewise the shards of replaced data. A step whose file cannot be read just then is owed too, which the first version missed. It stays while they are being copied, and names what is left. The other archive reads its whole history once, and rests for as long as each read took. A run's last archive has its leave recorded, but the command fails. An archive of 0.5.0 gives no such receipts.

**Test.** `test_the_only_archive_names_its_steps_although_others_have_yet_to_prune_them`, the four tests after it and `test_an_archive_that_leaves_owes_its_replaced_data` in `tests/faults/test_debts.py`, and the verdict `history-kept` of `tests/promises/test_departures.py`.
