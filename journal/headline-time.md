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

### Three questions that those runs answered

**Why were calm steps slow?** In three further runs of 1f7bb526, step 2 had jobs of 7 to 9 batches and took 6.2 to 6.6 s. But step 3 always had jobs of 17, as a hashed ring has, and took 9.8 to 10.7 s. With the new rules for rings, it had 7 or 8. And a member guessed its next job only if the crews stayed, which they hardly ever did in the first eight steps.

**Why had the p99 risen by 2 to 4 s?** We found no sign that it had. The longest step of one commit ranged from 13.8 to 18.6 s in six runs, and that of 112902cc from 12.7 to 16.8 s in three. The two earlier timings, of 13.1 to 13.9 and of 15.1 to 18.2 s, both fit that spread. In the runs whose blocks we read, a round that was lost to a silent leader added about 3 s, a failed try made the step of 18.6 s, and the plan came after 8.6 to 10.5 s. We did not bisect.

**Had the processor time grown by 8%?** Not here. A peer's step took 0.69 to 0.74 s under 112902cc and 0.68 to 0.72 s under 1f7bb526.

## What each change gains

The simulator has no shared cores, so we added them for these runs: a batch takes 50 ms of one of 24 cores, which all computing members share. That gave calm steps of 6 s, attacked ones of 9 to 12 s and later ones of 5 s, much as real peers had. Each figure is simulated unless it says otherwise. Other changes landed between the rows, so compare only within a row.

