# Spare invitations keep newcomers idle

**Found by** a review of the project (K35). An independent check saw it on real peers. A review of 0.3.0 lists what remained as Z53.

**How it showed.** In a swarm of four with ten unused invitations, a fifth member contributes nothing until enough have come or the rest are withdrawn or expire.

**Cause.** It waits for its seat, and must, since the hostile of the planned roll may come first. A contribution needs no seat, but `_add_contributors` passes over waiting members.

**Fix.** Once the run has begun, waiting members get places without a vote, with the hostile counted over the planned roll. They now show that they are there, as others do, so that a dead one makes way.

The first step waited for them too, so three people with 200 invitations never began. It now waits only while people keep coming.

**Limit.** Those who wait may all be hostile, so a voter must repeat each of their gradients. [Three train beside each voter](../sign-up.md#steering), and the others take turns of eight steps. They add speed only once they vote. A sign-up key bounds that wait to a day.

**Test.** `test_a_newcomer_contributes_although_invitations_are_spare` in `tests/faults/test_comings_and_goings.py`, and `tests/protocol/test_sign_up.py`.
