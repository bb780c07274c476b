# The successor of a run with spare invitations never began

**Found by** an independent test of successors.

**How it showed.** A run with `min_peers = 2` trained with one voter and two members who waited for votes. Its successor took no step.

**Cause.** It wanted `min_peers` voters. The quiet minute that lets a new run begin without them was started only by an admission, and not by a return.

**Fix.** From revision 2 on, those who wait count towards a successor's `min_peers`, and a return starts the quiet minute. It cannot prolong it, or a liar could come and go for ever.

**Cost.** None.

**Test.** `test_a_successor_begins_with_members_that_have_no_vote_yet` in tests/protocol/test_invited.py.
