# Attackers can slow the swarm a great deal

**Found by** the project's own records (K46), in [attacked-steps.md](../attacked-steps.md#what-is-left).

**How it showed.** An attack's first step took 25 to 57 s, five vetoes in a row made a step of 29 s, and an alert doubles everybody's gradients. None of this was measured again.

**Limit.** This follows from the design, for the most part. A peer that has just fallen silent looks like a slow one, so it must be waited for once. A veto redoes a step to keep a lie out, and an alert finds a liar's allies. Without them more lies would count. The threat model lists this.

The long first step among 1,000 real peers is still [not fully explained](../punching.md), and no fix has been tried.
We looked for a stall behind it (Z30) among 34 simulated peers, with 25 behind NAT and five attackers, under five attacks and both ways to train. There was none: no redraw came, and no step took over 2.1 calm ones.
Where few train, a long first step was one lost round. [Two draws of silent trainers](silent-draws-stall-a-step.md) did stall a step.

**Test.** None. The `far-attacked` scenario of `benchmarks/wide_area.py` measures it.
