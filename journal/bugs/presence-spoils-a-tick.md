# An old presence made an honest leader's block invalid

**Found by** a simulated day under `last-moment`, in which a leader rejected its own block.

**Cause.** A presence is stale after six ticks. The leader chose its entries before its block's tick was counted, and voters checked them after. So any member could cost a leader its round.

**Fix.** Both go by the ticks before the block.

**Test.** `test_a_presence_that_a_leader_accepts_is_not_too_old_for_its_block` in `tests/faults/test_nights.py`.
