# `export --step` blamed the last step before a snapshot for a wrong hash

**Found by** reading, in an independent test, and then shown on a simulated peer's folder.

**How it showed.** A sound step was refused with "step 60 does not have its published state hash".

**Cause.** A step's hash is published in the next block, which the snapshot had passed. No hash counted as another hash.

**Fix.** The step before is checked, and the certified aggregate is applied to it, as for the newest step.

**Cost.** None.

**Test.** `test_the_last_step_before_a_hole_can_be_exported_although_its_hash_is_in_the_hole` in `tests/node/test_pruned_folders.py`.
