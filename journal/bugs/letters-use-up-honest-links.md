# One liar halted the run with letters that were slow to read

**Found by** an independent test of the budgets. One member of seven sent letters of 18 kB to every member through every other. Each held a batch of 128 statements and took about 20 ms to read. No step came in 45 s, nor in 40 s of a second run. Aimed at one member, the letters gave it a miss.

**Cause.** The budgets counted a relay's bytes, but the receiver charged its time to the link that had brought them. So honest links were paused, with their own votes behind the junk.

**Fix.** A letter may hold neither a batch nor a routed statement. On each neighbour's link, every author has a reserve of time, and beyond that all authors share a fifth of a processor. What exceeds both goes unread. A relay checks the signature on a statement that is not its sender's own, so that nobody can spend another's reserve. The attack then left 99% of the steps. With batches allowed again, the reserves alone left 32%, on a machine that was short of processors. A first version let an author go on until its relay's link had used half of its share. That left no step, since a busy reader falls behind before it reaches that share. The cost is that honest letters beyond both allowances are lost, where they used to wait. The batches that a relay makes itself are still charged only to its link.

**Test.** `tests/node/test_relayed_charges.py` and `tests/protocol/test_budget.py`.
