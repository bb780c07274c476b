# Quick blocks

What do blocks cost a step, at any size and under attack?

## The problem

[The first measurements](where-the-time-goes.md) showed three faults. Among 1,800 real peers the first round failed in 22 of 24 blocks, and a block took 10.6 s.
On `home-attacked`, 7 to 11 blocks of a run needed a later round, and one took 27 s. And every member checked each certificate of a block by itself.

A block needs five one-way trips and two writes. A trip is one hop between linked members, and two through a relay. At 75 ms a hop, that is 0.4 s in a mesh and 0.8 s through relays.

| From the proposal to the median member's commit | Seconds |
|---|--:|
| `home-attacked`, simulated | 0.48 |
| 110 and 130 real peers of `collective`, in a star | 0.65 to 0.75 |
| 1,800 real peers in a grid, on idle machines | 1.3 to 1.7 |
| The same, while the exchange filled the machines | 4 to 26 |

So a calm block is near its limit in a star. In a grid the collectors hold their sums for up to 0.3 s. The large costs were failed rounds, closings and full machines.

## What each change gains

Each figure is one run, unless it says otherwise.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Members with a miss lead last, and so do leaders that have wasted a turn | Blocks with a later round in 14 simulated steps of `home-attacked` | 7 | 1 |
| | Its p99 step, s | 19.1 | 16.9 |
| | Its batches a second | 9.41 | 9.30 |
| | Rounds lost in 30 steps to two of 14 members that train but never propose | 10 | 2 |
| Nobody waits for a leader that has just left the votes to leave a round unanswered | Seconds lost to one, two and three silent leaders in a row, simulated | 1.9, 5.7, 13.2 | 1.9, 3.2, 4.6 |
| The leaders of a closing are sent the entries a block ahead | Seconds for one of its blocks, among 110 and then 130 real peers | 1.0 to 1.5 | 0.9 to 1.1 |
| A block's tallies, slices and presences are checked by the sum of their signatures | Milliseconds for 200 tallies, three times | 222 | 92 |
| A leader drops copies before it checks their signatures | Checks of one submission behind NAT, among 20 | 4 | 1 |
| A voter that sits out a round after its start also tells the few voters to whom it has no link | Seconds for 20 steps while three newcomers behind NAT get seats, simulated | 6.6 | 4.0 |
| A tick is proposed without a wait only in a closing, which mends a fault of sending ahead | Seconds for a calm step of ten simulated members 0.3 s apart, with six seeds | 2.46 | 2.35 |
| A newcomer turns to a later checkpoint once nobody gives the first piece of an old one | Seconds until a distant newcomer has a seat beside a quick founder, with four seeds | 16.4 to 18.0 | 10.5 to 12.3 |
| A voter does not ask others to carry its presence while it saves a block | Among 1,800, the single presences in one block, each a pairing for everybody | up to 58 | not measured |

The first row's gain in speed is within the noise, since the exchange took most of those steps.

Four more changes went into one run of 1,800 real peers, together with [a first ring without drawers](where-the-time-goes.md). **Their own gains are not known.**
Then 29 of 31 blocks passed in their first round, and a block without training took 2.2 to 2.7 s, of which its leader waited 0.9 s for entries.

- A leader reads no entry once it has proposed, and checks no signature on what a collector sends over its own link.
- A round's timer starts again when the proposal comes.
- Patience doubles if most blocks lose a round, and two do so in a row.
- The first collector of every group gets a proposal before any second one does.

A link also no longer pays for the time that it takes to check a new proposal or certificate. With 30 busy links among 500, a check of 150 ms would have closed that link for over 10 s.
That is computed from the shares in `node/net/crowd.py`. We saw no link held up among 130 peers, and did not look among 1,800.

## The block of 27 s

Three silent leaders in a row cost ten times the patience, and not three. The votes to leave round 0 went to the second and the third of them, and only then to a leader that added them up.
Round 1 then waited twice as long for each of the last two, and round 2 three times as long. At the patience of 2.6 s on real peers that makes 26 s.
The simulator shows the same multiple. The real run's blocks were not kept, so this is the likely cause and not a proved one.

## Why these are safe

