# A folder that was known to be an old copy founded a successor unasked

**Found by** an independent test of the operator's tools.

**How it showed.** The organizer's backup was of step 40, when it was the only voter, and all trained on to 62. After the restore, `join` rightly waited. But `init --from` succeeded, and the successor gave steps 41 and later a second hash.

**Cause.** Founding read only the folder's last block, in which it had no heirs. It ignored the marks, and the doubt that a start had saved.

**Fix.** A folder whose ledger counts as lost, or whose outer mark shows a later vote, founds only with `--at-step`.

**Cost.** Such a founder must compare `status` and name the step.

**A copy that is behind by no vote.** An independent test of the fix restored a backup from just before a successor, and founded again unasked. Now the outer mark also counts if it was set aside or disowned for the folder in that place.
So an `init --from` that is killed at the moment at which it commits can need `--at-step` when it is run again.

**What remained.** A copy is not asked if the machine has no outer mark for it and no `join` has found it old: after a reboot, or on another machine. Nor is a copy in another place that is behind by no vote.
Such a folder looks like one that was never restored. Asking every founder that is unproven would close this, as `--moved` does for `join`, but would change every `init --from` after a reboot or a move. That has not been tried.
`test_so_does_one_that_is_restored_at_a_reboot` in `tests/cli/test_restores.py` was expected to fail, until the root fix replaced it.

**Root fix.** [A successor now claims nothing](../successors-claim-nothing.md), so an old copy may found one. It is another run, and replaces no step. A member that is ahead is told so, and keeps its last step even if it follows with a full disk.

**Test.** `test_a_backup_that_is_restored_at_a_reboot_founds_a_run_that_replaces_no_step` in `tests/cli/test_new_runs.py`.
