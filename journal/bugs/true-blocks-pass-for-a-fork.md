# Two true blocks passed for two ledgers, and an honest peer exited (I2)

**Found by** an independent test of catching up among liars.

**How it showed.** One liar offered a returning member the true states after a beat and after the next step. The member exited with "members have signed two ledgers of this run". There was one ledger.

**Cause.** Proved blocks were compared by their `hashed_step`, which many blocks of one ledger share.

**Fix.** Two proved blocks are rivals only if they have one height, or publish different hashes for one step. An offer whose block publishes no checkpoint is ignored.

**A wrong guess.** To ignore blocks without a checkpoint seemed to be enough. But a pause or a redraw publishes the same checkpoint in several blocks, and the test uses such a pair. To compare heights alone would have missed a real fork whose two bases of a step lie at different heights.

**Cost.** None.

**Test.** `test_two_true_blocks_of_one_step_are_not_taken_for_two_ledgers` in `tests/faults/test_snapshots.py`.
