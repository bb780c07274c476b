# A comparison with other noise stopped sound runs in float64

**Found by** an independent test of the fixes. It came with [the comparison](float64-loses-masks.md), and was never released.

**How it showed.** A script sampled actions with `Normal(...).sample()`, in a run founded by 0.3.0. An upgraded peer stopped at step 66, with gradients "106% off". New runs of such a script failed the same comparison at `init`.

**Cause.** `torch.normal`, and any draw in float64, gave other numbers on the two sides.

**Fix.** PyTorch's side takes the widened side's draws, in its own types. No gradient of a run changes.

**Test.** `test_a_comparison_has_the_same_noise_on_both_sides`.
