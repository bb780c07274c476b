# Damage to the event log held back exports, and ended a start

**Found by** an independent test of the fixes.

**How it showed.** One bit turned a logged step 10 into 90. `join --export-every 10` then trained from step 15 to 60, exported only the last, and exited with 0.
With a read error in either file of the log, `join`, `join --repair` and `export` ended with "Input/output error", and named no file.

**Cause.** A peer logged each step up to the highest in its log as `replayed`, and the exporter waits for `applied`. Most readers of the log outlast only a missing file.

**Fix.** The peer goes by the log's latest `applied` line, and the exporter heeds replayed steps too.

**Cost.** None.

**A bad sector** in the log now reads as zeros, which spoil only its own lines. Without the line that a peer gave up, `init --from` asks for `--at-step`. Without that of a request to join, `leave` has [a second record](leave-overtakes-a-request-to-join.md).

**Tests.** `test_a_step_that_damage_has_raised_in_the_log_hides_no_later_one` and `test_an_unreadable_old_log_stops_no_start` in `tests/cli/test_one_damaged_file.py`, and [the sweep](one-damaged-file.md).
