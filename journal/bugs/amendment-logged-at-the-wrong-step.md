# A peer that caught up logged amendments at the wrong step

**Found by** an independent test of a recorded load (E5), on 00a47b9d.

**How it showed.** Three logs had `amended` at step 59, and that of a peer which had been away at 70. Of several amendments, such a peer logged only the last.

**Cause.** The event was written after a whole page of blocks.

**Fix.** It is written after each block. After a snapshot, each change of settings is logged with the step that the state keeps for it. The state keeps none for a bare pause or resumption, or for one that has lapsed, whose step is then `null`. The first fix gave those the snapshot's step.

**Cost.** None.

**Test.** `test_a_peer_that_catches_up_logs_each_amendment_at_its_own_step` and `test_a_peer_logs_no_step_that_a_snapshot_does_not_tell` in `tests/faults/test_amendments.py`.
