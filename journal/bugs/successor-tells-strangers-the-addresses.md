# After a successor, a revoked line read every member's address

**Found by** an independent test of admission (S11).

**How it showed.** A watcher was refused, but `status` on its folder listed a member who had joined after the revocation.

**Cause.** Anybody got a run file, and a successor's lists its members. The directions to a successor leaked too: they name four contacts, and hold the earlier run's file.

**Fix.** Once a successor follows revision 2, its file goes only to a caller that shows a valid pass, or a member's signature on the caller's key. Other callers' directions name only the peer that they have reached, and hold no successor's file.

**Rejected.** Without addresses in the file, a whole swarm would begin with its founder as the only relay. A call under the member's own key would displace that member's link, and be sent its work.

**Cost.** One more round trip. Release 0.3.0 cannot fetch such a file, and says that no contact sends it.

**Test.** `test_a_revoked_line_learns_no_address_from_a_successor` in tests/cli/test_successor_withdrawals.py.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
