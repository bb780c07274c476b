# A script's single numbers in float64 were compared in float32

**Found by** an independent test of the fixes, in one process. It came with [the masks' fix](float64-loses-masks.md), and was never released.

**How it showed.** With times in float64, `times[5] > times[2]` was false. `init` would make such a run plain, if one of its batches showed that.

**Cause.** A tensor without axes never had a say in a call's type. In torch it has one where no array of floats takes part.

**Fix.** The rule is now torch's.

**Open.** Values that a batch itself makes in float64, with `.double()` or a `dtype`, are still compared in float32, since `x.dtype` also gives float64 in a widened script. `init` makes such a run plain, unless only rare batches differ.

**Test.** `test_masks_and_labels_are_those_of_pytorch`, with an expected failure.
