# Restored files got the numbers of the deleted ones

**Found by** an independent test of [the rule for copies](../copies-and-reboots.md). Two voters on ext4 deleted their folders, put backups in their place and rebooted. If the folders had been written by the same tool before, as in a move, the mark often got its old inode number. One such folder was enough for the pair to take saved steps again, with other hashes. The copy of a retired folder could likewise get the original's two numbers, and was then refused as the original.

**Cause.** ext4 hands out the lowest free inode of a group, so the same files written in the same order get the same numbers.

**Fix.** Both notes now also hold the inode's generation, which the file system changes whenever it reuses a number. A file system that reports none, such as overlayfs, still goes by the number alone.

**Test.** `test_a_restored_mark_is_a_copy_although_it_has_the_deleted_ones_number` and the next in tests/node/test_marks.py.
