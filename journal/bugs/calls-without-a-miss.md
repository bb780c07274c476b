# Attackers can force a new ring in every try without a miss (LD5)

**Found by** an independent test of the ledger under liars. Eight of 54 members changed only the times that they stated, and caused nine calls in ten tries. Each call spends odds, so the swarm had seven crews instead of nine even after they had stopped.

**Cause.** An announcement costs a miss only if it gives up a place in the present ring. So attackers can enter the ring that is called for, and rest before it takes over. One of them stays with the longest time that it admits, and then a further ring gains enough to be called for.

**Open.** Leaving the called ring should cost a miss too, which is a new rule. The strict expected failure is `test_attackers_pay_a_miss_for_each_call_that_they_force` in tests/protocol/test_rule_gaps.py.
