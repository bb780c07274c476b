# A damaged `.bz2` or `.xz` file is read only in part

**Found by** an independent test of data (D15).

**How it showed.** `init` read 500 of 2,000 documents from a file of several streams, and exited with 0. It also called a sound `.zst` file with a long window damaged.

**Cause.** The standard library takes a later stream that fails at once for padding. zstd limits its window by default.

**Open.** The second half is fixed, and `test_a_file_packed_with_zstds_longest_window_is_read` shows it. Nothing has been tried for the first.

**Test.** `test_damage_to_a_later_stream_of_a_packed_file_is_refused` in `tests/tasks/test_data.py` is expected to fail.
