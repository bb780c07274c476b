# `init --undo` brought withdrawn invitations and revoked keys back

**Found by** independent tests of admission (S6) and of successors.

**How it showed.** A line or sign-up key that was withdrawn in a successor admitted a member once the organizer had gone back.

**Cause.** Each run keeps its own register of invitations. Withdrawals were copied only into a new run's, and not into one that the folder had held before.

**Fix.** Every move between runs merges the withdrawals of the register that it leaves, `--withdraw-unused` included. That also covers a successor which is entered again.
An independent test of the fixes still lost a withdrawal by following another member's successor before the undo. On such a move the withdrawals now go to that run's ancestors.

**Cost.** None.

**Tests.** `test_two_undos_bring_no_line_or_key_back`, `test_a_withdrawal_outlasts_a_detour_through_another_organizers_successor` and `test_a_successor_that_is_entered_again_knows_what_was_withdrawn_meanwhile` in tests/cli/test_successor_withdrawals.py.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
