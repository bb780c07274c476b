# Leavers in a large swarm miss silent voters, and cannot hand over

**Found by** the project's own tests of leaving (K27, K32).

**How it showed.** Among 40 simulated peers, with 6 silent attackers and 4 to 6 crashes, leavers were still there after 60 s. A real peer then gives up, and takes the quorum with it. It has not been seen on real peers.

**Cause.** Each voter decides on a handover from its own count. One that keeps its link open and says nothing counts as present, and a poll asks only 16 voters. So some leavers go at once, and too few voters think a handover due for the rest.

**Open.** In a trial, polling every voter that had said nothing since a notice freed the leavers of 32 simulated swarms. But those polls grow with the square of the swarm, and two tests of leaving went over their bound. It is not in the product.

**Test.** `test_leavers_hand_over_beside_silent_and_dead_voters` in `tests/faults/test_stalls.py` is expected to fail. It shows the leavers that stay, and not a leaver that goes too soon.
