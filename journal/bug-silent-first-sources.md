# A restarted peer waits 27 s if its first sources are silent

**Found by** the project's own records (K45), in [download-timeouts.md](download-timeouts.md).

**How it showed.** With 15% hostile that is one start in 44.

**Cause.** A new process has timed no transfer.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
