# Each hostile member could pin about 100 MB of an honest peer's memory (S3)

**Found by** an independent test of admission and limits.

**How it showed.** 24 members asked for stored slices and stopped reading. The honest peer grew from 208 MB to 2.8 GB.

**Cause.** Each link's queue had a limit, but only visitors' queues had a joint one.

**Fix.** The answers in the background lane of all links share 256 MiB and four of the largest blobs. Beyond that the longest queue loses its newest answer. Each link keeps the one that it is sending. A step's own blobs are not counted, since they expire and many links share one copy.

**A rejected fix.** To drop the link with the longest queue would let a crowd of honest newcomers push each other out, as watchers can.

**Cost.** When more than that is queued, a downloader waits for its time-out and asks again. Liars can still pin one answer each.

**Test.** `test_members_that_never_read_share_one_budget_and_leave_room_for_one_that_does` in `tests/node/test_bounds.py`.
