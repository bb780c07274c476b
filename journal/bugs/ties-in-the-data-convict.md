# In float64, a tie in the data convicted honest peers

**Found by** an independent test of training against plain PyTorch (T2).

**How it showed.** A script chose neighbours with `cdist` and `topk`. Old processors broke ties otherwise and were convicted, and with two among four the run paused.

**Cause.** A judge [shook](ties-convict-in-float64.md) only the sums that a weight enters, to keep caches clean. So it was sure. `init` accepted any task with one steady batch.

**Fix.** All sums are shaken, with distances, variances and Fourier transforms. Only sums of whole numbers without a weight are spared, or a truncated count would make every judge unsure. A shaken value that stays in a cache [has the task built anew](float64-loses-masks.md). `init` shakes up to 35 batches, and makes the run plain if over a quarter are unsteady.

**Cost.** More runs are plain, and `init` takes six more gradients and up to three seconds. In a stored run with such ties, judges acquit liars on those batches too.

**Test.** `test_a_judge_doubts_a_tie_in_the_data_but_not_a_count` and `test_a_script_that_float64_would_change_is_plain`.
