# A run is not held to the epochs of an amendment

**Found by** reading, while [the check of a run's epochs](../left-out.md) was built.

**Cause.** An amendment carries only the steps that its `epochs` come to, and peers of the last release would drop a longer record.

**Fix.** In format 7 an amendment carries the total of batches, and the ledger ends the run by it.

**Tests.** `test_a_run_is_held_to_the_epochs_of_its_amendment` in `tests/cli/test_amend_files.py`, and `test_a_run_by_batches_reads_each_once_although_its_steps_change_their_size` in `tests/faults/test_amendments.py`.
