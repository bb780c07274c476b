# A follower with a damaged last block was not asked, and saved steps got a second hash

**Found by** an independent test of [the fixes to successors](successor-in-another-folder-forks.md), from a lead of their author.

**How it showed.** Three of four members left in turn, and the organizer trained on. The first leaver founded a successor. The last leaver is asked before it follows, but with one bit flipped in its last step it was not. The organizer's steps were taken again in 2 of 4 runs.

**Cause.** Its view ended at the damage, a step early, so it passed for a member that had stopped before the founder.

**Fix.** It needs `--at-step` if damage hides blocks of its own that are later than the founder's last.

**A failed attempt.** To ask whenever damage hides the last step also stopped members that merely had a damaged ledger, which three tests require to follow.

**Cost.** The check believes the founder's height, as [the other checks of heirs do](successor-outvotes-the-heirs.md).

**Test.** `test_a_follower_whose_last_blocks_are_damaged_is_asked` in `tests/cli/test_last_vote.py`.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
