# A new invitation did not expose a second ledger that a peer already held

A simulated lost disk [followed a liar's ledger](lost-disk-follows-a-past-only-voter.md) past the height that the true one had reached. It then started with an invitation that named the true block of that height, and resumed on the liar's ledger.

**Cause.** Only a block that arrived was compared with the invitation. For stored blocks, `Chain.anchored` went by the height alone.

**Fix.** A start compares the stored block, and its members with those that the invitation names, before it takes part. At a difference it stops and deletes nothing, since any member can write an invitation:
a join with a true one goes on. Once the block is pruned, only the members are compared.

**Test.** `test_a_peer_does_not_resume_on_a_ledger_that_contradicts_its_new_invitation` in `tests/faults/test_invited_blocks.py`.
