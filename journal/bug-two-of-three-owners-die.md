# A small swarm stalls if two of its three owners die

**Found by** the project's own records (K38), in [recovery.md](recovery.md).

**How it showed.** It waited for an eviction, in one of 800 simulated faults.

**Cause.** Those two hold two-thirds of the rows.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
