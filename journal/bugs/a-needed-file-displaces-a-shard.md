# A file that the task must open can displace a last copy

**Found by** listing [the places that delete](../deleting-files.md).

**Open.** A task may read whole files by their paths. If the peer's shelf is full and no other member has shown any of its shards, the file that the task waits for displaces the newest of them, which may be the last copy. It displaces no more than its own size. The other ways out are to pass the owner's limit or to stop training, and neither was tried.

**Test.** `test_a_file_that_the_task_must_have_displaces_no_last_copy` in `tests/node/test_shelf.py` is a strict expected failure.
