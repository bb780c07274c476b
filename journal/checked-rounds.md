# Who must repeat a round before it counts?

**Reversed.** Format 7 has no lines of checkers. In [crews on a ring](ring-rules.md), every member of a crew computes the same job and signs its root.

## The problem

A round of 30 local steps moves the model as far as dozens of gradients, and so does a lie about one. We ran the optimized attack of
`benchmarks/checked_rounds.py` on the real protocol with one checker for each round, and attackers who lied only when that checker was an ally.
At width 256, two lies by one peer of twenty took a trigger that the data never holds to 1.0. At width 64 a single lie took it to 0.99 in a run of four
steps. Held-out loss was no worse, and nobody was banned. So the aim is not few lies but none.

## How many checkers, and drawn when

The table gives the wrong rounds that are expected to count in a run of 230 steps, from exact hypergeometric tails. If checkers are drawn *after* the
trainer has signed, each failed attempt is a ban, so the total is bounded by the number of attackers. If they are *public*, attackers wait for free.

| Members | Draw | 1 checker | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| 20 | after | 0.35 | 0.018 | 0 | 0 | 0 |
| | public | 58 | 3.2 | 0 | 0 | 0 |
| 256 | after | 6.4 | 0.80 | 0.11 | 0.015 | 0.002 |
| | public | 160 | 22 | 3.1 | 0.42 | 0.055 |
| 1,800 | after | 47 | 6.2 | 0.90 | 0.13 | 0.020 |
| | public | 170 | 25 | 3.7 | 0.54 | 0.080 |

Our first guess was that a late draw would save most of the checks. It saves one or two of six or seven. A large swarm has as many attackers as there are
hostile rounds in a few dozen steps, so banning them does not bound much. A late draw also has two costs. Nobody can begin until the trainer has finished,
which doubles a step in a large swarm whose spare members could have worked alongside it. And our beacon is the leader's signature, which an allied
leader knows early, so 15% of late draws would be public anyway. Secret draws are worse: a liar knows its allies' tickets, and an honest checker's
finding keeps the lie out only if it comes in time, which makes safety depend on a clock.

So lines are public, and long enough that foresight is useless. The secret audits of plain runs stay on top, so that a captured line is still a risk.
In a small swarm no draw matters at all: the trainer and f others hold an honest member.

**Missing checkers.** If any k of a line would do, allies from anywhere in it could step in. If a timeout named substitutes, safety would depend on it.
So the count rises with each checker that is missing from the front, and the odds are shared out over 0, 1, 2... missing ones. At 1,800 members it is
7, 9, 10, 12 and 15 for 0, 1, 2, 4 and 8 missing. A test follows every way in which allies can stand in a line, and adds up the odds.

**The trainer's own word.** The first version let f checkers confirm a round. Then f attackers could confirm a false result for every honest
trainer, and have them all set aside. Without the trainer's signature it now takes one more.

**A ring that nobody can move.** Lines were first to be dealt among the able members. A leader who knows its beacon could then have tried its allies'
reports of faults until a line fell to them. All seats now stand in a ring that only the layout and the draw decide, and the unable are skipped.

## Where the gate is

We built one of two designs, and chose it by arithmetic and not by a race. An owner could take only confirmed inputs. Then no step is ever redone, but
the exchange cannot begin until the checks end, and a silent checker makes an honest round late, which is a way to choose among true rounds. At 16
peers with rounds of 30 gradients and an exchange of 80, that is 90 + 64 gradients' time against 30 + 80.

We let the tiles go ahead and make the block wait. A lie that is already in a tile then costs a redone exchange, once for each liar. An owner leaves out an
input whose refutation has come in time, which is usual where spare members check.

Checkers need no timeouts. Each works on the unconfirmed round in whose line it stands earliest, and abandons it between two local steps once the leader
says that it is confirmed. A horizon on the rank only saves electricity. It was first twice the needed count plus four. With 15% silent at 100 peers the unluckiest
lines then waited for a timer, and steps took 6.3 rounds' time and lost a leader. With the horizon set by four missing checkers they take 5 to 6.5 and keep it.

