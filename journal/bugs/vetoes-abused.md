# Attackers can switch vetoes off, or abuse them

**Found by** the project's own records (K52), in [review-of-trials.md](../review-of-trials.md).

**How it showed.** One clean record buys 64 blocks without vetoes.

**Cause.** A failed accusation brings distrust of all accusers.

**Fix.** Distrust no longer stops vetoes. It still keeps a case from jumping the queue, raising an alert or benching for long, which are the dear parts. And only the first open case against a peer vetoes, since its ban closes the others at no cost to their accusers.

**Cost.** Each attacker can have one step redone by spending its clean record. From 200 voters on that takes 1% of them at once, so there are about 15 such vetoes in a whole run.

**Test.** `test_a_veto_that_comes_to_nothing_ends_alerts_for_a_while_but_not_vetoes` and `test_a_peer_on_trial_is_no_ground_for_a_second_veto` in `tests/protocol/test_cases.py`.

**Since then,** `test_a_veto_that_comes_to_nothing_ends_alerts_for_a_while_but_not_vetoes` and `test_a_peer_on_trial_is_no_ground_for_a_second_veto` have gone with 66484c69, "Count no gradient until its line has confirmed it, and delete sampled audits".
