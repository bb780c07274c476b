# Spare invitations keep newcomers idle

**Found by** a review of the project (K35). An independent check saw it on real peers.

**How it showed.** In a swarm of four with ten unused invitations, a fifth member contributes nothing until enough have come or the rest are withdrawn or expire.

**Cause.** It waits for its seat, and must, since the hostile of the planned roll may come first. A contribution needs no seat, but `_add_contributors` passes over waiting members.

**Fix.** Once the run has begun, waiting members get places without a vote, with the hostile counted over the planned roll. They now show that they are there, as others do, so that a dead one makes way.

**Limit.** Those who wait may all be hostile, so [only as many train at once](../sign-up.md#steering) as leave the honest a majority, or three. The others take turns. A sign-up key avoids unused invitations.

**Test.** `test_a_newcomer_contributes_although_invitations_are_spare` in `tests/faults/test_comings_and_goings.py`, and `tests/protocol/test_sign_up.py`.
