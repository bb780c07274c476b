# Where the time goes

**Status: current.** These are the first measurements of format 7 on real peers. It runs on [a line of commits that is not released yet](the-switch.md), and `benchmarks/phases.py` there makes the tables for a step.

## A question for many machines

One machine holds about 200 peers of this size, and format 7 had run with at most 100 real ones. Where does a step's time go among 1,800, mostly behind NAT and with 270 attackers? Do they keep stepping at all?

## 1,800 peers

**They hardly step, because they never get a shuffled ring.** We ran the case `collective`, with 4M floats and emulated home links, on 80 machines of 4 cores. Their links are tunnels that use the same cores, and their processors can differ by a factor of two. Attacks and turnover were to begin at step 6, so both runs were calm.

| | Step | Batches a second |
|---|--:|--:|
| The limit | 5.4 s | 330 |
| cec6717e, stopped after 330 s | 231 s, then 81 s, with 40 batches each | 0.25 |
| 6ff59954, stopped after 340 s | none | 0 |

The limit adds three parts. Nine copies of one batch for each member take 1.8 s. Two vectors of 4 MB take 1.0 s on the mean uplink of 61 Mbit/s. Seventeen one-way trips take 2.6 s.

The second run spent all its time on blocks, so its table shows the phases of a block. The times are medians over blocks 3 to 26, counted from the first news of the block before. Only the last row is read directly from the machines' clocks. The others add a member's own marks to the time when it committed the block before.

| Seconds until a member... | Half | 90% | Last | Last, in the worst block |
|---|--:|--:|--:|--:|
| Has a proposal | 2.7 | 3.0 | 4.5 | 10.2 |
| Has prevoted | 3.1 | 3.3 | 4.7 | 16.1 |
| Has precommitted | 10.1 | 10.2 | 10.7 | 26.1 |
| Has the commit | 10.6 | 10.7 | 14.4 | 27.1 |

| Share of the machines' processor time, over those blocks | |
|---|--:|
| Computing in the peers, none of it for training | 22% |
| In the kernel, which includes sending | 10% |
| Waiting for a disk | 0.1% |
| Taken by the host | 10% |
| Idle | 57% |

**The members mostly wait, for a quorum of prevotes.** That takes 7 s of each 10.6, and 22 of the 24 blocks needed a later round. We have not traced why the first round's prevotes make no certificate in time. The leader may be busy with the members' single entries, or relays may hold back their sums. Most blocks of the first run passed in their first round, and took about 3 s.

**The last ones are on busy machines.** The busiest fifth of the machines held 54% of the last tenth to commit. NAT, thin uplinks and long delays were no more common among those than among all. This tail takes 3.7 s, but no block waits for it.

### What stands in the way

| Cause | How we know | State |
|---|---|---|
| The first seed needs all of f + 1 = 271 drawers | No call of either run succeeded. Four of them got 230, 258, 261 and 247 draws | **Open.** The rule must tolerate missing drawers, or the draws must arrive |
| A block takes 222 announcements, and most do not make a member ready | After 16 blocks with 1,957 announcements, 619 members were ready | Open |
| The first round fails | The table above | Open |
| Without a shuffled ring, one crew has hundreds of members | It had 296 and then 485, and its members' draws slowed to a few in each block | 99367f3b cuts no such crew during the first four calls |
| A leader proposed at once in a closing, before any entry could reach it | Those blocks had about 1 kB | 99367f3b has it wait a round trip. The first round began to fail after that change, but others came with it |

We had guessed that processors would be the limit. Even the busiest machine was idle for 16% of the time, although one leader may still fill its core. A simulation of 600 members got its ring at block 3, so the simulator does not show these faults at that size.

## 100 peers on home links, under attack

This is the case `home-attacked`, with 10M floats, on one idle machine of 32 cores. The two commits ran in turns.

| | Batches a second | Median step, s | p99, s |
|---|---|---|---|
| The limit of the links alone: two vectors on the mean uplink, or one on the slowest, and the mean gradient | 42 | 2.4 | |
| 8c65cc67, format 6 | 9.86, 10.62, 10.12 | 7.8, 7.5, 7.6 | 15.8, 11.0, 12.0 |
| 638818f6, format 7 | 7.39, 7.83, 6.59 | 13.2, 11.6, 12.8 | 21.4, 18.9, 28.4 |

Format 6 counts only the batches of honest trainers, and format 7 counts up to 100 in a step. The next two tables are of format 7's first run, for steps 4 to 20.

| Seconds until an honest member... | Half | 90% | Last | Last, in the worst step |
|---|--:|--:|--:|--:|
| Has applied the last step | 0.8 | 1.2 | 1.8 | 4.6 |
| Has computed its update | 2.5 | 3.0 | 3.2 | 4.8 |
| Hears the plan | 4.8 | 4.8 | 7.7 | 17.2 |
| Has its column's inputs | 6.0 | 6.8 | 8.1 | 17.2 |
| Has all slices | 12.1 | 12.7 | 13.3 | 22.0 |
| Hears that the step is committed | 13.4 | 13.6 | 14.8 | 22.5 |

| Until 90% have the commit, a member... | Share of its time |
|---|--:|
| Hears of the try, and fetches and applies the last step | 6% |
| Computes its update | 12% |
| Waits for other crews and for the plan's block | 29% |
| Waits for inputs | 8% |
| Waits for slices | 31% |
| Computes its slice, and writes to its disk | under 1% |
| Waits for the others and for the step's block | 14% |

Uplinks were 29% busy, with 28 MB in a step. So here too the members mostly wait, and the cure is in how they coordinate. We did not record who was last in these runs. Among 24 peers, the 14% that cannot punch a link were a third to over half of the last tenth in each phase.
