# Lies count in local rounds of a task that is not exact

**Found by** the project's own records (K18), in [checked-rounds.md](checked-rounds.md).

**How it showed.** Among eight peers, 6 to 18 false rounds counted before the ban.

**Cause.** Such rounds are only sampled.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
