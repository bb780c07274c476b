# An archive exited with 0 at the run's end before it had filled its gaps (LG4, RC2)

**Found by** an independent test of recovery, and an independent record of a load.

**How it showed.** An archive that returned near the end loaded the last checkpoint and exited, without up to 413 steps that its neighbours held. A watcher's archive did the same.

**Cause.** The wait at the end asked only what others lacked.

**Fix.** At the end an archive surveys its disk for missing blocks, steps and shards. It stays while those shrink, and its neighbours stay while it asks. After 45 s without a gain it names the gaps, and exits with an error. The cost is one reading of its ledger.

**Test.** `test_an_archive_that_returns_at_the_end_fills_its_gaps_and_the_others_stay_for_that` and `test_an_archive_names_the_steps_that_it_cannot_get` in `tests/faults/test_debts.py`.
