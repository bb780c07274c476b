# `init --undo` brought withdrawn invitations and revoked keys back

**Found by** independent tests of admission (S6) and of successors.

**How it showed.** A line or sign-up key that was withdrawn in a successor admitted a member once the organizer had gone back.

**Cause.** Each run keeps its own register of invitations. Withdrawals were copied only into a new run's, and not into one that the folder had held before.

**Fix.** Every move between runs merges the withdrawals of the register that it leaves, `--withdraw-unused` included. That also covers a successor which is entered again.
An independent test of the fixes still lost a withdrawal by following another member's successor before the undo. On such a move the withdrawals now go to that run's ancestors.

**Cost.** None.

**Tests.** `test_two_undos_bring_no_line_or_key_back`, `test_a_withdrawal_outlasts_a_detour_through_another_organizers_successor` and `test_a_successor_that_is_entered_again_knows_what_was_withdrawn_meanwhile` in tests/cli/test_successor_withdrawals.py.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.

## It came back (PO3)

**Found by** a rerun of the earlier cases on release 0.5.0. In a successor, `invite --revoke` refused the earlier run's key, and `--withdraw-unused` left it alone. After `switch` it admitted a member.

**Cause.** Each run has a register of its own, and `invite` edited only the present one.

**Fix.** A withdrawal goes to the kept run that the line, key or id belongs to, and `--withdraw-unused` goes to all of them. `switch` says that the others work again. Runs of an older format are not reached.

**Test.** `test_nor_one_that_was_withdrawn_in_the_successor` in tests/cli/test_switching.py.
