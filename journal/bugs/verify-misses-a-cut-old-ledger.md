# `verify` found no fault in an old ledger that had been cut or emptied

**Found by** an independent test of the migration. A folder had a run of format 5, its migration and a successor. It verified with none of the first run's 470 blocks.

**Cause.** Only the log was asked how far the old runs had come, and it is compared with the longest earlier ledger. It also rotates.

**Fix.** An old ledger must reach its own snapshot and its peer's last vote, as one of format 6 must.

**Limits of the fix.** If those records are deleted too, only the log can show it. Without that (Z16), the folder is the same as that of a peer which stopped earlier and then followed the successor, so no check can refuse one and pass the other. `verify` says how many earlier blocks and steps it found.

**Test.** `test_verify_sees_that_without_the_log_too` in tests/migration/test_command.py.
