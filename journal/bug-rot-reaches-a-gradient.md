# Rot in a task's files can reach a signed gradient

**Found by** the project's own records (K12), in [hidden-state.md](hidden-state.md).

**How it showed.** By reading. It would mean a ban.

**Cause.** The checks follow the page cache and inotify, and some readers bypass those.

**Open.** It is real: a page of a large file that leaves the cache and is read back spoilt within one call passes the check. No fix was built.

The kernel's count of a thread's reads from the disk does show such a page, as a trial confirmed, and the peer could hash all cached pieces whenever that count exceeds the pages that arrived.
But libraries, small files and metadata count too, so a corpus larger than the memory could be hashed at every step. Reads by a task's other threads would not count at all.

**Test.** `test_rot_is_found_in_a_page_that_leaves_the_cache_and_returns_within_one_call` in `tests/tasks/test_disk_rot.py` is expected to fail.