| Change | Scene | Before | After |
|---|---|---|---|
| A gradient is tested for finite values while it is added to the mean | a real mean of 13 batches on one core, ms | 221 to 254 | 208 to 245 |
| Parts are passed on before their certificates | later steps of two seeds, and calm `home-nat`, s | 4.9, 5.3, 5.2 | 4.9, 5.2, 5.2 |
| [A member that lacks slices at the commit goes on with the exchange's sources](bugs/missed-slices-wait-behind-the-next-step.md) | 20 members at 0.25 Mbit/s, batches a second | 0.11, 0.13 | 0.23, 0.26 |
| | 20 members at 0.2 to 1 Mbit/s | 0.28, 0.28 | 0.78, 0.53 |
| | 40 members, log-normal around 10 Mbit/s | 3.6, 5.8 | 4.6, 6.2 |
| A crew pleads with a few neighbours for a late slice, two makers are asked for a lacking part, and whole crews join one wait later | `boast`, whose attackers sign no slice, s a step | 8.3 | 7.7 |
| | `thin-attacked`, steps 4 to 7 | 7.4 | 7.0 |
| | `last-moment`, steps 4 to 6 | 8.0 | 8.5 |
| | `lurk`, steps 4 and 6 | 9.3, 8.5 | 9.0, 9.0 |
| Members foresee their jobs by the ledger's own rules | `lurk`, steps 4 to 7, s | 9.0, 6.4, 9.0, 6.3 | 7.8, 4.7, 7.1, 5.7 |

The rows of the pleas have one seed and few steps, so only `boast` shows a gain, and we did not time the grace of a third of a wait that we kept. Passing parts on early gains nothing in a calm step. We kept it since a late certificate no longer holds up any bytes, which a test shows. Other changes landed within the rows of slow lines, but the first try of that change alone gave 0.26, 0.26, 0.78 and 0.56.

**Our guess was that a few neighbours would cost a quarter of what whole crews do.** They cost two thirds. Signers from several crews must allow for faulty machines too, and each gap raises the need, so a plea goes to about seven members. Under `boast` a step sent 2,100 inputs where it had sent 2,500, and where 990 would do.

**What the best liar does now.** It can have one wrong part passed on by each honest neighbour, who never again passes on an uncertified part of that liar. Liars who are over a third of a crew can make both neighbouring crews add up their column, as they could before by silence. A liar can clear its record with a junk share, which wins it only the usual grace.

## What failed

| Idea | Seconds for a step | Against | Why |
|---|---|---|---|
| An idle sender offers its parts again, and orders move for a smaller gain | 5.0 | 5.1 | It takes 28% more messages. [The patch](idle-offers.patch) |
| The same, with less under way | 4.9 | 5.1 | As good without the offers |
| Plead after an eighth of a wait, under `boast` | 7.4 | 7.7 | Calm steps took 6.4 s in place of 6.0, since honest mates often lag by that much |
| Plead at once, with one more helper | 8.1 | 7.7 | Calm steps took 7.8 s |
| Two more helpers for each plea | 7.7 | 7.7 | They spare a second plea, but their inputs take as long |
| After the commit, ask all neighbours and not only those who offered | 32 and 33 for the last member | 17 and 29 | The laggards were voters outside the crews, whose few neighbours lagged too |

We left the priority of the training thread as it is. A lower one should shorten the votes where 100 peers share 32 cores. But on a volunteer's machine it would let any other program starve the job, and earn its member misses.

**Less under way, and moving orders sooner,** gained 3% in the simulator and nothing on real peers. In turns over 11 steps it made 15.5, 16.9 and 16.1 batches a second, against 14.8, 17.3 and 16.9. [The patch](shorter-queues.patch) is all that we kept.

## After the work

These are three runs of 9cec2124 on real peers, for 11 steps. They include the new rules for rings, late jobs and leaders. The host took much of the first run's processor time. They were not in turns with the runs above.

| Batches a second | Steps 2 to 11, s |
|---|---|
| 14.8 | 7.4, 7.2, 10.6, 7.0, 6.5, 6.0, 6.2, 5.9, 6.0, 4.5 |
| 17.3 | 5.4, 5.5, 7.3, 5.6, 6.7, 5.3, 5.5, 5.4, 6.4, 4.6 |
| 16.9 | 5.4, 5.6, 8.4, 5.4, 7.7, 5.5, 5.6, 5.7, 5.7, 4.2 |

The tables are of the third run, with the times for half, for 90% and for the last.

| Seconds until a member... | Steps 2 and 3, calm | Step 4, as the attack begins | Steps 8 to 10 |
|---|---|---|---|
| Has applied the last step | 0.1, 0.2, 0.2 | 0.1, 0.2, 0.2 | 0.1, 0.2, 4.3 |
| Has its update | 0.1, 0.2, 0.2 | 0.1, 0.1, 0.2 | 0.1, 0.2, 0.3 |
| Knows the plan | 0.8, 1.6, 1.6 | 0.8, 4.2, 4.2 | 0.5, 1.2, 1.3 |
| Has its column's inputs | 1.8, 2.5, 2.9 | 2.1, 2.8, 3.3 | 1.6, 2.0, 2.3 |
| Has all slices | 3.8, 4.2, 4.5 | 5.8, 6.5, 8.0 | 3.5, 3.9, 5.2 |
| Has stored them | 4.5, 4.6, 4.7 | 6.3, 7.1, 8.2 | 3.6, 4.1, 5.3 |
| Hears the commit | 5.6, 5.7, 5.7 | 8.5, 8.5, 8.5 | 5.8, 5.9, 6.0 |

| Share of a member's time, until 90% have the commit | Steps 2 and 3 | 4 | 8 to 10 |
|---|--:|--:|--:|
| Hears of the try, and applies the last step | 2% | 1% | 4% |
| Waits for other crews and the plan | 14% | 13% | 9% |
| Waits for inputs | 16% | 15% | 14% |
| Waits for slices | 34% | 41% | 34% |
| Writes to its disk | 7% | 3% | 2% |
| Waits for the commit, and computes ahead meanwhile | 25% | 27% | 38% |
| Its uplink is busy | 47% | 49% | 47% |
| Its processor time for a step, s | 1.13 | 1.89 | 1.33 |
| Share of the last tenth to have all slices that cannot punch | 17% | 33% | 85% |

## What stands in the way of 19

That needs a mean step of 5.3 s, and the later steps alone take 5.3 to 5.7.

- **The next updates fill the shared cores during the votes.** A run's last step has no next update, and takes 4.2 to 4.6 s. Its commit follows the slices by 0.7 s, and the others' by 1.8 s. But the updates need about that long themselves, so quicker votes would gain only about 0.4 s. So would inputs that left before the commit, which nobody has built.
- **Inputs and slices take 3.5 s, where their bytes need 2.3.** In the simulator the crews' uplinks are 90% busy at the height of each phase. The rest is the start and the tail of each, which three ways of moving orders did not shorten by more than 0.2 s.
- **A step with silent members sends 32 MB for each member, and not 21,** since their helpers need inputs too.

Among 300 calm simulated members, slices reached 90% of them 1.3 s after the plan. But the inputs had been there for 0.7 s when the plan's block came, since a large swarm passes no certificates around. Among 1,000 real peers under `last-moment`, an earlier commit took 2.9 s from the plan to all slices. We did not trace that, nor the 3.6 to 6.6 s among 1,800.

## In turns with the release

[The results](../docs/results.md#on-one-machine) have three turns of 112902cc and 7ca2c04b. The host was busy: for 3,400 to 4,200 s of processor time in a turn, the cores waited another 2,007, 1,326 and 936 s in the turns of 112902cc, and 1,318, 1,509 and 1 s in those of 7ca2c04b. So the second pair is the fairest, with 11.7 against 14.5 batches a second. No run broke a promise.
