# After a divergence, one epoch of new data lasted over two

**Found by** an independent test of successors.

**How it showed.** `init --from` said that an epoch takes 273 steps, and founded a run of 602.

**Cause.** The epochs were counted from the last saved step, before the start had been chosen.

**Fix.** They count from the successor's start.

**Cost.** If that is not the last saved step, the file and its data are read a second time. The first reading stays, so that a mistake shows before the search for the best step.

**Test.** `test_epochs_of_new_data_count_from_the_best_step_of_a_diverged_run` in tests/cli/test_successor_starts.py.
