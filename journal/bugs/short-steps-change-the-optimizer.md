# When fewer members came than expected, the optimizer changed in silence (US1)

**Found by** an independent test of a small collective, run as a new user would.

**How it showed.** Sixty members were expected and two came. A script's weights had a length of 2.73 in place of 3.18 under weight decay, and travelled 1.8 times too far under clipping. Rounds reached a loss of 2.29 in place of 2.11. Every peer exited with 0.

**Cause.** A short step's sum was divided by the full size, but the optimizer's settings stayed those of a full step.

**Fix.** From revision 2 the settings [shrink with the step](../short-steps.md), and rounds are averaged over the crews that are there. A script's crews fill its steps by default. A step's block is about two bytes longer. A run at revision 1 keeps its arithmetic until its members upgrade.

**Test.** `tests/parity/test_short_steps.py`.

**A second fix.** Two recipes still depended on how full their steps were, since the aggregate cannot tell noise from signal. At half steps, SGD that clips noisy gradients travelled 10% less, and AdamW with little noise 38% more. Now [fewer crews take more batches each](../short-steps.md#keeping-steps-full), so the turnout no longer shortens a step. The tests are `test_half_of_the_crews_train_the_model_of_full_steps_whatever_the_noise` and `tests/protocol/test_filling.py`.

**Open.** A step is still short if a job has a missing or failing batch, after two failed tries, if its batches are too large for the memory of its few crews, or if `job_batches` is 1. The shrunken settings apply to those. No expected failure shows this.
