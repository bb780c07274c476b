# Hostile leaders and relays

What may a hostile leader or relay cost a block, by day and at night? [Power cuts](power-cuts.md) has the first blocks after a general reboot.

## The problem

Among 1,000 real peers of 0.5.0, 11 s passed between storing a step and its commit under `last-moment`. At night under `abstain`, steps took 47 to 159 s. Uplinks and processors were nearly idle.

A block is five trips, and a trip on a grid is two hops. At 75 ms a hop the limit is 0.75 s, and a calm block takes about 0.9 s from its proposal. We call that time T.
A trace of 120 simulated members under `last-moment` showed where the rest went.

| Leader | Seconds until it proposed, in a closing | From then until the commit |
|---|--:|--:|
| Honest | 0.1 to 0.2 | 0.9 to 1.3 |
| Hostile | 1.6 to 2.1 | 3.9 to 4.3 |

The hostile leaders lost no round. Voters allowed 0.5 s + 3 T for the proposal, and as long again for the votes. So a liar could make its block five times as long and keep its turn.
At night 5% of the routes had only hostile relays, which was about as much as the quorum could spare, and nothing but a repeated vote took any other relay.

## What was built

1. **A late vote goes further.** After 0.25 s + 0.6 T without a certificate, a voter also sends its vote to the next leader, and through every relay that it shares with either. Relays pass the proposal on to the groups that they had left to others. Anybody could always add up votes, so no rule changed.
2. **Voters that are in no certificate lead last,** from revision 2 on. They take what room is left among the f demoted, so the odds of a closing stay as they were. Collectors also stop waiting for them.
3. **The odds of a route fall with the square of the votes that the quorum can spare.** Sleepers that only fill seats are no relays of a grid.
4. **A block that training waits for must be proposed within 0.5 s + 1.25 T.** A tick still gets 3 T.
5. **The next leader proposes at once.** Entries and locks come with the votes to leave a round.
6. **A tick in the way costs no further trip.** Members send their tallies and signatures to the leader of the block after it.
7. **A crowd among a group's relays counts as hostile.** Attackers who choose their numbers can add relays to a group, but cannot make its honest ones fewer. With all 150 aimed at one group, 4 of its 31 routes have only hostile first relays, against 15 before.

## What each change gains

These are steps of 60 simulated members on a grid of four groups, summed over four seeds. At night 23 honest voters are exactly a quorum, and a run lasts 160 s. `dally` is the best leader that we could build against the new waits: it votes promptly, proposes late and adds up nothing. It runs by day for 80 s.

| | Night under `abstain` | Rounds lost | `dally` | Rounds lost |
|---|--:|--:|--:|--:|
| No attack | 78 | 0 | 97 | 0 |
| All changes | 60 | 20 | 83 | 1 |
| Without 1 | 47 | 76 | 71 | 27 |
| Without 2 | 53 | 36 | 83 | 1 |
| Without the odds of 3 | 59 | 21 | 83 | 1 |
| Without 4 | 59 | 20 | 82 | 0 |
| Without 5 | 60 | 20 | 82 | 1 |
| Without 6 | 60 | 18 | 83 | 0 |
| Without all six | 32 | 48 | 71 | 19 |

**Only the first two show a gain of their own here.** The others matter in single blocks, which their tests measure, and this table cannot tell one step in sixty. Change 3 is meant for 32 groups: among 1,000 at night, 57 of 365 honest leaders fell short of a quorum by their first relays, and now under 5% do.

| All changes together | Before | After |
|---|---|---|
| 140 simulated members at night under `abstain`, steps in four runs of 240 s. Calm, about 130 | 46 | 124 |
| 340 simulated members at night, the median step in one run. Calm, 10.0 s | not run | 11.1 s |
| 100 real peers, `home-attacked --attack last-moment --floats 1000000 --steps 10`, batches a second, in turns | 17.1, 15.4, 17.1 | 19.0, 17.2, 17.8 |
| Their p99 step, s | 11.7, 10.8, 10.2 | 6.9, 7.5, 7.6 |
| 1,000 real peers at night under `abstain`, a step in one run | 47 to 159 s | 13 to 18 s |
| 1,000 real peers under `last-moment`, from storing to the commit | 11.1 s | 1.8 s |

The second row and the last two include other changes of this release.

Shorter waits could depose honest leaders on full machines. Among 40 calm real peers on four cores, one voter sent one late vote in 29 blocks. Among 80 attacked ones on the same cores, most voters did so in 5 of 42 blocks, and only the first block lost a round.

## Wrong guesses

- **We expected wider routes to cure the night.** They made it rarer that a group was cut off, but the round was still lost whenever one was. Widening within the round is what helped. Gossip of the proposal alone gained nothing, since the votes still took the same relays back.
- **A leader that proposes at once can miss a lock.** A liar's late certificate locked most voters just after the next leader had proposed, and all then waited 9 s. A voter now leaves a round at once if an older lock forbids its block, and a leader shows all voters any lock that it is sent.
- **A submission for the next height used to show that its sender was ahead.** When we first ignored that, a leader that had missed a commit lost its round. It is now ignored only while a tick is in the way.
- **A relay first repeated a late proposal to all its members.** Among 1,000 that would be some megabytes, so it now tells only those that it has not told.

## Not built

- **One leader until it fails.** A liar that stays just within the waits would then lead for good, and closings need leaders in a random order.
- **Sending every vote to two leaders.** It would double the votes of calm blocks, to save a quarter of a second and 0.6 T in one block of seven.
- **Leaving a silent voter's round at once, by policy.** More than f honest leaders could then be passed over, which the odds of a closing do not allow for.

## What stands in the way

- Among 1,000 real peers a step under `last-moment` still took 2.2 calm steps. One round was lost in 32 blocks, and most blocks took 0.8 to 1.3 s from their proposals. The time goes to the jobs' deadline and to closings.
- Under `unpunishable` among 100 simulated members on thin links, 3 of 78 blocks lost a round, which cost about 3 s of 133. On `home-attacked` none did, and a block took 0.4 to 0.55 s, which is its five hops.
- In a large swarm no voter knows when the plan is complete. So a leader can sit on it until the jobs' deadline.
- If the dialable voters are no more than f, all may be hostile, and the swarm is [a star with 16 relays for each vote](bugs/relays-link-to-everybody.md). That happened among 1,000 once 150 silent attackers had lost their seats. A block then took 2 to 3 s from its proposal, and a step 16 to 22 s.
