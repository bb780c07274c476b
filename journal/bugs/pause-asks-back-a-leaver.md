# A pause asks back a member that has left for good

**Found by** [an independent check](../independent-check.md) of real peers, in a swarm where three voters lost their disks.

**How it showed.** The pause said "Ask the owners of peer 3 to come back", although the ledger recorded that peer 3 had left for good. The advice now leaves such members out.

**Cause.** `recovery._advice_about` named every silent voter, and a leaver stays a voter until the next layout. In the simulator it shows among 4, 6 and 10 peers if the leaver stops and the disks are lost in that interval, and not after a completed leave. We did not trace the real swarm's case.

**Test.** `test_a_pause_does_not_ask_back_a_member_that_has_left_for_good` in `tests/faults/test_leaving.py`.
