# A script's batches could depend on what only its loop provides

An independent test of the clients suspected these, and tests confirmed that `init` accepted each.

**Cause.** Nothing steps the script's scheduler, so a loss that reads `scheduler.last_epoch` stayed at step 0. Nothing calls a data set's `set_epoch`. And float64 buffers are rounded with the rest of the model, which moves an offset of 1.7 billion by up to 64.

**Fix.** `init` takes two trial batches, and repeats them with the scheduler at its end, with the buffers as they were built, and with the data set at its last epoch. It refuses by name if the loss or the lengths of the gradients change, by 0.01%, or for rounding by 1%. Refusing every read would have turned away scripts that only log the rate, and diffusion models with tables from NumPy.

**What two batches missed (Z12),** by a review of the known bugs: a dependence in rare batches, or only in the middle of the run, and a `set_epoch` inside a wrapper of the script's own.

In a run founded at revision 2 the scheduler now counts like a clock. Any batch that reads its step or rate is repeated with other readings, at founding and in the run. If the gradient differs, the peer signs nothing and says why. So a script that logs its rate in the loss computes each gradient twice. `init` also finds `set_epoch` in any attribute, and compares up to 512 batches of examples over all epochs. For three more seconds it then makes each batch of a pass in every epoch, which covers a small data set.

**The last fix.** A larger data set whose `set_epoch` changed none of those batches still passed. A new run now refuses any data set with that method, and any use of the scheduler. Buffers in float64 are left to [the test against the script's loop](../loop-test.md). The probes above are deleted.

**Tests.** `test_a_data_set_that_is_told_the_epoch_is_refused_within_any_wrapper` in `tests/tasks/test_script_over_time.py`, and `test_a_script_without_a_loop_is_held_against_a_usual_one` in `tests/tasks/test_script_loop.py`.
