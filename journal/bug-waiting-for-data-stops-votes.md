# A peer that waits for data does not vote

**Found by** the project's own records (K42), in [streaming-data.md](streaming-data.md).

**How it showed.** By reading.

**Cause.** The wait holds the thread that also applies steps.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
