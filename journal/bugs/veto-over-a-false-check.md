# A leader could veto a step over a false check alone

**Found by** an independent test of the guards against liars, by reading. We showed it on one voter, and not on real peers.

**How it showed.** A voter upheld a block without a step that refuted only a checker. In float64 that checker is often not convicted, and its terms are forgotten every 1,024 tries. So liars could exceed [one veto in 128 tries](acquitted-liars-veto-steps.md).

**Cause.** Any refutation justified a veto, although only an author's spoils a slice.

**Fix.** A voter upholds a veto only if it refutes an author. An honest leader enters a false check in the step's own block.

**Cost.** None.

**Test.** `test_a_false_check_alone_is_no_ground_for_a_veto`.
