# A run that got worse ends as a success

**Found by** a review of the known bugs (K23).

**How it showed.** A run that ends with up to ten times its first held-out loss exits with status 0. It does show both losses.

**Cause.** The only test is the one for [divergence](divergence.md), whose factor of ten and 32 steps of patience were never tuned.

**Open.** No fix has been tried.

**Test.** `test_a_run_that_ends_with_five_times_its_first_loss_is_no_success` in `tests/tasks/test_whole_runs.py` is expected to fail.
