# `clip_norm` leaves out the gradients of what the optimizer lacks

**Found by** an independent test of scripts.

**How it showed.** A script left its stem out of the optimizer, and clipped with `clip_grad_norm_(model.parameters(), 0.05)`. The run took longer steps, and succeeded with a loss of 0.370 for PyTorch's 0.412.

**Cause.** A swarm freezes those weights. In the script their gradients count towards the norm, and even pile up, since `optimizer.zero_grad()` does not clear them.

**Fix.** A first attempt refused `clip_norm` beside such weights. It also refused a script that clips only its optimizer's parameters, since both hand over the same objects. Now [the test against the script's loop](../loop-test.md) tells them apart, and refuses only the first. For a script without a loop, `clip_norm` means what the manual says.

**Test.** `test_a_norm_that_covers_what_the_optimizer_lacks_is_refused`, and the sound case `clipped_head`, in `tests/tasks/test_script_loop.py`.
