# A successor founded in a new folder serves none of the earlier run's last steps

**Found by** an independent test of the fix in bugs/follower-downloads-the-model.md.

**How it showed.** After `init --from OLD --home NEW`, a member that had stopped a few steps early downloaded the whole model, and was told that it could not check it.

**Cause.** `LastSteps` served only from `earlier/`, which a new folder lacks.

**Fix.** The new folder notes the old one's path in `founded-from`, and its peer reads the steps there, once it has checked the run's id. We did not copy the old run into `earlier/`, since `init --undo` would then let one key vote in it from two folders.

**What remains.** If the old folder is moved or deleted, the member downloads the model as before, and is told so.

**Test.** `test_a_member_a_little_behind_follows_without_downloading_the_model[elsewhere]` in `tests/cli/test_stragglers.py`.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
