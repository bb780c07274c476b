# A certificate that only a liar had signed got into an honest ledger (I4)

**Found by** an independent test of catching up among liars.

**How it showed.** A member took a true snapshot from a liar, and trained on with the right model. `verify` then failed on its folder, with too few signers for the snapshot's first block.

**Cause.** A block's voters are named by its parent's seal. The first block has no parent in the snapshot, so its signers were taken for its voters.

**Fix.** A seal shows whether its block has changed the voters. If it has not, it names the block's own voters too. Otherwise the snapshot goes further back, to a block that has changed none or to the run's first.

**A rejected fix.** Always to fetch one more block, and not store it, would leave a peer that has just started from a snapshot unable to pass that snapshot on.

**Cost.** Now and then one more block. A peer whose oldest block changed the voters offers the base that needs this block only as a hop.

**Test.** `test_the_first_block_of_a_snapshot_needs_a_quorum_too` in `tests/faults/test_snapshots.py`, for both kinds of block.
