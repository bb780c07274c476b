# Interrupting a task's wait for a file banned honest peers and ended volunteers

**Found by** an independent test of the first fix for [a peer that waits for data](waiting-for-data-stops-votes.md) (K42). No release had it.

**How it showed.** Four honest peers with uplinks of 20 Mbit/s read 16 files of 3 MB. If the task skipped unreadable files with a bare `except:`, a peer was banned by step 4 in three runs of three.
If its factory called `torch.set_num_interop_threads`, which works only once, two volunteers exited by step 8. If it kept a cache in its module, that stayed half filled, and the peer accused honest ones.

**Cause.** A wait of over 2 s was ended by an exception, which passed through the task's own code. A task that caught it computed on its fallback, and the peer signed or audited with the result. A task that let it by was built anew, but its module was not.

**Fix.** The mechanism is gone, and a wait simply lasts until the file comes. Marking the thread, and dropping whatever such a call returned, would have cured only the first case. A task that retries in a loop would have spun.

**Cost.** A peer that waited for a file did not vote, until [steps learnt to pass the wait](waiting-for-data-stops-votes.md).

**Test.** `test_a_task_notices_nothing_of_a_late_file` in `tests/cli/test_missing_file.py`.
