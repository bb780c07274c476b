# Adding up votes on their way

**Changed in part.** Votes are still added up on their way. The committees went with format 6, and [collectors](hubs.md) now do that.

## The problem

The leader of 1,000 real peers spent 1.2 to 2 CPU-s on a calm height, and 2.5 to 4.8 under attack. It read two relayed copies of each vote, and checked an Ed25519
signature (50 microseconds in a warm loop) and parsed a BLS point (56) for each. On cores that it shared with peers running ahead, 1 to 4 s passed between the prevotes and the commit.

## Options

| Option | Why not |
|---|---|
| Check a vote's Ed25519 signature only if the BLS sum fails | It saves about a sixth of the leader's time. Messages cost more than signatures |
| Send the second copy only after a wait | With 33 columns some relay is nearly always hostile, so most heights would pay that wait |
| Relays batch what they pass on | Votes are spread over about a second, so short batches would hold two or three |
| Both of a vote's relays add up what they carry | Sums by row and sums by column overlap, and a vote may count only once |
| Several collectors add up the same committee's votes | **Chosen.** The leader takes the largest sum of each committee, so nothing overlaps |

Only the last was built. One collector is the relay that the vote would have taken anyway, so a calm vote makes no further hop. A collector sends its sum at two-thirds of the committee, and
again after pauses that double. It checks the sum first, so a false one convicts its sender as a false vote does. If all four collectors fail, the reminder takes the single votes to the leader.

## Numbers

| Swarm | Measure | Single votes | Sums, with three collectors |
|---|---|---|---|
| 300 simulated, `small` | vote messages that the leader reads in a height | 810 to 1,320 | 145 to 212 |
| | median step, s | 1.06 | 1.05 |
| 1,000 real x 1M, calm, one run each under a profiler | goodput | 302 | 364 |
| | median and longest step, s | 3.2, 6.2 | 2.7, 4.4 |

In `far-attacked` the votes then took 1.0 s in 11 of 13 steps, but goodput was 54 against 66 without sums, on machines about 15% slower. So no gain was shown there.

## Wrong guesses

The other two steps of that run each lost about 10 s.

- We had collected only the first round, since a failed round may be the collectors' fault. But the next round's waits go by the first one's. After a hostile leader, the second round timed out too. It is now collected as well.
- An honest leader fell 5 s behind and lost its round. The logs do not show why. The likely cause is the reminder, which repeated every member's report and claim through several relays. Once there is a proposal it now leaves those out, and there are four collectors.

## What is left

Reports and claims still reach the leader singly, about 4,000 messages a step, and unlike the votes they are not hidden by the next gradient.
