# Unlike machines

**Status: current.**

## The problem

The case `uneven` has 150 members whose speeds and lines differ widely, with attackers and turnover. On real peers it made 6.8 batches a second. The case `uneven-far` has batches of about 1 s and delays of 20 to 400 ms. Such a swarm needed 146 s for its first step, and then 70 s for each.

The benchmark's limits are 44 and 14 batches a second, or steps of 3.4 and 10.6 s. They add the time in which crews of the median speed compute a step to the time of two vectors on the mean uplink.

## Where the time went

These are simulations of 112902cc, with one seed and unlimited downlinks. They cover steps 2 to 10, and the attack begins at step 4.

| | Batches a second | First step, s | Calm steps, s | Median step, s | Longest, s |
|---|--:|--:|--:|--:|--:|
| `uneven` | 7.5 | 20 | 10 | 17.3 | 26 |
| `uneven-far` | 2.1 | 76 | 30 | 54.0 | 112 |

| Seconds until an honest member... | `uneven`: half | 90% | Last | `uneven-far`: half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|
| Has applied the last step | 0.1 | 0.2 | 1.1 | 0.3 | 0.3 | 0.7 |
| Has computed its update | 2.1 | 4.4 | 6.3 | 10.1 | 20.5 | 27.0 |
| Hears the plan | 8.0 | 10.7 | 10.7 | 39.5 | 42.1 | 42.1 |
| Has its column's inputs | 8.3 | 10.6 | 13.8 | 33.6 | 40.2 | 51.9 |
| Has all slices | 15.0 | 16.5 | 17.3 | 44.5 | 52.4 | 54.0 |
| Hears that the step is committed | 17.3 | 17.3 | 17.3 | 54.3 | 54.3 | 54.4 |

| Until 90% have the commit, a member... | `uneven` | `uneven-far` |
|---|--:|--:|
| Computes its update | 11% | 15% |
| Waits for other crews and for the plan | 43% | 59% |
| Waits for inputs and slices | 29% | 11% |
| Waits for the step's block | 17% | 12% |

Uplinks were 16% and 5% busy. So the members wait, and the ledger shows for what.

| Cause | In `uneven-far` |
|---|---|
| The first ring has no seed | Five crews of 23 compute 30 batches each |
| A spoilt job waits for the deadline and a closing | That was so in all seven attacked steps. One member's stated time made a deadline of 57 s for jobs of 22 s |
| Trials take whole crews | Six of nine crews held trials, and the other three got 38 batches each. That is the step of 112 s |
| Gaps make crews larger | The first ring had 14 crews, and the last try had 7 |
| A crew is as slow as its slowest member | The median member has its update after 10 s, and the last after 27 s |

**The last ones** to have their inputs could not punch links: 12% of all members were 37% and 47% of the last tenth. The last to have all slices were the slow machines, which are in no crew and are served last.

**The simulator had no downlinks, and that hid one more cause.** With them, the first steps of `uneven` take 14 and 20 s in place of 10, before any attack. A few members of the crews get the last step's slices up to 9 s after the others, and their crews miss the deadline.
