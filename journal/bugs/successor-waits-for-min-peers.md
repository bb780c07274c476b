# A successor waited for good for the voteless who had made up `min_peers`

**Found by** an independent test of the operator's tools.

**How it showed.** Two voters and two members who waited for votes met `min_peers = 4`. The voteless stopped, and the voters' successor never took a step, although `init` had said that it would not wait for them.

**Cause.** `init` counted them as staying when it lowered `min_peers`, but founded them as former members.

**Fix.** For `min_peers` it counts only those with a right to vote.

**Cost.** None.

**Test.** `test_a_successor_begins_without_the_waiting_although_they_made_up_its_first_peers` in tests/protocol/test_invited.py.
