# Leavers in a large swarm miss silent voters, and cannot hand over

**Found by** the project's own tests of leaving (K27, K32). A review of 0.3.0 lists what remained as Z35.

**How it showed.** Among 40 simulated peers, with 6 silent attackers and 4 to 6 crashes, leavers were still there after 60 s. A real peer then gives up, and takes the quorum with it. It has not been seen on real peers.

**Cause.** Each voter decides on a handover from its own count. One that keeps its link open and says nothing counts as present, and a poll asks only 16 voters. So some leavers go at once, and too few voters think a handover due for the rest.

**Fix.** If the ledger has stood still for 2 s after a notice, each voter polls all the others, linked or not, so that they count alike. An earlier trial polled at once and every second, and two tests of leaving went over their bound.
Those pass now, unchanged.

**Limits of the fix.** The polls grow with the square of the swarm, so above 100 voters each still asks a sample of those to which it has no link. There a leaver can still miss silent voters, which matters only with nearly a third of them gone.
That is a choice for cost, and no limit of the design. But no failure is known any more. With the full poll switched off, every leaver went in time in 14 simulated schedules of 20 and 40 peers, with 15% silent and up to 7 dead. Blocks went on in all eight where we looked. Among 106, with 15 silent and 12 dead, all 11 leavers went within a minute and blocks went on, in one simulated run. So this is not listed as open.

**Test.** `test_leavers_hand_over_beside_silent_and_dead_voters` in `tests/faults/test_comings_and_goings.py`. It shows the leavers that stayed, and not a leaver that goes too soon.
