# `verify` passed an earlier run that 0.5.0 had left, and blamed a sound successor

**Found by** an independent test of the fixes to `verify`.

**How it showed.** 0.5.0 founded a successor, and 21 steps of the earlier run were then deleted. `verify` found no fault, even when it was given that run's path, where 0.5.0 itself had named the loss. And on a machine without the task's module, `verify` ended with an error on a sound folder that 0.5.0 passed.

**Cause.** A kept run was held only to its inventory, which 0.5.0 does not write. The comparison of a successor with its source computed the source's first parameters, and let the task's error through.

**Fix.** A kept run of today's format without an inventory is held to the part of its peer's log that ends where the peer left it. Once the log has turned over, such a run's missing steps can only be listed as not recomputed. A source whose model cannot be computed is reported as not checked.

**Test.** `test_a_run_that_was_left_without_an_inventory_is_held_to_its_peers_log` and `test_a_successor_is_not_blamed_where_its_sources_task_is_not_installed`.
