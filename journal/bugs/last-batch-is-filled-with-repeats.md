# The last round and the last batch were filled with repeats (BA8, row 20)

**Found by** an independent count of a run's batches, and [a test with fresh data files](../fresh-scripts-and-data.md).

**How it showed.** With 514 batches in rounds of 32, two batches counted 16 times each. Four of 100 conversations counted twice.

**Cause.** The last round was filled from its own shard alone, and the last batch with windows of the first.

**Fix.** The first batches fill the last round, unless the old filling gives the dataset that the run already has. A last batch of conversations gets blank rows, which peers leave out, so it is short as in PyTorch. Peers of 0.5.0 cannot take those, so a run that such a release founded keeps its repeats, also in new data.

**Test.** The last test of `tests/tasks/test_shards.py`. In `tests/tasks/test_shapes.py`, `test_no_conversation_counts_twice_to_fill_the_last_batch` and the one after it.
