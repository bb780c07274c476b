# `leave` could answer while the peer's own request to join was pending

**Found by** an independent test of the operator's tools.

**How it showed.** In a slow step a volunteer ran `join`, stopped it and ran `leave`. That said that it had never joined, or that it had left. The next block put its key on the roll.

**Cause.** Voters hold a request for the next block, and `Farewell` read only committed blocks.

**First fix.** `leave` waited until the request was stale. That took `absence_blocks`, which is hours in slow steps. And a run that has not begun makes no blocks, so there a liar could enter the request at any time.

**Fix.** A peer logs the height of each request to be put on the roll. `leave` asks its ledger whether a block could still take that request. If so, it has a fresh one entered and then leaves, which voids the old one at once.

**Cost.** Such a leave takes two blocks, fails during a pause, and uses up the invitation.

**Without the log (Z16),** a folder did not know of its request. If it has blocks from before its log, it now takes it that it asked at the last of those (`test_a_leave_voids_a_request_whose_log_is_lost`).

That missed a plain `leave`, which has begun a new log by the time that it looks. It also missed a folder without a block, and a line that a full disk or a bad sector had cost. So the height is now also in the name of an empty file, which is synced before the request leaves (`test_a_leave_knows_of_a_request_to_join_without_the_log` in tests/cli/test_one_damaged_file.py).

**Tests.** `test_a_leave_waits_for_a_request_to_join_that_the_voters_still_hold` and `test_a_request_that_a_liar_has_held_back_admits_nobody_who_has_left` in `tests/faults/test_leaving_among_liars.py`.
