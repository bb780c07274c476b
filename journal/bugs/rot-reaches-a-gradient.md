# Rot in a task's files can reach a signed gradient

**Found by** the project's own records (K12), in [hidden-state.md](../hidden-state.md). A review of 0.3.0 lists what remained as Z18.

**How it showed.** By reading. It would mean a ban.

**Cause.** The checks follow the page cache and inotify, and some readers bypass those.

It was real: a page that left the cache and was read back spoilt between two looks passed the check. Computing twice does not help, since both computations read that page.

**Fix.** The peer keeps a map of its own of each watched file, and never reads it. The kernel takes a page out of every map before it drops it, and `/proc/self/pagemap` shows which are still in this one. A cached page that is not is hashed again, whichever thread or process brought it back. Shards that a task has the path of get the same.

**Cost.** 2 MB of page tables for each GB. A large file's cached pages count in the peer's resident size, though the kernel can still drop them. Before Linux 5.14, and on other systems, the check is as it was.

**What lost.** Mapping a file only once it is used took a whole pass over it in that call.

The kernel's count of a thread's reads from the disk does show such a page, as a trial confirmed, and the peer could hash all cached pieces whenever that count exceeds the pages that arrived.
But libraries, small files and metadata count too, so a corpus larger than the memory could be hashed at every step. Reads by a task's other threads would not count at all.

**Open.** That watcher and its tests [are gone](../computing-once.md#the-watchers). Rot that a quick look misses now gives a gradient that others refute, which marks its peer. The peer then hashes all of its files, and mends them.
The watcher showed that a cure exists. The wrong gradient does not count, but its peer sits out a notice.

**Tests.** `test_a_quick_check_finds_rot_in_what_a_task_has_just_read` in `tests/tasks/test_files.py` is a strict expected failure.
