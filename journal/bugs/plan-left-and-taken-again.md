# A late certificate could make a whole try fail

**Found by** the independent check. With attackers that leave no proof, one step among 100 real peers took 46 s. The simulator repeated that once in 90 steps.

**How it showed.** Every slice had its certificate, and every uplink was idle. But 31 of 81 honest members never got one of the slices, so the try ran into its deadline. That cost time, and no data.

**Cause.** In a closing, members begin the exchange on the jobs that the ledger has certified so far. If the last job's certificate then reached them directly, they dropped their slices and began on the full plan. If that certificate came too late for the ledger, they had to go back to the first plan. But a part is offered and sent to each member only once in a try, so those who had dropped a slice often could not get it again. An attacker that signs at the last moment could aim at this.

**Fix.** A member that has begun on a partial plan follows only the ledger. The ledger's plans only grow, so it never comes back to one.

**Test.** `test_a_certificate_that_is_too_late_for_the_plan_costs_no_work` in `tests/faults/test_working_ahead.py`. Without the fix, its try fails.
