# A schedule for accumulated gradients ended after a quarter of the run

**How it showed.** 96 of 128 steps had a rate of zero, and nothing said so.

**Cause.** A swarm steps the scheduler for each batch, and the script's loop did so for every fourth. A forgotten `schedule_by_epoch` is the same mistake.

**Fix.** `init` refuses a schedule that ends within two thirds of the run, and explains both causes. It ends where every group's rate stays under a millionth of its peak, or at the length that the scheduler names. A tail of zeros alone would miss the cosines, which rise again past their end.

**Not chosen.** Stretching the schedule by itself would be a guess, and would hide that a step has fewer batches than its author meant.

**A regression,** found by [an independent test](../review-of-data-fixes.md). The fix also refused schedules that are stepped once an epoch, such as `StepLR(7, 0.1)` or `CosineAnnealingLR(10)` over 100 epochs, and advised the `schedule_by_epoch` that they had. Neither cause applies there, and the swarm does just what the script's loop does, so they pass again. A short cosine inside a `ChainedScheduler` was missed, and is now refused.

**Hand-written functions** name no length. One that rises again cannot be told from warm restarts, nor one that ends on a floor from a step schedule. So `init` asks: it refuses one that is at its lowest within two thirds of the run, until its author gives `schedule_by_epoch`. `False` says that it is right as it is.

**Tests.** `test_a_schedule_for_far_fewer_steps_than_batches_is_refused` and the next in `tests/tasks/test_script_like_pytorch.py`.
