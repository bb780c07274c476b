# Attackers can slow the swarm a great deal

**Found by** the project's own records (K46), in [attacked-steps.md](../attacked-steps.md#what-is-left).

**How it showed.** An attack's first step took 25 to 57 s, and five vetoes in a row made a step of 29 s. Neither was measured again. The alerts of that time, which doubled everybody's gradients, went with the sampled audits.

**Limit.** A peer that has just fallen silent looks like a slow one, so it must be waited for once.

**Open.** A lasting cost does not follow from that. In format 7, attackers can sign at the last moment, withhold slices and waste their turns as leaders, and none of that is a miss. With 15% hostile, [the rules alone](../ring-rules.md#the-rules-under-attack) kept at least 56% of the calm rate. `test_attackers_who_sign_at_the_last_moment_slow_the_swarm_only_at_first` in `tests/protocol/test_attacks.py` is a strict expected failure.

In format 6, two of 14 simulated peers that trained and never checked lengthened every step from 3.5 s to 5.4 s. A long first step among 1,000 real peers was [never fully explained](../punching.md).

**Test.** `test_an_attacked_swarm_keeps_half_of_its_calm_rate` in `tests/protocol/test_attacks.py` bounds the cost under the rules, without a network. [The results](../../docs/results.md#under-attack) have the measured figures.
