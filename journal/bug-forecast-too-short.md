# `init` foretells times that are far too short

**Found by** the project's own records (K25), in [outside-review.md](outside-review.md).

**How it showed.** Rounds that were foretold at 7.6 s took 83 to 144 s.

**Cause.** It plans for GPUs, while `join` uses the processor.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
