# What members wait for on home links

This has two parts. The first removed faults from the exchange by offers. [The second](#the-second-pass) replaced it, and let members work ahead of the ledger.

On real peers, `home-attacked` took 12 to 13 s for a step of format 7, while uplinks were only 28% busy. We traced every order, request and widening in the simulator, with 10M floats. It has no downlinks and computes faster than real peers do.

Each figure below is one run. Runs of nearly the same code differ by about half a batch a second, so smaller differences mean nothing.

## The causes

- **Honest senders were distrusted for good.** One late part left a mark, and so did a part that arrived after its column was certified. The sender's offers were then declined, so it could never clear the mark. Now one late part is forgiven, and what a suspect offers is asked of another member at once.
- **Parts went through relays without need.** A member took the first offer, even a relayed one. About 13 honest members can be dialled, and they carried all of that. Now a member with links to most of its neighbours waits for a direct offer, or asks.
- **Members that cannot punch got nearly everything through relays,** although those relays held the same parts. They now ask the members that they reach for offers as a try opens. They are served as strangers, after the neighbours.
- **A crew that had missed its job kept its column for a whole wait.** The ledger already shows that it is short of members, so the crews beside it now begin at once.
- **A few members heard of a block 3 to 5 s late,** when all their usual relays were hostile. Their crews then waited for them. In a star, relays now also pass a commit to a random share of the members behind NAT. The last steps of two runs showed no such delay, but the gain in speed is within the noise.

## What each change gains

Batches a second, over 12 steps among 60 peers and 11 steps among 100, with seed 1. These include the slow steps in which the attack begins.

| | 60 peers | 100 peers |
|---|--:|--:|
| Before | 5.6 | 5.2 |
| Only declining relayed offers | 5.7 | |
| Only that and asking ahead | 5.8 | |
| Only forgiving | 6.4 | 5.3 |
| Forgiving, and no wait for failed crews | 6.0 | |
| Also declining relayed offers | 6.4 | |
| Also asking ahead | 6.9 | 8.0 |
| Also asking elsewhere at once | | 7.7, and 8.9 with seed 2 |
| Also more relays for commits, which is the final code | | 7.9, and 9.1 with seed 2 |

The first two runs among 100 each had one step of nearly 40 s, which we did not explain. Their median steps took 12.9 s, against 9.3 s at the end. Skipping the wait shortened the two steps in which the attack began, from 26 s to 22.5 s among 60.

## Slack

| Batches a second | Slack 0 | Slack 1 |
|---|--:|--:|
| 60 peers, before | 5.6 | 6.1 |
| 60 peers, all but asking ahead | 6.4 | 7.1 |
| 100 peers, all four changes | 8.0 | 8.9 |

Slack 1 wins about a tenth here, mostly because fewer jobs fail when the attack begins. Later steps are no shorter. Its crews also get larger jobs, which real machines feel more than simulated ones. The default stays 0 until real peers have raced the two.

## What failed

These were tried among 60 peers on top of forgiving, which alone gave 6.4.

| Idea | Batches a second |
|---|--:|
| Serve last those that confirm nothing, offer nobody what it has offered, and avoid benched relays | 5.6 |
| The same, and keep less room for an offer, since most are declined | 5.4 |
| The same, and widen only after two waits | 5.5 |

## The second pass

### Where it began

The two commits ran in turns on an idle machine of 32 cores, with 8 bits.

| `home-attacked` | Batches a second | Median step, s | Longest step, s |
|---|---|---|---|
| 13643f78, format 7 with the changes above | 8.09, 8.61, 9.26 | 8.5, 8.5, 8.7 | 37.4, 23.0, 16.7 |
| 8c65cc67, format 6 | 9.61, 10.59, 10.60 | 8.2, 7.6, 7.5 | 10.6, 8.5, 9.6 |

Uplinks were under 30% busy. A simulated step showed why: updates were ready at 1.7 s, the plan came at 2.8, the inputs at 4.2, the slices at 6.9 and the commit at 7.1. Each phase waited for the last member of the one before.

- **Inputs could not pass between mates before the plan's block,** so until then each depended on one sender.
- **Members that cannot punch held up every crew that they were in.** Thirteen dialable members carried all their bytes. Most inputs moved in 1.3 s, and theirs took up to 4 s.
- **Three offers in four were declined,** and each had kept room in the uplink for a round trip. A receiver that lost a part had forgotten the other offers, and waited for a timer.
- **Nothing was computed during the votes.**

### What each change gains

These are simulated runs of seed 0, in which a batch takes 0.09 to 0.12 s, as it does for real peers that share 32 cores. A *steady* step is one after the lurkers have been benched. Each row includes those above it, and has only 3 to 7 steady steps. So differences under 0.3 s mean little, and the middle rows are too noisy to part their changes.

| | Steady steps, s |
|---|---|
| Before | 6.8 to 7.3 |
| Crews pass their certificates around, and slices are added up before the plan's block | 7.4 to 8.4 |
| Members that cannot punch state a longer time, and so leave the crews | 5.7 to 8.2 |
| The next update is computed during the votes, and widening waits while parts keep coming | 5.0 to 5.7, and one of 12.0 |
| Orders queue at the sender, and move to whoever is quicker | 4.9 to 6.0 |
| 6 bits in place of 8, beside quicker blocks | 4.4 to 4.9 |
| Slices leave their makers before they are certified | 3.9 to 5.1, with a median of 4.3 |

At 6 bits and with today's blocks, the old exchange took 5.5 to 7.2 s, with a median of 6.0. So all the changes to the exchange together gain 1.7 s. Single steps have since gone back to 8 bits, since 6 left no margin to the bound on steering.

**The first change lost time by itself.** It began the wait for widening a second earlier, while the slowest inputs came no sooner. Widening then tripled the inputs of most columns. That collapse also stopped 1,800 real peers, so a wait is now stretched while needed parts still arrive.

The early start also overlaps a closing with the exchange. In the steps in which the attack begins, the step now follows the plan's block after about 1 s, and not after 4.3.

### What failed

| Idea | Steady steps, s | Against | Why |
|---|---|---|---|
| Keep the old offers, but offer the same room three times, and refuse what does not fit (commit d2b3307c) | 6.7 to 12.6 | 5.0 to 12.0 | A refusal cost two more round trips, and the last parts were refused most |
| Two columns for each crew, so that inputs and slices overlap (commit a0391057) | 4.5 to 5.2 | 4.4 to 4.9 | A step waits for the last update, whose inputs are all late together. It also takes 70% more offers |
| Slack 1 | 5.2 to 6.0 | 4.4 to 4.9 | There are fewer crews, so jobs are longer. It had won a tenth only while thin paths made the tail |
| Serve benched members only once the sender has all slices | 4.2 to 5.3 | 4.4 to 4.9 | They already come last in each queue |
| Send one's own slice before those that one passes on | 4.3 to 4.9 | 4.4 to 4.9 | No clear gain |
| Less under way, by 0.15 s | 4.3 to 5.9 | 4.4 to 4.9 | Uplinks ran dry |
| Move an order for a gain of one round trip, and not two | 4.3 to 4.9 | 4.4 to 4.9 | No clear gain, and 3% more bytes |

We did not build one block for a calm step. The plan's block now runs beside the exchange, so it costs nothing unless its leader is silent.

Nor did we let slack follow the misses. Crews that do not count on a member never show that it is silent, so attackers would stay off the bench, and every step would pay for their inputs.

### Mistakes on the way

- A guessed job was kept after it had been signed. If the try failed and the job was dealt again, the member signed the same result again, so two flaky machines never agreed. A guess now serves one try.
- At first every member that cannot punch left the crews, even beside a model of 10,000 floats, where relays cost nothing. Tests of NAT caught that. The longer time now applies only to vectors over 1 MB.
- When a late job entered the plan during a closing, nobody offered its inputs again, so some members waited for a timer. A wrong guess also cost a whole batch, however long, so only short batches are guessed now.
- Two certificates for one job, which takes a faulty chip beside attackers, gave two plans the same name in the messages. A second reader found that. A slice's share and certificate now carry its job's name.

### On real peers

This is one run of 20 steps on the idle machine, with all the changes above and 6 bits. It made 13.9 batches a second. Its steps took 6.6, 10.7, 12.9, 10.6, 11.5, 9.8 and 6.8 s, and then 4.6 s each.

| Seconds until an honest member, in steps 7 to 20... | Half | 90% | Last |
|---|--:|--:|--:|
| Has applied the last step | 0.2 | 0.4 | 0.9 |
| Has its update | 0.2 | 0.4 | 0.5 |
| Knows the plan | 0.7 | 1.3 | 1.4 |
| Has its column's inputs | 1.4 | 1.7 | 1.9 |
| Has all slices | 2.7 | 3.1 | 3.9 |
| Has stored them | 2.8 | 3.2 | 4.1 |
| Hears that the step is committed | 4.8 | 4.9 | 5.0 |

A member trained for 28% of the time, nearly all of it during the votes, and wrote to its disk for 2%. Its uplink was 38% busy, with 15 MB in a step. It waited for other crews for 16% of the time, for inputs for 11%, and for slices for 26%.
The last tenth to get the slices were mostly those who cannot punch (84%, against 12% of all), but they are in no crew and the quorum does not need them.

**The cores are now as much the limit as the links.** A step took 1.2 s of each honest member's processor, which is over 3.2 s of the 32 cores. The votes took 1.6 s in place of 0.7, since the next updates filled the cores meanwhile.

**The first seven steps cost most of the difference to the aim.** The attack spoils two tries, but five were slow. The simulator showed why once its batches took longer under load than at the start, as they do here. Half of the members stated a time beyond the first ring's pace, so the crews changed in every step. That gave each of them a miss, and such a common miss is forgiven to all, the attackers included. A run's first rings now keep members until they state twice the pace. In two simulated seeds, that raised the rate over nine steps from 8.6 and 9.4 to 13.6 and 11.5.

### The final timing

The two commits ran in turns on the idle machine, for 20 steps at 8 bits.

| | Batches a second | Median step, s | Longest, s | Sent in a step, MB |
|---|---|---|---|--:|
| 99e0e213 | 14.57, 13.73, 13.57 | 5.1, 5.2, 5.2 | 13.1, 13.9, 13.1 | 20 |
| 8c65cc67 | 10.27, 10.55, 10.84 | 7.9, 7.6, 7.6 | 8.8, 10.7, 8.9 | 34 |

| Seconds until an honest member, in steps 8 to 20 of the middle run... | Half | 90% | Last |
|---|--:|--:|--:|
| Has its update | 0.1 | 0.2 | 0.3 |
| Knows the plan | 0.5 | 1.2 | 1.3 |
| Has its column's inputs | 1.6 | 1.9 | 2.1 |
| Has all slices | 3.3 | 3.8 | 4.4 |
| Hears that the step is committed | 5.1 | 5.1 | 5.2 |

A member trained for 19% of the time, wrote to its disk for 2%, and kept its uplink 51% busy. It waited for the plan for 9%, for inputs for 17%, for slices for 34% and for the commit for 34%. Of the last tenth to get the slices, 79% cannot punch. The slices travel in 1.9 s, where their bytes need about 1.6.

**The wider leeway helped real peers less than the simulator had promised.** Steps 2 to 7 took 57, 61 and 59 s together, against 62 s before at 6 bits. In the middle run they took 7.2, 9.1, 13.7, 13.9, 10.2 and 6.9 s. So the first stated times are not the whole cause, and [Missed aims](missed-aims.md#why-the-first-attacked-steps-are-slow) traces the others. The later steps alone are within a few percent of the aim.

### Turnover

Each row is one run of 100 real peers with 10M floats at 6 bits, from before that last change.

| | Result |
|---|---|
| 15% lurk, and 2% of the honest go each minute, half of them without notice | The 27 steps after the attack's first two took 6.3 s on average. A step without turnover takes 4.6 s, so they kept 73%. The longest took 13.0 s, which is under three such steps |
| A quarter freeze, and nobody attacks | The longest step after that took 11.7 s |

Nobody came back within the first run, and its yardstick is an attacked swarm, whose steady steps are as quick as a calm one's.

### Heavy tails

The case `uneven` has 150 peers with 4M floats, NAT, turnover and attackers of every kind. Uplinks are log-normal around 20 Mbit/s, and a tenth are under 4.3. Batches take about 0.2 s, and a tenth of the machines need over 0.55. We did not have the settings of the swarm whose steps took 84 s in format 6, and this case is milder.

| One run of 10 steps, at 8 bits | Mean step, s | Batches a second | Honest members at work |
|---|--:|--:|--:|
| 8c65cc67 | 18.9 | not measured: the run was stopped before its report | |
| 9ad76fda | 18.4 | 6.8 | 58% |
| The limit | 3.4 | 44 | |

**So the aim of five times format 6 is not shown, and is surely missed.** The slowest do not set the pace, since they only vote. But seven of the nine timed steps were under attack, and only one of the nine counted all its batches. Uplinks were 10% busy.
In the simulator the pace admits machines that take 0.34 s for a batch, and a job has 14 to 21 batches. The plan then comes after 8 s, while the median member is ready after 2. Jobs that follow each crew's speed would not help, since a random crew nearly always holds a slow member.

### What still stands in the way

- **Two spoilt tries when an attack begins.** Each lasts 8 to 13 s and counts a third of its batches. Most of that is the deadline, which is about three times the job, since it adds margins to the longest stated time. We did not shorten it, because that would give slow honest members misses. A member is benched only at its second miss, so that a power cut benches nobody.
- **Attackers that sign at the last moment.** In the simulator a step then takes about 12.5 s, as it did before these changes. Members send 28 MB in place of 22, since they begin on partial plans and columns are widened. They never get a miss. Widening by a few members, and not by whole crews, was not tried.
- **Votes share the cores with the next update.** Commit 7a354189 lowers the priority of the training thread. It should gain about 0.3 s of a step where peers share cores, but it was never timed.
- **One pace for all crews.** Quick machines wait for it.
