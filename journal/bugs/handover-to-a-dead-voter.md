# When all the others stop, they can hand over to a voter that has just died

**Found by** an independent test of the operator's tools, as a lead: four of five voters stopped at once, and made about 165 empty blocks. It repeated in three of three runs on real peers, if the fifth was dead and still had its seat. A review of 0.3.0 lists what remained as Z33.

**Causes.** There were two.

1. The dead voter is the only one that has not left, so it gets the next layout alone. It fails the roll call, and is then the latest absentee, so it got the floor's one seat again. `needs_handover` prefers one absent seat to five, so the leavers began one handover after another, until they gave up after 60 seconds.
2. A present voter's answer counted in the very block that held it. So whenever that layout was due, the next block might have begun it, and peers that stopped there waited after their restart to hear whether the dead voter had gone on alone (`coming_voters`). Nothing was lost.

**Fix.** Both are changes to the ledger's rules. Recovery and the size of the floor are as they were.

1. Where those present are no quorum of the floor, its other seats go first to absentees that the ledger has heard in the last 12 blocks. After one roll call the seats pass to leavers, as they do when all stop together.
2. An answer counts from the block after the one that holds it, as a newcomer's already did. Only a redraw still takes answers at once, from voters that the last block has shown alive. A layout whose voters are silent then cannot begin with the next block, so nobody has to ask them. This also covers the first deal, when the ledger cannot yet know that the voter is dead.

**Cost.** A layout begins one block later if its quorum is completed only in the block at which it is due.

**Open.** A voter that answers the roll call and then dies can still get the only seat. The others must then wait for it, since it may have gone on alone. No further roll call would help: the heir can die after the last one, and to the others that looks just like a cut link behind which it saves steps. In the simulator the window is one block, or 0.2 s. By the code, they also wait for one that died just before the deal, if they stop at the very next block and cannot rule out that it was a redraw.

**Failed attempts.** We first tried to call no further handover once the coming seats are all away and known to be dead. Real leavers then went after 17 seconds and 54 blocks. But in the simulator they stopped at a block where the layout was due, and did not resume.
Delaying the answers in redraws too kept a redraw straight after the deal from seating newcomers, which six cases in tests/faults/test_handovers.py showed.
We did not let recovery ignore the coming voters when no witness holds a lock, since that would have changed a rule that prevents forks.

**Tests.** The four from `test_all_the_others_can_leave_beside_a_dead_voter` on, in tests/faults/test_leaving.py, which failed without the fix. On real peers the four now stop after 15 blocks and 6 seconds, and resume without the fifth, also when they are killed during the handover.

For what remains, `test_all_the_others_resume_although_their_heir_died_after_its_roll_call` in `tests/faults/test_leaving.py` is expected to fail.
