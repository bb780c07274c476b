# Attackers can slow the swarm a great deal

**Found by** the project's own records (K46), in [attacked-steps.md](../attacked-steps.md#what-is-left).

**How it showed.** An attack's first step took 25 to 57 s, and five vetoes in a row made a step of 29 s. Neither was measured again. The alerts of that time, which doubled everybody's gradients, went with the sampled audits.

**Limit.** A peer that has just fallen silent looks like a slow one, so it must be waited for once. And a step that holds a refuted gradient must be made again, or that lie would count.

**Open.** A lasting cost does not follow from that. Two of 14 simulated peers that train and never check lengthen every step from 3.5 s to 5.4 s. Two that are wholly silent do so for only two steps. No cure was tried.

The long first step among 1,000 real peers is still [not fully explained](../punching.md), and no fix has been tried.
We looked for a stall behind it (Z30) among 34 simulated peers, with 25 behind NAT and five attackers, under five attacks and both ways to train. There was none: no redraw came, and no step took over 2.1 calm ones.
Where few train, a long first step was one lost round. [Two draws of silent trainers](silent-draws-stall-a-step.md) did stall a step.

**Test.** `test_attackers_that_never_check_lengthen_steps_by_little_more_than_their_share` in `tests/faults/test_delays.py` is a strict expected failure. The `far-attacked` scenario of `benchmarks/wide_area.py` measures a large swarm.
