# A restored backup's `export` replaced a later export

**Found by** reading, in an independent test of the operator's tools.

**How it showed.** A backup of step 10 wrote over the run's export of step 20, which after a lost disk may be the only copy.

**Cause.** [The guard](export-writes-an-old-model.md) held only for a folder that lacks steps of its own ledger. A backup lacks none.

**Fix.** It holds for every folder. `--step` still writes the step that it names.

**Test.** `test_a_restored_backup_replaces_a_later_export_only_if_its_step_is_named` in `tests/cli/test_export.py`.
