# A liar that sat out could sign false checks for free

**Found by** an independent test of the guards against liars, by reading. We showed it in the simulator.

**How it showed.** A benched member signed false roots for others' gradients, and nobody accused it.

**Cause.** It stays in the lines, but a refutation cannot name a member that sits out already.

**Fix.** Whoever has seen such a report when the step commits brings an ordinary accusation. In float64 it first makes sure that a jury would convict. This changes no rule of the ledger.

**Cost.** A trial, and in float64 up to six gradients for each such liar in 32 tries.

**Test.** `test_a_liar_that_sits_out_is_convicted_of_its_false_checks`, with the attack `Heckle`.
