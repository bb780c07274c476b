# A successor stopped counting the invited, and a migration still does at first

**Found by** an independent test of successors.

**How it showed.** Ten of 19 had joined, and two of them lied. The successor allowed for one liar, and about half of their wrong gradients counted.

**Cause.** It inherited the unused invitations, but not how many of them the bound had counted.

**Fix.** A successor inherits [the census](late-invitations-keep-no-seats.md), unless it leaves out so many members that they are no quorum of its floor. A follower is told if the bound is lower than its own ledger gives.

**Cost.** A successor needs as many members awake as its earlier run did.

**What remained.** Each member founds a migration for itself, so its run file must keep its bytes, and it begins at revision 1. It allows only for the hostile among its members until it goes over to revision 2, which takes two checkpoints. Holding back its steps would also hold back those checkpoints. Nor does it count [members who were waiting](successor-forgets-the-waiting.md) until they call.

**Root fix.** [A successor now claims nothing](../successors-claim-nothing.md). A migration begins at revision 2, and like any successor records the invited as planned peers, with a census and the members who were waiting. [Format 7](../successors-in-format-7.md) has fields for all three.

**Test.** `test_a_migration_allows_for_as_many_hostile_from_its_first_block` in `tests/migration/test_same_run.py`, and `tests/protocol/test_inheritance.py`.
