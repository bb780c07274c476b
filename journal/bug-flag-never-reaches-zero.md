# A float buffer that a batch sets to zero stays above zero

**Found by** an independent test of tasks.

**How it showed.** `if self.flag:` guarded an initialization from the first batch. It ran at all 96 steps, and once in PyTorch.

**Cause.** `moved_buffer` in `numeric/native/update.h` divides by 16 any buffer that its step would take to zero or beyond. Only a variance needs that.

**Open.** No fix has been tried.

**Test.** `test_a_flag_that_a_batch_clears_is_zero_afterwards` in `tests/tasks/test_whole_runs.py` is expected to fail.
