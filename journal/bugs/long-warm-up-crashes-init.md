# A long warm-up crashed `init`

**Found by** an independent test of training against plain PyTorch (T9).

**How it showed.** A `LambdaLR` that rises for 4,000 steps and then falls ended `init` with a `ValueError`.

**Cause.** The check of a schedule's length looked for a point at the peak, but the recorded points only pass near it.

**Fix.** It begins at the highest recorded point, which costs nothing.

**Test.** `test_a_schedule_whose_peak_is_not_among_its_recorded_points_is_taken`.
