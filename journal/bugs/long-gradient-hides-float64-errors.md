# One long gradient hid the errors of float64 in all other tensors

**Found by** the differential test of generated scripts, once they had a weight with a constant gradient of 1.

**How it showed.** A script that relies on float32's rounding was widened, and its other weights ended 9% of their way from PyTorch's.

**Cause.** Founding held the whole gradient to 1%, but each tensor only to the 50% that exact arithmetic needs.

**Fix.** In float64 each tensor is held to 1% too, plus three times a nudge's effect. More such scripts become plain.

**Test.** `test_a_generated_script_ends_at_the_weights_of_its_own_loop`, with seed 6.
