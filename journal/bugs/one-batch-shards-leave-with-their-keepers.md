# Shards of one batch still left with their keepers

**Found by** an independent test of the fixes.

**How it showed.** Batches had 2 MB, so each was a shard. Seven keepers had room for half of the data each. The source and four of them left politely, one by one, and 3 of 64 shards were then on no running peer.

**Cause.** A peer served such a shard from its memory too, so no keeper's answer counted as proof of a copy. Without a source, no full disk ever made room for a leaver's share.

**Fix.** A shard is served only from the disk, and keepers are asked for these shards as for any other. That begins at revision 2, when no peer of 0.3.0 is left to answer from its memory.

**Cost.** A member that has such a batch only for a check does not pass it on.

**Test.** `test_shards_of_one_batch_outlive_their_keepers_too` in `tests/faults/test_last_copies.py`, and `test_a_shard_of_one_batch_is_served_only_from_the_disk` in `tests/node/test_shelf.py`.
