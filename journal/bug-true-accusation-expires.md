# A true accusation can expire, and its accuser pays

**Found by** a review of the known bugs (K15).

**How it showed.** With a third of the swarm down, or for an old round that most jurors no longer hold, a liar goes free and its honest accuser is suspended.

**Cause.** A case lasts a fixed number of blocks, whether or not its jurors can try it. The ledger cannot tell an untried true charge from a sham.

**Open.** No fix has been tried. The test covers jurors that no longer hold the parameters, and not a third of the swarm being down.

**Test.** `test_a_true_accusation_outlasts_jurors_who_cannot_try_it` in `tests/faults/test_honest_losers.py` is expected to fail.
