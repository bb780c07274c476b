# The `computed` event reported one batch for several

**Found by** an independent review of what a peer reports.

**How it showed.** Where few train, a trainer computes several batches for a step. Its log said eight eighths of one.

**Cause.** The event gave only the effort.

**Fix.** It has a field `batches`.

**Test.** `test_the_log_says_how_many_batches_a_trainer_has_computed` in `tests/faults/test_few_train.py`.
