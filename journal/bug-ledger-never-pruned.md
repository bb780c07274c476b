# The ledger and the exhibits are never pruned

**Found by** the project's own records (K48), in [ledger-growth.md](ledger-growth.md).

**How it showed.** A long run's folder grows without bound.

**Cause.** A newcomer checks the ledger from its first block.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
