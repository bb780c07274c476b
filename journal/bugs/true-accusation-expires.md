# A true accusation can expire, and its accuser pays

**Found by** a review of the known bugs (K15).

**How it showed.** With a third of the swarm down, or for an old round that most jurors no longer hold, a liar goes free and its honest accuser is suspended.

**Cause.** A case lasts a fixed number of blocks, whether or not its jurors can try it. The ledger cannot tell an untried true charge from a sham.

**Fix.** With a third down and the hostile casting no ballots, 31 of 60 jurors are left where a verdict needs 36. A hung jury is now followed by juries of 120, whose threshold is the least with odds under 1e-12 of being hostile.
A case that needs no exhibit, which is any case of an exact gradient or round, no longer suspends its accuser when it expires. That accuser owed the jurors nothing. It only stops being credible, or shams about old rounds could veto without end.

Such a sham could also name parameters that never existed, in a handover's block, which publishes no hash. The ledger now refuses that, and an input from before a successor's start.

**Cost.** Twice the jurors for a hung case.

**A second fix** (Z23). In a run of rounds, each peer writes the parameters of a step with an upheld case to its disk, and keeps them until that case ends. They count towards its limit, and come before all history that it can spare.
From revision 2 an expiry costs the accuser nothing if examiners have upheld the case, or if no other case of its own with exhibits has expired in 1,024 tries.

**What remained in format 6.** A case that too few can try still expires, or it would keep the run from ending. That happens if most disks have no room for one more copy of the parameters, or if all who hold its batch or exhibit stay away. An accuser whose exhibits fail to come twice is still suspended as an accuser. The ledger cannot tell it from one that brings shams without end.

**Gone with format 7.** Nobody accuses any more, so there is no case to expire and no accuser to suspend. A share that differs from a certified root is the evidence, as `test_a_liar_that_prevents_its_crews_certificate_is_convicted_by_a_trial` in `tests/protocol/test_evidence.py` shows. The tests of accusations went with format 6.
