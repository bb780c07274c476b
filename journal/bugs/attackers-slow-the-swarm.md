# Attackers can slow the swarm a great deal

**Found by** the project's own records (K46), in [attacked-steps.md](../attacked-steps.md#what-is-left).

**How it showed.** An attack's first step took 25 to 57 s, and five vetoes in a row made a step of 29 s. Neither was measured again. The alerts of that time, which doubled everybody's gradients, went with the sampled audits.

**Limit.** A peer that has just fallen silent looks like a slow one, so it must be waited for once.

**Fix.** From revision 2 [helpers repeat a late job](../late-jobs.md), and a member that overruns the deadline gets a miss although the job counts. `test_attackers_who_sign_at_the_last_moment_slow_the_swarm_only_at_first` and `test_a_liar_that_has_each_job_repeated_is_soon_benched` show it.

**Open.** Attackers can still sign just before their helpers or the deadline, withhold slices and waste their turns as leaders, and none of that is a miss. `test_attackers_who_sign_just_before_their_helpers_slow_the_swarm_only_at_first` is a strict expected failure for the first of these. Under the rules, without a network, three such attackers among 20 hold the swarm at 75% of its calm rate and have no miss. Benched ones would leave it 86%. No test shows the others.

In format 6, two of 14 simulated peers that trained and never checked lengthened every step from 3.5 s to 5.4 s. A long first step among 1,000 real peers was [never fully explained](../punching.md).

**Test.** `test_an_attacked_swarm_keeps_half_of_its_calm_rate` in `tests/protocol/test_attacks.py` bounds the cost under the rules, without a network. [The results](../../docs/results.md#under-attack) have the measured figures.
