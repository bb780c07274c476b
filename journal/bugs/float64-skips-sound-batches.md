# A batch that failed only in float64 passed for a bad record

**Found by** an independent test of training against plain PyTorch (T5).

**How it showed.** A detector added `torch.tensor(0.0, requires_grad=True)` for a clip without objects. All such clips were skipped, and the run succeeded with a loss of 0.62 against 0.001.

**Cause.** No operator makes that leaf, so it stayed in float32 while its gradient was widened. Only [exact runs](empty-selection-skipped.md) asked whether a failing batch works in PyTorch.

**Fix.** Widened runs ask that too. If it works there, `init` makes the run plain, and a peer stops with the cause. New runs also widen such a leaf. A bad record now costs one more pass for each attempt.

**Test.** `test_a_batch_that_fails_only_in_float64_is_no_bad_record` and `test_masks_and_labels_are_those_of_pytorch`.
