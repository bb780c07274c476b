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

## What each change gained

### A thin downlink must show in the stated time

A member adds its model's usual lateness to the time that it states, less half a wait. But a wait grows with the member's own uplink. So a member with 1.4 Mbit/s up and 7 down was 5 s late in every step, forgave itself all of that, and stayed in its crew. It was also on time whenever something else had held up the step, so its median looked well just when it did harm.

| When one late model counts | What happened |
|---|---|
| Always, up to a vector's time on the lines as the member sees them | Among equal members that is the senders' time, so one of 16 dropped out by chance |
| Only if that vector takes two thirds of an exchange | The same, since an exchange that runs ahead of its plan is that short |
| Only by what it takes beyond half an exchange | Members with 7 Mbit/s down stayed in. They lengthen the exchange themselves |
| Up to three times the usual overrun of its parts | An overrun is how much later a part comes than its source has promised. It was 1 to 2 s on thin downlinks, and at most 0.5 s on nearly all others. But thin members came back every few steps |
| **The same, and the worst of nine tries counts** | Chosen |

In calm simulations of `uneven`, steps 2 to 8 made 10.4 and 9.4 batches a second before. Steps 2 to 9 made 12.1 and 12.8 after, on the same two seeds, and 14.3 on a third. An oracle that kept thin members out from the start gave steps of 9 to 11 s, so little is left to gain there.

Members that cannot punch already state a longer time. Without that, two seeds made 10.9 and 11.9 in place of 11.3 and 12.5, so it stays.

### The first seed

A run's first try now [only fetches the seed](../docs/specification.md#the-ring) if its step would be slow. The simulated first step of `uneven-far` ends after 35 to 40 s in place of 76, and that of `uneven` after 15 s in place of 20. A first step of one batch for each crew would have been simpler, but it would have changed the training.

Helpers first made seeds dear, because only a crew's own shares give one. One call got no seed, and the next got a ring that needed 13 signers in place of 8. So the first two crews now wait for their own shares while a call is open.

### Helpers

Most of the gain under attack came from the neighbours that repeat a late job. They replace the deadline, the closing and the trials. With them and the stated times, `uneven` made 14.1 and 12.4 batches a second in simulations of 12 steps.

## What lost

**Jobs by the speed of each crew.** We cut random rings of 150 members with the speeds of `uneven-far`, and counted only the time to compute a full step.

| Dealing | Seconds | With a tenth of the ring gone |
|---|--:|--:|
| Evenly, at the best pace | 19.1 | 25.1 |
| By each crew's slowest stated time | 16.3 | 22.6 |
| By one of five fixed profiles, with the largest job for the quickest crew | 17.0 | 23.5 |

The second row lets attackers choose the split, and so the rounding errors, by stating times. The third could be rationed like the number of crews, but gains only 6 to 11%, and makes some repeats longer. Neither was built.

**Quick members in several crews.** Members that can do two or three jobs within the pace could form further crews. In a like count, that took 16.7 and 15.8 s in place of 19.7. But the step would have 21 or 26 updates in place of 12, and every downlink would carry that many more inputs. Two rings by speed gained as little, since all attackers may stand in either. Neither was built.

**Quick members that repeat their neighbours' jobs unasked.** A model of the jobs alone promised 11% when calm and 26% under attack. We built it, and [the patch](volunteers.patch) applies to 837e394c.

| Batches a second | Without | With |
|---|--:|--:|
| `uneven-far`, simulated, 10 steps of seed 2 | 4.05 | 4.39 |
| `uneven`, the same | 13.5 | 13.6 |
| `uneven`, real peers, 8 steps, in turns | 14.2, 12.7, 13.0 | 11.7, 13.6, 13.9 |

The last certificate did come 2 to 3 s sooner in calm steps of `uneven-far`. But the slices and two blocks still follow it, and real peers used 10% more processor time. So it was left out.

The patch also lets a slow member take its own crew's input from a quicker mate, since such members were the last to have their inputs. By itself, that ended eight simulated steps of `uneven-far` after 278 s in place of 280.

## Where the time goes now

**`uneven` makes about 13 batches a second on real peers, where the aim is 14. `uneven-far` misses its aim of 25 s for a step.** These figures include that day's changes to helpers, rings, votes and the exchange.

| | Batches a second | First step, s | Calm steps, s | Median step, s | Longest, s |
|---|--:|--:|--:|--:|--:|
| `uneven`, 837e394c, 8 steps of real peers on 32 idle cores, three runs | 14.2, 12.7, 13.0 | | 8 to 11 | 10.3, 11.0, 11.3 | 13, 15, 14 |
| `uneven-far`, 584af986, 10 simulated steps with downlinks | 4.1 | 40 | 25 to 30 | 38.7 | 47 |

All these steps were full. The real runs were not in turns with 112902cc, and `uneven-far` has not run on real peers. The next table has the run that made 13.0.

| Seconds until an honest member... | `uneven`: half | 90% | Last | `uneven-far`: half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|
| Has computed its update | 3.1 | 6.3 | 7.7 | 12.1 | 27.2 | 36.3 |
| Has its column's inputs | 6.5 | 8.6 | 8.6 | 22.4 | 26.9 | 28.0 |
| Hears the plan | 6.8 | 8.6 | 8.6 | 25.0 | 36.5 | 36.6 |
| Has all slices | 10.3 | 10.8 | 12.1 | 30.9 | 38.0 | 38.6 |
| Hears that the step is committed | 12.0 | 12.1 | 12.2 | 38.7 | 38.7 | 38.8 |

In `uneven` a member trained for 32% of the time, and uplinks were 17% busy. In `uneven-far` a member waited for other crews for 43% of the time, for slices for 16% and for the step's block for 13%. Its uplinks were 8% busy. The last to compute are the slowest members within the pace.

## What stands in the way

- **A crew is as slow as its slowest member, and nobody may choose its members.** The benchmark's limit assumes crews of the median speed. The best pace for random crews needs 19 s to compute a step of `uneven-far`, and the slices and two blocks add about 6 s. So 25 s is about the least for a calm step, and no design above computes in under 15 s.
- **Crews get fewer under attack.** Bans, misses and sleepers leave gaps, and failed crews bring spare members. The 12 crews of the first step were 8 by the seventh, so a job grew from 13 batches to 19. That is most of the difference between 27 s and 40 s.
- **Nearly all slow members still [set the pace](bugs/slow-majority-sets-the-pace.md).** We did not try a ring of f + 1 quick members. Attackers could switch between it and the usual ring by stating times, and so choose the number of crews.
