# A slow majority sets the pace

**Found by** the project's own records (K36), in [second-outside-review.md](../second-outside-review.md).

**How it showed.** With 8 of 10 peers 200 times slower, a step took 49 s.

**Cause.** A wait begins only when half of the inputs are in.

**Recheck.** In the simulator, ten peers took 0.25 s a step, and then some became 200 times slower, at 20 s a gradient. These are the seconds a step took:

| Slow peers | First 20 steps | Next 60 |
|---|---|---|
| 4 | 6.4 | 0.3 |
| 5 | 7.6 | 0.9 |
| 6 | 12.1 | 2.2 |
| 8 | 29.2 | 25.1 |

Up to six miss steps, shrink their batches and then rest. With eight, no step can do without them.

**In format 6** no fix was possible for that. A slice needs inputs from over a third of the voters, so that quick attackers are never most of it. Two quick peers of ten, of which one may be hostile, must therefore wait for two slow ones.
Smaller batches would make more steps, and not more gradients.

**Open.** Format 7 has no such rule, but the run is as slow. In one simulated run, ten peers took 0.23 s a step, and 25 s once eight of them needed 20 s for a gradient. All crews keep one pace, and slow members are left out only while the quick ones can make crews without them. A ring must admit 2f + 1 members, which is three here, so a slow one is always in it.
A ring of the two quick members alone would be safe. But attackers could then take half of its places by claiming speed, sign true updates and withhold their slices, which earns no miss. Each step would cost two failed exchanges. So we kept the rule. `test_eight_slow_members_of_ten_do_not_set_the_pace` is a strict expected failure.

**Test.** `test_six_slow_members_of_ten_do_not_stop_the_steps_and_three_do_not_set_the_pace` in `tests/faults/test_absences.py` holds what does work.
