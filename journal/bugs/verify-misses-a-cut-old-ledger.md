# `verify` found no fault in an old ledger that had been cut or emptied

**Found by** an independent test of the migration. A folder had a run of format 5, its migration and a successor. It verified with none of the first run's 470 blocks.

**Cause.** Only the log was asked how far the old runs had come, and it is compared with the longest earlier ledger. It also rotates.

**Fix.** An old ledger must reach its own snapshot and its peer's last vote, as one of format 6 must.

**With those records deleted too (Z16),** only the log could show it. A folder now notes its ledger's height in a file's name as it goes over to another run. We had thought that no check was possible, which holds only for a folder that an earlier release has moved on.

**Test.** `test_verify_sees_that_without_the_log_too` in tests/migration/test_command.py, and `test_verify_sees_an_earlier_ledger_that_was_cut_with_its_votes_and_the_log` in tests/cli/test_earlier_runs.py.
