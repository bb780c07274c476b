# Activation checkpointing with dropout crashed `init`, or switched its trials off

**Found by** an independent test of tasks.

**How it showed.** With a buffer in the model, `init` ended with torch's `CheckpointError`. Without one, a layer that no batch reaches was decayed, and the held-out loss was 1.52 for PyTorch's 0.166.

**Cause.** Trial batches made their backward pass after the portable dropout had been taken away again, so the recomputation differed. Two of the three trials take an error for a bad record.

**Fix.** The backward pass is a part of the trial batch. It costs nothing.

**Test.** `test_trial_batches_may_recompute_their_dropout` in `tests/tasks/test_script_side_effects.py`.
