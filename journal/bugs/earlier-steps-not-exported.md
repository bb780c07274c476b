# After a migration or a successor, an archive denied its earlier steps (J8)

**Found by** an independent test of the operator's tools.

**How it showed.** `export --step 50` said that the folder lacked that step, although all its packs were under `earlier/`.

**Cause.** Only the present run was read.

**Fix.** A step before the run's start is replayed from the ancestor that holds it, in any format, and checked against its published hash. Steps that a successor gave up are not offered.

**Cost.** None.

**Test.** `tests/migration/test_earlier_steps.py`, and `test_a_step_of_the_run_before_a_successor_is_exported` in `tests/cli/test_export_every.py`.
