# A folder that was known to be an old copy founded a successor unasked

**Found by** an independent test of the operator's tools.

**How it showed.** The organizer's backup was of step 40, when it was the only voter, and all trained on to 62. After the restore, `join` rightly waited. But `init --from` succeeded, and the successor gave steps 41 and later a second hash.

**Cause.** Founding read only the folder's last block, in which it had no heirs. It ignored the marks, and the doubt that a start had saved.

**Fix.** A folder whose ledger counts as lost, or whose outer mark shows a later vote, founds only with `--at-step`.

**Cost.** Such a founder must compare `status` and name the step. A copy that is behind by no vote, as one from just before another successor or after a reboot, is still not asked.

**Test.** `test_a_folder_that_is_known_to_be_old_founds_only_on_its_owners_word` in `tests/cli/test_restores.py`.
