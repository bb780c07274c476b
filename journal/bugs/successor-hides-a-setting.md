# A successor's founder could change settings that members were not shown

**Found by** an independent review of the code (X1), on 00a47b9d.

**How it showed.** A hostile founder made `optimizer.flags` cover all weights, so steps snapped them to 0 or 1. Members saw the list of an honest successor, and the loss rose fourteenfold.

**Cause.** The list was made by hand, and left out `flags`, `spans`, most of the task, the calibration and the revision. There were more ways to hide: a `local_optimizer` in a run without rounds covered the whole optimizer, an option called `name` covered the task's name, and "the data is new" covered another pretrained model. Amendments that a member caught up with on the way counted as already seen.

**Fix.** Every field of `Run` is listed unless it is named as worded, derived or exempt. A member refuses flags among the trained weights, and spans that do not follow from the groups. It is told of a return to earlier rules, and of a radius that has shrunk a hundredfold.
An independent test of the fixes read that a founder could still drop the tests of machines unseen. A member is now told of more environment variables, and of fewer needed files or references. A founder that called all six other members absent could take no step alone.

**Cost.** The list of an honest successor can be a line or two longer. A migration from format 3 [compares less](format-3-migration-hides-settings.md).

**Test.** `tests/node/test_changes.py` edits each field in turn, and fails on a field without a class.
