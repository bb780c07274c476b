# A run is not held to the epochs of an amendment

**Found by** reading, while [the check of a run's epochs](../left-out.md) was built.

**Cause.** An amendment carries only the steps that its `epochs` come to, and peers of the last release would drop a longer record.

**Open.** After an amendment to more epochs, the run is still held only to those that it was founded with. After one to fewer steps or to new data, it is held to none. With too few peers it can then exit with 0, although its last line gives the batches that it used. The next run format must let an amendment name its epochs.

**Tests.** `test_a_run_is_held_to_the_epochs_of_its_amendment` in `tests/cli/test_amend_files.py` is a strict expected failure.
