# Withdrawals uncounted new invitations, and left no room to revoke (S1, S2)

**Found by** an independent test of admission.

**How it showed.** After 1,700 invitations were withdrawn and 200 printed, the first three comers got votes. After two such withdrawals, a revoked sign-up key still admitted members.

**Cause.** `--withdraw-unused` voided the invitations by number, and also listed each key. Every listed key lowered the count again, now that of the new ones. The keys filled the ledger's room for withdrawals, and the organizer's peer then dropped each of its own statements as too large.

**Fix.** No key is listed whose number is void or has expired. A statement is cut to the room that is left, with revocations first, and `invite` refuses a withdrawal that cannot fit. This holds at both revisions. Two more ways to count too few went with it: numbers now go on from the ledger's after a lost register, and from revision 2 on the cap applies as the count is read, so replacements count beside their withdrawals.

**Cost.** None.

**Test.** The first six in tests/protocol/test_invited.py. tests/protocol/test_society.py finds the wrong count by itself with the former list.
