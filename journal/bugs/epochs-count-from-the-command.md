# Epochs of new data counted from the start of `amend`

**Found by** an independent test of the operator's tools (J5), on 00a47b9d.

**How it showed.** A voter accepted 600 steps late, and the run ended after a third of its new epoch.

**Cause.** A change holds an absolute length and schedule, but its step is known only once a quorum has agreed.

**Fix.** Such a file needs `--at-step` or a paused run, and is refused otherwise. A relative length was not chosen: every schedule would have to move with it, and members would agree to numbers that they cannot see.

**Cost.** The refusal comes after the data has been cut, since only that shows whether it is new. At revision 1, what is proposed in a pause stays pending if the members end that pause, and its epochs then count from the pause.

**Test.** `test_epochs_of_new_data_need_the_step_of_the_change`.
