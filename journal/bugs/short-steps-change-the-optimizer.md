# When fewer members came than expected, the optimizer changed in silence (US1)

**Found by** an independent test of a small collective, run as a new user would.

**How it showed.** Sixty members were expected and two came. A script's weights had a length of 2.73 in place of 3.18 under weight decay, and travelled 1.8 times too far under clipping. Rounds reached a loss of 2.29 in place of 2.11. Every peer exited with 0.

**Cause.** A short step's sum was divided by the full size, but the optimizer's settings stayed those of a full step.

**Fix.** From revision 2 the settings [shrink with the step](../short-steps.md), and rounds are averaged over the crews that are there. A script's crews fill its steps by default. A step's block is about two bytes longer. A run at revision 1 keeps its arithmetic until its members upgrade.

**Test.** `tests/parity/test_short_steps.py`.

**Open.** Two recipes still depend on how full their steps are, since the aggregate cannot tell noise from signal. At half steps, SGD that clips noisy gradients travels 10% less than with full ones, and AdamW with little noise 38% more. Four real members whose AdamW steps had three eighths of their batches ended 24% of the weights' length away from PyTorch's full steps. Only a sum that is kept until a full step's batches have come would be exact. It adds a vector to the memory and to every checkpoint, and was not built. `test_half_steps_travel_as_far_as_full_ones_whatever_the_noise` is the expected failure.
