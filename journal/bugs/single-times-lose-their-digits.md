# A script's single numbers in float64 were compared in float32

**Found by** an independent test of the fixes, in one process. It came with [the masks' fix](float64-loses-masks.md), and was never released.

**How it showed.** With times in float64, `times[5] > times[2]` was false. `init` would make such a run plain, if one of its batches showed that.

**Cause.** A tensor without axes never had a say in a call's type. In torch it has one where no array of floats takes part.

**Fix.** The rule is now torch's.

**A batch's own float64.** Values that a batch made with `.double()` or a `dtype` were compared in float32 too, since `x.dtype` also gives float64 in a widened script. `tasks/pytorch/casts.py` now tells the two apart by the call: it is `.double()`, or it names `float64`, `double` or a global that holds that type. Data enters with its float32 value. The first attempt broke `y.double().to(y.dtype)`, so a cast back to a widened tensor's type now counts as `.float()`.

**Open.** A type that reaches the call through a local variable or an attribute is still taken for float32. `init` makes such a run plain, unless only rare batches differ.

**Test.** `test_masks_and_labels_are_those_of_pytorch`, and `tests/tasks/test_generated_scripts.py`.
