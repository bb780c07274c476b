# A float buffer that a batch sets to zero stays above zero

**Found by** an independent test of tasks.

**How it showed.** `if self.flag:` guarded an initialization from the first batch. It ran at all 96 steps, and once in PyTorch.

**Cause.** A buffer's step is rounded and clipped, so it never lands on zero, and `moved_buffer` in `numeric/native/update.h` divides by 16 any buffer that would cross. The remainder stays once it is too small to send.

**Fix.** Founding finds the buffers that three batches change and leave all zeros and ones, and lists them in `OptimizerSpec.flags`. A step that takes such a value past one half takes it to 0 or 1. Smaller steps add up, as when few peers have seen a class. Old runs have no flags.

**What lost.** Letting any buffer land on zero would zero a variance that falls eightfold in one round. Having the sender overshoot fails where the projection shortens the step. Rounding to the nearest whole number would never move under a step of less than a half.

**Cost.** A model with flags is hashed twice in a step.

**A flag that the first batches leave alone (Z12)** stayed an average, as a review of the known bugs noted. The search now goes on through the 65 batches that decide which buffers are averaged. A write to any other buffer stops the peer by name. One that every batch clears from another value than 1 is refused.

**Limits of the fix.** A buffer that takes other values is an average that only nears its value. docs/tasks.md says so.

**Tests.** `test_a_flag_that_a_batch_clears_is_zero_afterwards` in `tests/tasks/test_whole_runs.py`, and `test_flags_reach_zero_or_one_with_any_share_of_their_step_and_in_a_preview` in `tests/numeric/test_model.py`.

## The fix took counters for flags

**Found by** an independent test of models. Counts of 500 classes, in batches of 4, added up to 453 for 1,200, and a successor pulled inherited counts down to 1.

**Cause.** A sparse count is all zeros and ones until an index comes twice, and the rounding took any rising value to 1.

**Fix.** Founding gives each batch twice, and leaves out a buffer whose inherited values lie outside -0.5 to 1.5. The rounding now only completes a move towards 0 or 1, so a buffer that is still mistaken can count on.

**Cost.** Founding takes up to three more gradients for a model with such buffers.

**Tests.** `test_a_table_of_rare_counts_is_no_flag` and `test_a_buffer_that_was_trained_beyond_one_is_no_flag` in `tests/tasks/test_whole_runs.py`, and `test_a_supposed_flag_can_count_on_in_both_directions` in `tests/numeric/test_model.py`.
