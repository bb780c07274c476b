# A slow member could hold a migrating folder for all the blocks that it lacked

**Found by** an independent test of the fixes to forks and trust.

**How it showed.** A simulated member that took a minute for each true block was asked for all of them. Up to 1,024 are fetched, and meanwhile the folder asks nobody else and does not see that enough have migrated.

**Cause.** Each question had a time limit, but a member's turn had none.

**Fix.** After a minute no further block is asked of that member. The blocks are kept, and the search begins again.

**Test.** `test_a_slow_member_holds_a_folder_for_one_turn_and_not_for_all_its_blocks` in `tests/migration/test_automatic.py`.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
