# A damaged `run.bin` was taken for the run, and marked a sound disk as lost (F3)

**Found by** an independent test of recovery and storage.

**How it showed.** After one flipped bit, `join` blamed the release. With the good file back, the peer said that its ledger was lost, and waited for `--moved`.

**Cause.** The run's id is the file's digest. No mark of a vote matched that id, so the loss was stored before anything was checked.

**Fix.** A peer without a matching mark first checks the id against its ledger: by the first block's parent, or in a pruned ledger by one certificate. If they differ it names the file, and changes nothing.

**Cost.** The owner must copy the file from another member. A folder with no block cannot tell.

**Test.** `test_a_damaged_run_file_is_named_and_does_not_make_the_disk_count_as_lost` in `tests/cli/test_one_damaged_file.py`, and `test_a_pruned_ledger_knows_its_run` in `tests/faults/test_snapshots.py`.
