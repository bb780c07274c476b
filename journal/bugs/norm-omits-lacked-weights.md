# `clip_norm` leaves out the gradients of what the optimizer lacks

**Found by** an independent test of scripts.

**How it showed.** A script left its stem out of the optimizer, and clipped with `clip_grad_norm_(model.parameters(), 0.05)`. The run took longer steps, and succeeded with a loss of 0.370 for PyTorch's 0.412.

**Cause.** A swarm freezes those weights. In the script their gradients count towards the norm, and even pile up, since `optimizer.zero_grad()` does not clear them.

**Open.** An attempt refused `clip_norm` beside such weights. It also refused a script that clips only its optimizer's parameters, which trains as in PyTorch: both hand over the same objects, and a swarm never sees the loop. To count those gradients, peers would have to compute, send and check them. Freezing the stem in the script makes both agree. `test_a_norm_that_may_cover_what_the_optimizer_lacks_is_refused` in `tests/tasks/test_script_side_effects.py` is a strict expected failure.
