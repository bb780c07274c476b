# `leave` succeeded while no remaining member held the saved steps (LG1)

**Found by** an independent test of the ledger and recovery.

**How it showed.** Two members left for good, and a third took over while it was still loading its task, or crashed as it did. Both commands exited with 0. Once their folders were deleted, about 1,150 steps were lost.

**Cause.** The leaver waited only for linked voters, and for at most a minute without a request. Both a lost link and the end of that minute counted as success. So did a Ctrl-C during that wait, and a leave after the run's end with nobody there.

**Fix.** A leave succeeds only [on evidence](../evidence-before-a-stop.md) that others hold its last step. Otherwise it says to keep the folder. The cost is that a leave after the run's end needs another member to be running.

**Test.** `test_the_last_member_with_the_model_does_not_leave_it_to_an_heir_that_lacks_it` and the two tests after it, in `tests/faults/test_debts.py`.