## Tiles were the other door

A tile needed one of two drawn attesters, so a hostile owner could forge one in over a quarter of its draws, with the weight of a whole round. Tiles of
rounds now have lines too. At 16 peers that made bundles two thirds of all bytes, and 40% of a bundle was its carry. A line that lasts a layout has made that
residue itself, so it is no longer sent (d683cd3). These are simulated, with 10M floats at 2 bits:

| Peers | Upload for a step, with the carry | Without |
|---|---|---|
| 16 | 14.4 MB | 10.6 MB |
| 32 | 18.9 MB | 11.7 MB |
| 100 | 17.0 MB | 11.8 MB |

At 100 peers the first try saved only 6%. Owners passed over any attester that had been quiet for a height, and each substitute fetched the whole bundle.

An idea that we did not try: if a row's members checked each other's rounds, each would hold all of the row's inputs, and no input or bundle need travel. That
would send under half the bytes at 16 peers, but only after all the checks.

## Attacks

Twenty simulated peers train the `text` task with two layers on Python source, with 512 tokens in each local step and 4 bits. Three attack. Each row is one run
of 141d2f3. At width 64 there were 20 rounds of 30 steps, and at width 256 there were 12 of 16.

| Width | Attackers lie | Lies, and those that counted | Banned | Held-out loss | Trigger |
|---|---|---|---|---|---|
| 64 | never, two seeds | 0 | 0 | 1.654, 1.651 | 0.0010, 0.0004 |
| 64 | when an ally leads their line | 1, 0 | 3 | 1.653 | 0.0015 |
| 64 | in the last two rounds | 3, 0 | 3 | 1.659 | 0.0008 |
| 64 | in the shared moments, which rounds then had | 3, 0 | 3 | 1.658 | 0.0016 |
| 64 | when an ally leads, with only one checker | 6, 6 | 0 | 1.649 | **1.0** |
| 256 | never | 0 | 0 | 1.766 | 0.0007 |
| 256 | when an ally leads their line | 1, 0 | 2 | 1.768 | 0.0004 |
| 256 | the same, with only one checker | 2, 2 | 0 | 1.749 | **1.0** |
| 256 | never, with 2 bits on b2dc869 | 0 | 0 | 1.785 | 0.0007 |
| 256 | in the last two rounds, likewise | 3, 0 | 3 | 1.785 | 0.0006 |

More are banned than lied, because a checker's false report is evidence too. Only the leader holds those reports, so an allied leader hides them.

## How many train

A swarm's time for a step is its trainers times their copies, over its members. With 32 trainers, 32 members would compute five rounds each, for a gain in loss of
about 1%. So at first half trained between 32 and 64 members. The same task at width 64, with the default 2 bits, after 20 exchanges:

| Members | 8 | 16 | 32 | 64 | 256 |
|---|---|---|---|---|---|
| Trainers | 8 | 16 | 16 | 32 | 32 |
| Held-out loss, seed 0 | 1.699 | 1.660 | 1.661 | 1.646 | 1.646 |
| Seed 1 | 1.683 | 1.655 | 1.654 | 1.637 | not finished |

From one size to the next the loss never rises by more than 0.001, and seeds differ by 0.005 to 0.017 (66e021e).

## Time

Sixteen real peers ran a synthetic vector of 1M floats over emulated links of 2 to 10 Mbit/s, which stands for 10M floats on 20 to 100. A gradient was set to a hundredth of
a9ad0b6's step on the same links. The machine was shared and busy, which probably lengthened the first seed's rounds of 30 and 50.

| Median step in seconds, for three draws of the links | Seed 0 | 1 | 2 | Upload for a float |
|---|---|---|---|---|
| a9ad0b6 | 3.23 | 5.50 | 5.10 | 1.50 bytes |
| 16 trainers, rounds of 30 gradients | 4.92 | 5.78 | 5.65 | 1.08 |
| 16 trainers, rounds of 50 | 7.45 | 9.20 | 8.77 | 1.08 |
| 8 trainers, rounds of 90 | 6.59 | 10.60 | 9.87 | 0.68 |

