# Attackers can force a new ring in every try without a miss (LD5)

**Found by** an independent test of the ledger under liars. Eight of 54 members changed only the times that they stated, and caused nine calls in ten tries. Each call spends odds, so the swarm had seven crews instead of nine even after they had stopped.

**Cause.** An announcement costs a miss only if it gives up a place in the present ring. So attackers can enter the ring that is called for, and rest before it takes over. One of them stays with the longest time that it admits, and then a further ring gains enough to be called for.

**Fix.** From revision 2 [a ring needs no call for that](../guests-in-the-ring.md). Those who were not ready at its call work in it as guests, and each try chooses the pace anew. So the two teams show no gain. Each recent call also raises the gain that the next must promise, and the best ring is kept, so forced calls leave its members' crews no larger.

**Test.** In tests/protocol/test_turnover.py, `test_attackers_who_spoil_each_ring_that_is_called_for_force_no_calls` has this attack, and `test_whatever_gain_is_feigned_calls_come_only_one_for_each_rest` covers the kind.
