# After a divergence, a successor skipped the data of the steps that it gave up

**Found by** an independent test of successors.

**How it showed.** A run of one epoch diverged at step 420, and went on from step 101. Its final model never saw 330 of 1,375 batches, and saw as many twice.

**Cause.** The successor inherited the place in the data from the ledger's last state.

**Fix.** The founder replays its ledger to the step at which the successor starts, and takes the place from there. Members' records still come from the last state. If those blocks are pruned, `init` says that the batches count as used. A migration from format 4 or 5 had the same mistake, and has the same fix.

**Cost.** A replay from the nearest base. Members who migrate a diverged run with this release and with 0.3.0 get different successors, so some must `--follow`.

**Tests.** `test_the_batches_of_steps_that_are_given_up_are_dealt_again` in tests/cli/test_successor_starts.py, and `test_the_batches_of_steps_that_a_migration_gives_up_are_dealt_again` in tests/migration/test_format5.py.
