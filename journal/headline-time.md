# Where the time of `home-attacked` goes

**Status: current.** The case has 100 real peers with 10M floats on home links, 85% behind NAT and 15% hostile. They share one idle machine of 32 cores.

## Before the work

Release 112902cc and 1f7bb526 took turns, for 10 steps. Rates over so few steps are lower than over 20, since the slow steps come first.

| | Batches a second | Steps 2 to 10, s |
|---|---|---|
| The limit of the links: two vectors on the mean uplink | 42 | 2.4 each |
| The limit of the cores: 100 times the 0.555 s of [the roofline](arithmetic-of-a-step.md), on 32 cores | 58 | 1.7 each |
| 112902cc | 7.9, 8.7, 7.8 | 7.2, 16.4, 14.4, 16.8, 9.0, 8.0, 4.9, 5.1, 4.0 in the second run |
| 1f7bb526 | 9.4, 8.4, 9.7 | 6.5, 9.9, 14.7, 15.0, 10.7, 7.6, 6.0, 5.5, 4.3 in the first run |

The two limits add up to 4.1 s as long as no input leaves before its update is whole, and no update begins before the last slice has come.
The next tables are of the first run of 1f7bb526. Each cell has the times for half of the honest members, for 90% and for the last.

| Seconds until a member... | Steps 2 and 3, calm | Steps 4 and 5, as the attack begins | Steps 8 to 10 |
|---|---|---|---|
| Has applied the last step | 0.1, 0.2, 0.2 | 0.2, 0.2, 1.1 | 0.3, 0.7, 1.0 |
| Has its update | 3.4, 3.6, 3.7 | 2.7, 2.9, 2.9 | 0.3, 0.7, 0.8 |
| Knows the plan | 3.9, 4.5, 4.6 | 9.2, 9.2, 9.2 | 1.0, 1.7, 1.9 |
| Has its column's inputs | 4.8, 5.3, 5.9 | 9.2, 9.2, 9.2 | 1.8, 2.2, 2.4 |
| Has all slices | 6.7, 7.0, 7.6 | 14.0, 14.4, 14.8 | 3.5, 4.0, 5.0 |
| Has stored them | 6.8, 7.1, 7.7 | 14.0, 14.5, 14.8 | 3.7, 4.1, 5.2 |
| Hears the commit | 8.3, 8.3, 8.4 | 15.0, 15.1, 15.3 | 5.8, 5.9, 6.0 |

| Share of a member's time, until 90% have the commit | Steps 2 and 3 | 4 and 5 | 8 to 10 |
|---|--:|--:|--:|
| Hears of the try, and applies the last step | 1% | 1% | 8% |
| Computes its update after the try has opened | 37% | 15% | 0% |
| Waits for other crews and the plan | 10% | 45% | 14% |
| Waits for inputs | 10% | 0% | 12% |
| Waits for slices | 22% | 29% | 30% |
| Writes to its disk | 2% | 0% | 1% |
| Waits for the commit, and computes ahead meanwhile | 18% | 10% | 34% |
| Its uplink is busy | 29% | 21% | 50% |
| Its processor time for a step, s | 1.96 | 1.44 | 1.14 |
| That for 100 members on 32 cores, s | 6.1 | 4.5 | 3.6 |
| Share of the last tenth to have all slices that cannot punch, where 12% of all cannot | | | 74% |

**The calm first steps are bound by the cores.** An update takes 3.4 s there, and the work done ahead is lost. **The first attacked steps wait,** 6 s for the plan and then 5 s for slices, whose bytes need 1.5 s. **The later steps are a chain** of computing, inputs and slices, of about 1.8 s each, in which the cores and the uplinks take turns at being idle.
