# The exact gradient of `cdist` is far off if some points are distant padding

**Found by** an independent test of the fixes to scripts and arithmetic, in one process only.

**How it showed.** With padding points at 100 the error was 30%, against 1% on dad6e3a, where it was 8% on other samples.

**Cause.** There were two. The points were centred on their mean, which the padding carried far from all of them. And the backward pass of a stack of points used the coarse product for stacks, whose error follows the largest point. Mending only the first left the test failing.

**Fix.** Nothing is centred. Each point is rounded to whole numbers in its own unit, of about 24 bits, and float64 holds every partial sum. The backward pass takes the finest product. No kernel changed.

**Cost.** The forward pass is a float64 product, which is slow on a consumer's GPU.

**Test.** `test_distances_owe_nothing_to_far_points_or_to_the_origin` in `tests/tasks/exact/test_like_pytorch.py`.
