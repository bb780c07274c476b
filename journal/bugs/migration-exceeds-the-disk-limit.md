# A migrated folder went over `--disk-gb` until its first checkpoint

**Found by** an independent test of the operator's commands. With a limit of 250 MB, a full folder grew to 306 MB.

**Cause.** `migrate` does not make room as `init --from` does, and the peer prunes `earlier/` only once it writes a checkpoint.

**Fix.** In a folder without room for both runs, `migrate` first prunes the old one. `make_room` was not safe here: it keeps the last whole checkpoint, but one of format 4 may not add up to its step,
a follower may have no new copy, and a run whose loss has blown up needs its older steps. So a migration keeps the checkpoint from which it has just replayed the last step. It prunes nothing if that step's loss has
blown up or cannot be measured, if the successor gives up steps, or if the ledger is damaged. Such a folder is still pruned only at its first checkpoint.

**Tests.** `test_a_migration_makes_room_in_a_full_folder` and the test after it in tests/migration/test_command.py.
