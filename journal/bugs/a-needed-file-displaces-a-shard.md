# A file that the task must open can displace a last copy

**Found by** listing [the places that delete](../deleting-files.md).

**Cause.** A task may read whole files by their paths. If the shelf was full and no other member had shown any of its shards, the file that the task waited for displaced the newest of them, which may be the last copy.

**Fix.** Such a file is now *borrowed*: it lies in `/dev/shm`, and is never served, listed or given a receipt. So the limit holds, training goes on, and no shard goes. The few files of earlier data on which each start tests the machine pass the limit instead, since nobody else may have them later.

An anonymous file in memory would need no cleaning up, but a library that resolves its path, as SQLite does, could not open it. Room that is set aside on the shelf would not help a shelf that is already full.

**Cost.** Memory for the files that one gradient opens, and 16 MB more. A peer that is killed leaves those there until it starts again or the machine reboots.

A reading of the code found that at first every peer left them there, since it ends without Python's own shutdown, and that only its next loan removed them. It now deletes them as it ends, and any leftovers as it starts.

**Test.** `test_a_file_that_the_task_must_have_displaces_no_last_copy` and the four tests after it in `tests/node/test_shelf.py`.
