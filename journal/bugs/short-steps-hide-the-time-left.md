# Short steps make the last step and the time left too small (US7)

**Found by** an independent test of organizing a small run.

**How it showed.** Far fewer members came to a run by epochs than it expected. `status` said "Step 41 of 123", and the run ended at step 205.

**Cause.** `expected_steps` in `node/usage.py` divides the remaining batches by the size of a full step, even if no step has been full. The time left is derived from that figure.

**Open.** The estimate should use the size of recent steps. `test_the_last_step_that_is_named_allows_for_short_steps` in `tests/monitoring/test_misleading_reports.py` is expected to fail: it is told 50 steps, and the run takes 80.
