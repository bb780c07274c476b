# A calm swarm learns rare classes worse than one process

**Found by** the project's own records (K21), in [radius.md](radius.md).

**How it showed.** With 0.03% positives the loss was 18% higher at 4 peers.

**Cause.** A rare, large gradient is clipped like a lie.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
