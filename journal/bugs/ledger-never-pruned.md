# The ledger and the exhibits were never pruned

**Found by** the project's own records (K48), in [ledger-growth.md](../ledger-growth.md).

**How it showed.** A long run's folder grows without bound.

**Cause.** A newcomer checks the ledger from its first block.

With one voter that never changed, the simulated ledger held 28 kB after 50 steps and 228 kB after 400.

**Fix.** Newcomers start from a signed state, and peers [prune](../pruning.md).

**Fixed: an archive's asking.** Five minutes after it had caught up, an archive asked its four neighbours 236 times in two minutes for a slice that nobody had.
Its pause is now a quarter of the time that it has searched, up to an hour. So that this loses no holder, each search asks every link, and a new link brings one within 2 s.
A neighbour that gets the step later is found that much later.

**Test.** `test_the_ledger_levels_off_while_the_voters_stay_the_same` in `tests/faults/test_budgets.py` and the test after it, and `tests/node/test_pruned_folders.py`.
