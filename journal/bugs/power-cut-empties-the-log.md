# After a power cut, `verify` called a latecomer's sound folder faulty

**Found by** an independent test of the core, on real peers. It came with the fix for [a new log](loss-passes-for-pruning.md).

**How it showed.** A newcomer joined from a checkpoint and lost power seconds later. Its log came back empty. From then on `verify` missed "the aggregate of step 51", which it had never had.

**Cause.** A log whose first start already has a ledger counts as lost, and excuses no missing step. But no line was ever synced.

**Fix.** The lines that excuse missing steps are synced, with the folder: `started`, `repaired` and `pruned`. To lose any other only lowers what the folder is held to.

**Cost.** Two syncs for each such line. A folder whose log is deleted still needs `join --repair` before it verifies.

**Test.** `test_a_line_that_excuses_missing_steps_outlasts_a_power_cut` in `tests/node/test_records.py`.
