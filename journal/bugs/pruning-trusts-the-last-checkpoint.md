# Pruning deleted the last sound checkpoint

**Found by** reading, in an independent test of storage.

**How it showed.** In a test, a former archive whose newest checkpoint had rotted was given a small limit, and could then load no model.

**Cause.** Pruning deleted older checkpoints without reading the one that stayed. It also deleted a damaged pack of the step with the lowest loss.

**Fix.** Before the last but one goes, the last is hashed. If it fails, the newest sound one stays too, even over the limit. A peer at its least disk so reads each checkpoint once.

**Test.** `test_pruning_spares_an_older_checkpoint_if_the_one_that_would_stay_is_damaged` in `tests/node/test_pruned_folders.py`.
