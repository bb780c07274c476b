# Seven faults of the dashboard

**Found by** an independent test of the dashboard, in Chromium, on two runs of six members and a watcher.

**How it showed.**

1. A suspension cannot be checked. Neither the page nor `verify` gives its evidence or its length, and three convictions of one member were listed as two.
2. In a pause, a watcher called healthy members missing, and once overlooked a frozen one. The organizer's page was right.
3. The chart of a step's time gave computing 35% where the jobs had taken 49%, and booked the difference as "apply".
4. `swarmgrad amend --accept`, as the page gives it, fails for a peer that was started with `--home`. The commands for resuming name no folder either.
5. On a phone, the names in the table of peers break every few letters while a member is suspended.
6. A metric's chart loses the keyboard's focus at each new value.
7. Some labels mislead. A run in which all batches count gets an axis from 100% to 150%. Some events appear as one bare word. A paused run's speed and a resting peer's share of used work are not marked as old. The page gives the share of training without that of exchanging and waiting.

**Cause.**

1. `node/overview/bans.py` gathers evidence only for bans, and `Log._note` drops an event that equals the one before.
2. A watcher has no link to members without an open port. `watch` in `protocol/links.py` counts either all of them as missing or none.
3. `split` in `node/overview/timing.py` takes a job's overlap from "exchange", and never from "apply".
4. The commands are fixed strings, in the page and in `status`.
5. The column of names appears to shrink to make room for the badges. That has not been confirmed.
6. The page builds the section of metrics anew.
7. These have not been traced.

**Open.** All seven remain. These tests in `tests/monitoring/test_misleading_reports.py` are expected to fail, one for each of the first four. The last three faults have no test.

1. `test_each_conviction_of_a_member_is_listed`, which does not cover the missing evidence.
2. `test_a_watcher_calls_no_healthy_voter_missing`.
3. `test_a_job_that_runs_while_a_step_is_applied_counts_as_computing`.
4. `test_the_command_for_consent_names_the_peers_folder`, which reads the command from `status`.