**Demoting leaders.** A closing counts on a random order of leaders. If attackers got honest members demoted, they would have more of the turns. So at most f voters are demoted, and a closing takes as many leaders as it would if all of those were honest.
That is still four by day, and seven instead of six at night. Nobody is put back [while few voters are here](bugs/one-attacker-keeps-the-lead.md).

**Sums of signatures.** A valid sum shows that each listed signer has signed its message, since every key has a proof of possession. It does not show that each single signature is the true one.
So the tally whose signature becomes a seed is also checked by itself, as is [one that convicts](bugs/leader-spoils-a-bans-evidence.md). Random weights would prove each one, but by the costs of their operations they would save 40% instead of 60%.

**Sending ahead.** Entries go to the next leader whether or not their sender has seen a proposal. Otherwise a hostile leader could hide its proposal from those whom it has left out, and its honest successor would leave them out too.

## Wrong guesses

- **We first timed a block from its first round.** One long pause then made the patience so long that seven fault tests stalled. With that sample capped, two failed blocks still tripled a newcomer's patience, since it had no other samples.
- **A closing's wait was not only for the network.** Without any wait, members that were a little late got misses. After two slowdowns of the whole swarm, one of ten sat out in six of eight seeds. With a wait of 0.125 s none does.
- **We thought that nothing reads a tally's signature later.** The evidence of a ban does, as a second reader found. A leader could have swapped two signatures, and left evidence that fails by itself.
- **Entries were not the only load on a leader.** Among 1,800 it spent 9% of its time on single presences, which voters had asked three neighbours to carry while they saved a block.

## 400 peers on one machine

This is `collective --peers 400 --floats 1000000 --day-seconds 0 --steps 14`, on an idle machine of 32 cores. The aim was 50 batches a second, with a p99 of 15 s. **It is missed.**

| Three runs | Batches a second | Median step, s | p99, s | A peer's processor time for a step, s | Blocks with a later round |
|---|---|---|---|---|---|
| Just before ff00b95d, at 6 bits | 32.0, 30.9, 31.4 | 11.9, 12.3, 12.5 | 18.2, 15.5, 18.0 | 0.69, 0.70, 0.69 | 1, 1, 2 |

The release 8c65cc67 did not finish those 14 steps within 480 s in one run, and we did not repeat it. Its earlier figure is 10.3 to 11.4 a second, and counts only the batches of honest trainers. So the two did not run in turns. The default has since gone back to 8 bits, which we did not time here.

**Processors set the pace.** At 0.69 s each, 400 peers need 8.7 s of all 32 cores for a step of 12 s. Uplinks are 3% busy. Fifty batches a second would need under 0.64 s even with no idle core, and about 0.45 s at this share of waiting.
A block's proposal and prevotes took about 1.2 s there, against 0.35 s among 110 peers. We did not profile a peer at this size.

## Not built

- **A closing of one block.** A hostile leader could then choose the plan. Beginning the exchange on the likely plan hides the closing instead.
- **A sign of life from the leader while the crews compute.** An attacker would simply send it. So two dead leaders in a row still cost [up to a tick and two waits](bugs/slower-to-react.md).
- **Checking slices' certificates together as they arrive.** A member passes each on, so it needs weights and a delay. That would save about 0.1 s of a step's processor time among 1,800.

## Open

- In one step among 1,800, the busiest peer used 14.3 s of processor time and the median 6.0 s. That is within three times only because the median is far too high. It uploaded 73 MB, against 14 MB.
- Votes wait in one queue with the exchange's messages. On full machines a block therefore takes as long as the exchange's backlog.
- Among 1,800, a leader that went silent before it had a miss still cost its block 8 to 12 s, twice in 66 blocks. [Hostile leaders and relays](hostile-leaders.md) has since shortened that wait.
- Of 655 usual fault schedules, two still do not heal, both after the run has ended. In seed 173 a member with an empty disk never gets its checkpoint. In seed 571 a finished member's model is corrupted in memory, and it does not notice. That happens 87 s after the last step, and `export` reads the folder and not that memory. In seed 173 all members but one had changed their addresses after the last block. A peer called its invitation's contacts only in a stall, and an ended run has none. A peer that lacks the last model now calls them too, and that seed heals.
- Three leaders of ticks in that run proposed no announcement, although some were probably due. We did not find why.
