# An exact run convicted an honest peer over a table outside the model (SC4)

**Found by** an independent test of scripts.

**How it showed.** A diffusion script computed its noise schedule at the top of its module. An old processor rounded 34 of the 500 entries otherwise, passed its test, and was convicted within 20 steps.

**Cause.** The second process repeated one batch, which read none of those entries.

**Fix.** The founder and the second process, which rounds as an old processor does, hash every array of floats that a batch can read outside the model. If one differs, the run is neither exact nor widened, and `init` names the table. Making it a buffer restores exactness.

At first `join` did not compare these hashes, for fear that a later change to the walk through the task's objects would turn honest members away. A new exact or widened run now records up to 256 of them by name, and a newcomer compares only the names that both have. It is refused with the table's name. The cost is that each build hashes its tables.

**Test.** `test_a_table_that_another_processor_rounds_otherwise_is_found_in_an_entry_that_no_batch_read` and `test_a_newcomer_whose_table_differs_in_an_entry_that_no_test_reads_is_turned_away` in `tests/tasks/test_other_machines.py`.
