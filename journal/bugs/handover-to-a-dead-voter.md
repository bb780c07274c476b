# When all the others stop, they can hand over to a voter that has just died

**Found by** an independent test of the operator's tools, as a lead: four of five voters stopped at once, and made about 165 empty blocks. It repeated in three of three runs on real peers, if the fifth was dead and still had its seat. A review of 0.3.0 lists what remained as Z33.

**Cause.** The dead voter was the only one that had not left, so it got the seats alone.

**Fix.** A leaver keeps its seat until a quorum of the new voters has signed something since its notice. A member that was dead by then is never relied on.

**Limit.** A new voter can sign and then die. If the few seats that remain have no quorum without it, the run waits for it, even when the leavers come back.
No further check would help, since it can die after the last one. To the leavers, that looks just like a cut link behind which the new voters save steps.

**Tests.** `test_all_the_others_can_leave_beside_a_dead_voter` and the next one in `tests/faults/test_leaving.py`.
For what remains, `test_all_the_others_resume_although_their_heir_has_died` in `tests/faults/test_last_voters.py` is expected to fail.
