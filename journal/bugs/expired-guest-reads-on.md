# A guest read on after its invitation had expired

**Found by** an independent test of the fixes, in the simulator.

**How it showed.** A guest that kept its link got blocks and aggregates after `expiry_days`.

**Cause.** Guests were checked again only when an invitation was used or withdrawn.

**Fix.** They are also checked when invitations expire.

**Cost.** None.

**Test.** `test_a_guest_is_served_until_its_invitation_expires` in tests/protocol/test_guest_admission.py.
