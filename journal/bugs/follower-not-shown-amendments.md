# A member followed a successor onto amendments that it was never shown

**Found by** an independent test of successors.

**How it showed.** A member with `--ask` stopped before the data and the rate were amended. It followed the successor, and was told only of its first step.

**Cause.** The successor was compared with the earlier run as amended, in the blocks that the follower had just fetched.

**Fix.** It is compared with the last version in the member's own ledger that lacks no consent. That also covers a member who holds an amendment and sits out because of it.

**Cost.** None.

**Test.** `test_an_amendment_that_a_member_never_accepted_is_shown_with_the_successor` in tests/cli/test_successor_claims.py.
