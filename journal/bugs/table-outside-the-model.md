# An exact run convicted an honest peer over a table outside the model (SC4)

**Found by** an independent test of scripts.

**How it showed.** A diffusion script computed its noise schedule at the top of its module. An old processor rounded 34 of the 500 entries otherwise, passed its test, and was convicted within 20 steps.

**Cause.** The second process repeated one batch, which read none of those entries.

**Fix.** The founder and the second process, which rounds as an old processor does, hash every array of floats that a batch can read outside the model. If one differs, the run is neither exact nor widened, and `init` names the table. Making it a buffer restores exactness.

**Open.** `join` does not compare these hashes. They follow from a walk through the task's objects, and any later change to that walk would turn honest members away. So a processor that differs where the old one does not is still found only by its gradients. No fix was tried, and no test shows it.

**Test.** `test_a_table_that_another_processor_rounds_otherwise_is_found_in_an_entry_that_no_batch_read` in `tests/tasks/test_other_machines.py`.