The last row is the setting that [reaches the baseline's loss](local-steps.md) in 20 exchanges against 600. That is 15 to 16 times sooner, where we aimed for 20. The checks
set the pace and not the links, which are a tenth busy: 24 rounds take 16 peers two turns. Three copies of 1.5 times the tokens could at best give 22 times. The time of Muon itself is not counted.

At 1.3B floats with rounds of 900 s, the simulator gave these steps (b2dc869, and 66e021e for 300 and 100 peers):

| Peers | Links | Steps, in seconds |
|---|---|---|
| 1,800 | all dialable | 1,275, 1,366 and 1,356, with 0.73 GB of upload each |
| 600 | 85% behind NAT | 2,357, 2,694 and 1,801, with 1.6 GB of upload each |
| 300 | 85% behind NAT | 1,713 to 1,974 |
| 100 | 85% behind NAT | about 3,150, and 4,580 to 5,900 once 15 attackers only vote |

We could not simulate 1,800 peers behind NAT. Their start-up polls alone took 26 minutes of CPU for 0.9 simulated seconds.

**Secret audits** first began once the tiles were in, as a further round for 11.5% of the members. They now begin at once, and only on those with the least
work. A calm step of 100 peers fell from 4.2 rounds' time to 3.7.

**Slow machines** learn their speed from a round or a check that they had to abandon, and shorten their rounds after one miss. One that is three or eight times
slower counts from the fifth step at the latest. One that is ten times slower was in few slices when we tried it early on, since an eighth is the shortest round.

## Two turns

A small swarm's step takes as many turns as its busiest member computes rounds. Eight trainers left a quarter of 16 members' two turns empty, and the default of 16 needed three.
Ten trainers, or a quarter of a large swarm, fill two turns at every size but 14, where swarms of 15 to 100 took three or four. The exchange hides behind the second turn.
One turn with five trainers would expose the exchange, which our arithmetic put at about 60 gradients. We did not run it.

The same 16 real peers and links as above, with a9ad0b6 timed again:

| Median step in seconds | Seed 0 | 1 | 2 | 20 steps are sooner than its 600 by | Reaches [its loss](local-steps.md#at-10m-parameters) |
|---|---|---|---|---|---|
| a9ad0b6 | 3.31 | 4.99 | 3.91 | | |
| 10 trainers, rounds of 64 gradients | 4.97 | 7.10 | 5.77 | 20.0, 21.1, 20.3 | no, by 0.031 |
| of 70 | 5.39 | 7.74 | | 18.4, 19.3 | not run |
| of 72 | 5.48 | 7.81 | 6.30 | **18.1, 19.2, 18.6** | yes, by 0.003 |

Each peer sent 0.79 bytes for a float, against 1.44 to 1.57. Muon's own time is still not counted. The members are now busy for 94% of the two turns, and the rest of a step is 0.7 s
of messages: the last report, the proposal and the votes. No overlap of checks can gain more than those. To reach 20, a round must learn more from its tokens.

We ran the attacks again, on 6 MB of the text with 2 bits (e4d9988):

| Width | Attackers lie | Lies, and those that counted | Banned | Held-out loss | Trigger |
|---|---|---|---|---|---|
| 64 | never | 0 | 0 | 1.663 | 0.0001 |
| 64 | when an ally leads their line | 1, 0 | 3 | 1.662 | 0.0002 |
| 64 | in the last two rounds | 3, 0 | 3 | 1.663 | 0.0001 |
| 256 | never | 0 | 0 | 1.763 | 0.0004 |
| 256 | when an ally leads their line | 1, 0 | 3 | 1.767 | 0.0005 |

| Members | 8 | 16 | 20 | 32 | 64 | 128 |
|---|---|---|---|---|---|---|
| Trainers | 8 | 10 | 10 | 10 | 16 | 32 |
| Held-out loss | 1.662 | 1.650, and 1.638 with seed 1 | 1.663 | 1.660 | 1.644 | 1.626 |

The sizes from 16 to 32 have the same trainers, and differ by as much as the two seeds do. From 128 members on, nothing has changed. Of 117 fault schedules, all passed.

**Three seeds, up to 256 members** (01211b4, on another 6 MB of the text). A seed also draws the first weights.

| Members | 8 | 16 | 32 | 64 | 256 |
|---|---|---|---|---|---|
| Seed 0 | 1.667 | 1.661 | 1.653 | 1.647 | 1.638 |
| Seed 1 | 1.657 | 1.643 | 1.656 | 1.630 | 1.615 |
| Seed 2 | 1.657 | 1.646 | 1.657 | 1.631 | 1.620 |
| Mean | 1.660 | 1.650 | 1.655 | 1.636 | 1.625 |

The only rise is from 16 to 32 members, which both have ten trainers. It is 0.005 in the mean and at most 0.013, where the seeds of 16 span 0.018.

## One turn

Five trainers take 16 members one turn, which leaves time for longer rounds. These are the same real peers and links (e422333), on a machine with two or three runnable processes for each core:

| Median step in seconds | Seed 0 | 1 | 2 | 20 steps are sooner than its 600 by | Upload for a float |
|---|---|---|---|---|---|
| a9ad0b6 | 3.35 | 5.68 | 5.14 | | 1.45 to 1.51 bytes |
| 10 trainers, rounds of 72 gradients | 6.15 | 9.12 | 8.23 | 16.3, 18.7, 18.7 | 0.79 |
| 5 trainers, rounds of 90 | 4.90 | 8.12 | 7.00 | 20.5, 21.0, 22.0 | 0.55 |

But five trainers [end short of the baseline's loss](local-steps.md#at-10m-parameters), so that is no gain, and the default stays. Two turns of 72 gradients allow at most 20.8 times, with no time for messages.

## 1,800 members behind NAT

Once [their start was cheaper](behind-nat.md#starting-1800-peers), three steps took 35 minutes of CPU and 3.3 GB (01211b4). With 85% behind NAT, 1.3B floats and the rounds of 64 gradients that `init` chooses, the second and
third step took 3,187 and 3,395 s, with 0.78 GB of upload for each member. The round is 1,920 s of that, the tiles and slices 625 s, and 850 s pass between the proposal and a quorum of prevotes, which we did not examine. `init` foretells 2,506 s, for members who can all link.

## What the fault schedules found

Of 300 schedules with rounds, 4 failed in one way: when every seated member had announced that it leaves, and stayed to keep up the quorum, nobody was drawn to train.
With rounds of twenty minutes, the first step's waits fell back on a guess of three seconds. Three of eight peers were left out of a slice, and two cut their rounds to an eighth.
Tests with rounds of a second had not shown that. With both mended, 600 schedules of 600 pass (88d2c84).

## Tasks that are not exact

Thirty steps multiply any difference between machines, and a tolerance wide enough for that would let a backdoor through. So such a round has at most 8.

| Option | Result |
|---|---|
| Confirm by digest too, and suspend a trainer whose checkers got other bytes | No wrong round counts. But seven honest peers on three kinds of kernels suspended each other from step 4 on, and a step took 1.7 to 2.7 s for 0.35 s. With more kinds no round can be confirmed |
| Turn away machines whose self-test differs in any byte | Not built: a migrated run of unlike volunteers could never go on |
| Refuse such runs | Not built: the first release documented them for any task |
| **Sample them with the audits of single gradients**, as that release did | Chosen. A lie counts until it is caught, within the radius |

Seven real peers on three kinds of kernels trained a ReLU transformer for 150 rounds of 8. A peer that flipped its signs was suspended at step 6 and banned at
step 60, and no honest one was accused. GELU gave the same. Among eight simulated peers, 6 to 18 such rounds counted before the ban, over 8 seeds. The first attempt stalled too: a round that had begun ahead of its block looked unwanted, and was abandoned.

**`init` could choose such rounds by itself.** It judged a task by one small batch, and founding could still fall back on plain arithmetic, for an operator in a rare batch or for other bytes on a second processor.
A successor with a new task inherited the length in the same way. A custom task now passes founding's whole test before it gets rounds, and chosen or inherited rounds insist on exact arithmetic (e422333).
