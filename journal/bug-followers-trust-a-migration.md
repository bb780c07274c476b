# Whoever follows a migration must trust the steps that it never saw

**Found by** the project's own records (K56), in [migration.md](migration.md).

**How it showed.** By reading.

**Cause.** Nobody serves the blocks of an earlier run.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
