# One case cost each juror 24 local rounds

**Found by** an independent test of the guards against liars, on real peers (H2).

**How it showed.** A leader signed the true root of 24 batches of its own choice, and entered that as a refutation of itself. Each such case made a step of about 30 s in place of 1.1 s, and ended in an acquittal.

**Cause.** Voters took any root but the confirmed one for refuted, without asking which gradient it was of. No rule bounded the batches of an accused gradient, so two allies could do the same by accusing each other.

**Fix.** A voter upholds a refutation only of the gradient that is due, at any revision. From revision 2, no case is opened on more batches than the present step asks of a trainer.

**Cost.** Where few train, a true accusation waits while steps ask for fewer batches than its own did, and may become too old.

**Tests.** `test_no_voter_takes_a_refutation_of_a_gradient_that_was_not_due`, with the attack `trials:Ordeal`, and `test_no_case_makes_a_juror_compute_more_batches_than_a_step_asks_for`.
