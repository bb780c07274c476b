# `join` migrated to before a committed step, and the swarm took that step again (J1)

**Found by** an independent test of the operator's tools.

**How it showed.** Four peers of format 5 died together. One had applied step 36, and the others had only voted for it. After plain `join` with the new release, the three trained on from step 35. Step 36 had two hashes.

**Cause.** Any voter founded the successor by itself, on the ground that a quorum at one step rules out a later one. But that quorum's votes may have reached the leader before its certificate reached them.

**Fix.** A folder whose stored record has a precommit beyond its ledger founds nothing. Nor does it follow a successor of its own step that has not begun, since its vote could then begin it. Every committed block has a quorum of such folders, so the rest cannot go on. This holds for any block and not only for a step, because a block can hand the seats to others who then train.

**Cost.** After a general crash during a vote, owners must compare their steps and run `migrate` if no member that can be dialled has committed the block. Otherwise the rest [fetch it from that one](followers-trust-a-migration.md).

**Test.** `test_a_voter_whose_vote_may_have_committed_a_step_neither_founds_nor_follows_before_it` in `tests/migration/test_automatic.py`, for formats 3 to 5.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
