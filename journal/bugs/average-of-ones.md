# An exact average of ones was not always one

**Found by** an independent test of tasks and data.

**How it showed.** A mask made by `avg_pool2d(mask, 11, 1, 5) == 1` was empty, for a loss of 0.12 against 0.0098.

**Cause.** Pools multiplied by a rounded reciprocal. So did the centre of a variance, and 41 ones had a deviation.

**Fix.** Both divide while a user's task is built or called.

**Cost.** A run that 0.3.0 founded keeps the fault, since its bytes must not change. Its successor is mended. An `ExactMode` outside those calls, as at a module's import, still multiplies, since no run is known there.

**Test.** `test_the_average_of_ones_is_one` in `tests/tasks/test_revised_tasks.py`. Its tests of stored runs pass on 0.3.0 too.
