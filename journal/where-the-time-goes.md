# Where the time goes

**Status: current.** These are measurements of format 7 on real peers. `benchmarks/phases.py` makes the tables for a step.

## A question for many machines

One machine holds about 200 peers of this size, and format 7 had run with at most 100 real ones. Where does a step's time go among 1,800, mostly behind NAT and with 270 attackers? Do they keep stepping at all?

The first ring now needs no drawers, and members announce themselves in turns. So we ask again, with the smallest cluster on which 1,800 peers are not short of processors all the time:

1. Do 1,800 real peers behind NAT, with 270 attackers, keep stepping through turnover, a power cut, a lost site and an amendment? Where does a leader's time go?
2. What does `far-attacked` make, with 1,000 peers of 10M floats?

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

### Why those three faults happen

**Shown by the run's marks: the first round's leader is buried.** It proposes about 1 s into the height. If it gets its own prevote certificate at all, that is after 4 to 11 s, and it often commits last, up to 10 s after the median member. Its wait is a quarter of the patience, so the others must give up at about 4 s. That patience hardly grows, since it is learned only from the proposal to the commit of the round that succeeds.

**Inferred: announcements bury it.** Every member that is not ready sends one to every leader, through five collectors. That is 6,000 to 9,000 statements for a block with room for 222, and the votes queue behind them. Here an Ed25519 check takes 0.11 ms and a draw 2 ms, which a leader that has proposed still pays. Since 99367f3b a leader also spends a quarter of the patience before it proposes. Nobody profiled a real leader.

The simulator has no processor time, which is why it showed nothing. For the next table, a leader read its messages in turn, at their measured cost. That was doubled for slow machines, and for entries also scaled up to 1,800 members. Each row is one run of 440 members of the `collective` case, on the grid.

| | Submissions that leaders read in blocks 2 and 3 | Of 67 draws, in the ledger after each block | All are ready at block |
|---|--:|---|--:|
| All announce at once | 1,098 and 615 | 33, 54, 65, 67 | 8 |
| They draw lots | 300 and 181 | 34, 55, 59, 67 | 9 |

Members that are not ready now draw lots for each block, if there are more of them than it has room for. This changes nothing below 633 members. **It cuts the leader's reading, but it is not shown to mend the first round.** No first round failed in either row. One did among 400 members without lots, when a single large crew was training too.

**Shown in the simulator: draws are not lost, but late.** A leader proposes when its wait is over, with whatever it has read. That was about half of the missing draws, and the rest must be sent again to the next leader. Five or six such blocks leave 10 to 40 of 271 if each takes 30 to 45%. The lots did not change this. The simulated call only just succeeded, in its closing.

**The 619 ready members are only partly explained.** The blocks held 122 announcements on average, probably since their leaders had not read enough to fill them. A block that is not full takes whoever came first, and not whoever has waited longest. In the run of 400, one such block had 48 announcements, and 24 were from members that were ready already. Three more causes can be read in the code, and none was seen:

- A member announces itself before it has timed a batch, and then goes to the back of the queue.
- A member stops being ready if no block shows it for six ticks. Certificates hold the fastest two thirds, and the others' presences wait behind the announcements.
- Silent drawers, and the silent members of a failed try, must announce themselves again.

The run's blocks would decide between these, but they were not kept.

### A proposal for the first seed

This is not built, and nobody has reviewed it.

Tolerating missing drawers costs too much. If any 271 of 281 draws made a seed, there would be 2^59 seeds to choose from, and 2^168 with 40 to spare. Taking only the lowest draws fails too, since a joiner can choose its key to win at a given height.

**So the first ring should need no drawers.** Shuffle it by the hash of its list of members and the run's id, and let it pay for 2^128 seeds. Each seed that anybody looks at costs a hash, and an attacker who could afford so many could also forge signatures. In `odds.expected_stretches` that is one factor. This ring takes the place of the plain ring wherever its crews are smaller. Its first crew draws the next seed by today's rule.

| Members of the ring, 270 of them hostile | 541 | 900 | 1,200 | 1,800 |
|---|--:|--:|--:|--:|
| Signers that a plain ring needs | 271 | 271 | 271 | 271 |
| With 2^128 seeds paid for | 124 | 80 | 67 | 54 |
| With 2^80 | 90 | 57 | 47 | 38 |
| With one drawn seed | 23 | 14 | 12 | 9 |

Training then starts without any call, and a failed call only delays smaller crews. The price is that the run's odds rest on a bound for the attackers' work, as its signatures do. A call still needs all of about 54 drawers, so a leader should also wait for as long as draws keep coming, within the round's patience.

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
