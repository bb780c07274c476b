# A successor with a false state hash was called checked

**Found** during the work on [the new way to follow a successor](../successors-claim-nothing.md).

**How it showed.** A run file with the true checkpoint and a false state hash was followed, and its member was told that it starts from a step "whose model this peer has checked". The hash that the run published for that step was not that of its model.

**Cause.** A run file names its first model twice: by the digest of its checkpoint, and by its state hash, `calibration.initial_digest`. A follower compared only the checkpoint with its own model. The list of changes that it shows leaves the hash out, because every successor has another. Commit 8c65cc67 also compared only the checkpoint.

**Fix.** The reader of each format hands over its own arrays, and one function in `node/succession/following.py` compares both digests with them. A member that holds the step refuses a run in which either differs, and no option overrides that. A member that does not hold the step is told that it cannot check the model.

**Tests.** `test_a_successor_with_another_model_or_an_earlier_step_is_refused` in `tests/cli/test_successors.py`, and `test_a_successor_that_contradicts_the_old_ledger_is_refused` in `tests/migration/test_migrate.py`.
