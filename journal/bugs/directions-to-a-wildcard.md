# A successor's organizer sent newcomers to 0.0.0.0

**Found by** an independent test of the operator's tools.

**How it showed.** The organizer's port was forwarded by hand, and `--open-port` had failed. A newcomer with an earlier run's invitation reached it, and then failed to dial 0.0.0.0.

**Cause.** A peer that knows no address of its own names the one on which it listens.

**Fix.** The caller keeps the address at which it has just reached the sender.

**Cost.** None.

**Test.** `test_a_newcomer_keeps_the_address_at_which_it_has_reached_the_organizer` in tests/cli/test_inherited_invitations.py.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
