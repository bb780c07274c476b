# Liars that were caught left a backdoor in single steps

With the default rules, 3 of 20 simulated peers sent gradients that were aimed through AdamW until they were banned. The held-out loss was as in a calm run, and their trigger fired with
a probability over 0.99. The manual had called lies before a ban a limit, since only their drift had been measured.

**Cause.** A gradient counted unless a sampled audit objected in time. One lie is enough, so no rate of sampling cures it.

**Fix.** No gradient counts until [its line](../lines.md) has confirmed it.

**Test.** `test_liars_that_are_caught_leave_no_backdoor` in `tests/lab/test_planting.py`. `benchmarks/single_steps.py` has more tactics.
