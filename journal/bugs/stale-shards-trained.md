# Rows that the owner had removed were trained on

**Found by** imitating other projects' bug reports.

**How it showed.** A data set was cut from 600 rows to 300 and saved again into its folder. `init` read 900 rows, and every member would have got them.

**Cause.** `save_to_disk` leaves its old shards, and lists the valid ones in `state.json`. We skipped that file and read every shard.

**Fix.** Only the listed shards and splits are read. A script gets its folder unchanged, so there such a leftover is refused.

**Test.** `test_only_the_shards_and_splits_that_a_saved_data_set_lists_are_read` in `tests/tasks/test_data.py`.
