# A folder could not follow a second successor of the same run

**Found by** the full CI. It came with the check for [heirs who have trained on](successor-outvotes-the-heirs.md).

**How it showed.** `follow` said that the folder of the earlier run "has no key".

**Cause.** That check read the peer's key from the folder with the old ledger. After a first successor, that folder holds none.

**Fix.** The follower passes its own key. That costs nothing.

**Test.** `test_a_withdrawal_outlasts_a_detour_through_another_organizers_successor` in `tests/cli/test_successor_withdrawals.py`.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
