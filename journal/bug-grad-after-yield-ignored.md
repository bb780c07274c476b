# What a task does to `.grad` after a `yield` is ignored

**Found by** an independent test of the fixes to scripts and arithmetic.

**How it showed.** A mask that `batch_loss` applied to `weight.grad` after yielding its loss had no effect. It worked on dad6e3a, although no document promised it.

**Cause.** The [fix for `zero_grad()`](bug-zero-grad-in-the-loss.md) clears each `grad` before the generator resumes. That fault was the worse one, so the fix stays. A hook on the tensor works.

**Open.** No fix has been tried.

**Test.** None yet.
