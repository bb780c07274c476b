# A script's batches could depend on what only its loop provides

An independent test of the clients suspected these, and tests confirmed that `init` accepted each.

**Cause.** Nothing steps the script's scheduler, so a loss that reads `scheduler.last_epoch` stayed at step 0. Nothing calls a data set's `set_epoch`. And float64 buffers are rounded with the rest of the model, which moves an offset of 1.7 billion by up to 64.

**Fix.** `init` takes two trial batches, and repeats them with the scheduler at its end, with the buffers as they were built, and with the data set at its last epoch. It refuses by name if the loss or the lengths of the gradients change, by 0.01%, or for rounding by 1%. Refusing every read would have turned away scripts that only log the rate, and diffusion models with tables from NumPy.

**What two batches missed (Z12),** by a review of the known bugs: a dependence in rare batches, or only in the middle of the run, and a `set_epoch` inside a wrapper of the script's own.

In a run founded at revision 2 the scheduler now counts like a clock. Any batch that reads its step or rate is repeated with other readings, at founding and in the run. If the gradient differs, the peer signs nothing and says why. So a script that logs its rate in the loss computes each gradient twice. `init` also finds `set_epoch` in any attribute, and compares up to 512 batches of examples over all epochs. For three more seconds it then makes each batch of a pass in every epoch, which covers a small data set.

**Open.** A larger data set whose `set_epoch` changes none of those batches passes, and the run then trains on other examples than the script would. Buffers are tried only in scripts. To repeat the comparison on each batch of the run was not tried.
One case of `test_an_example_that_changes_in_one_epoch_only_is_refused` in `tests/tasks/test_script_over_time.py` is a strict expected failure.

**Tests.** `tests/tasks/test_script_over_time.py`, `tests/tasks/test_generated_scripts.py`, and `test_a_batch_that_depends_on_what_a_swarm_lacks_is_refused` and `test_the_same_things_are_accepted_where_they_make_no_difference` in `tests/tasks/test_script_like_pytorch.py`.
