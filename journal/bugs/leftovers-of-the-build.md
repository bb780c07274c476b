# A weight that was listed twice, and a gradient from the build, were mishandled

**Found by** an independent test of scripts.

**How it showed.** An optimizer that lists a tied weight twice steps it twice in PyTorch. The swarm stepped it once, and ended at a loss of 0.57 for PyTorch's 0.47. A script that tried one backward pass before its loop was refused as keeping state between calls.

**Cause.** A run's optimizer holds each weight once. The `grad` that the build left was added to the first batch's, as if the task had made that pass in the batch.

**Fix.** `init` refuses a weight that is listed twice, by name. A task begins with no `grad` on its trainable weights, which is how every later call already began.

**Cost.** A stored run with such an optimizer goes on, but needs the edit before it reads its script again for an amendment or a successor.

**Tests.** `test_an_optimizer_may_not_step_a_weight_twice` and `test_a_backward_pass_before_the_training_reaches_no_gradient` in `tests/tasks/test_script_side_effects.py`.
