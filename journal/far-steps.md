# Steps where processors set the pace

**Reversed.** Format 7 has no lines of checkers. In [crews on a ring](ring-rules.md), every member of a crew computes the same job and signs its root.

This is the cost of [late lines](late-lines.md) in `far` and `far-attacked`, and what was done about it.

The targets were 110 a second for `far-attacked` and 220 for `far`. **Both are missed by far**, and [the results](results-of-format-6.md#1000-peers) have today's figures. 5bb052e is quicker, and lets backdoors in.

- In `far-attacked` the checks alone allow 89 a second before any lie, and 45 at the lead of 7 that this attack leaves.
- In the simulator the checks set the pace. There a calm step went from 19 s to 14, and a burst of lies from 71 s to 41.
- On 1,000 real peers the tiles' bundles cost as much. Fewer attesters and [a mended gauge](bugs/measured-rate-sticks.md) took `far` from 19 a second to 42.

## The bound

A check takes 2.15 s on average, and 2.8 s on the slowest machine. So 765 punctual peers make at most 356 / (1 + lead) a second. No check by repeating has a lead under 2.43, which gives 104.
A step also waits for the slowest of the ring, and 1.7 s for its two blocks. That makes 12.9 s at a lead of 3, where 200 simulated peers take 14.0, and 24 s at a lead of 7.

To give quick members more checks gains nothing. Attackers would claim the highest speed, which makes them 20% of the lines. The lead then grows by 23%, and the even load saves 27%.

## Each lever alone

100 simulated peers of `far` on 3826a21a, with every lever off but the named one. All are one seed, and the seconds of single steps. Goodput says little here, since hostile leaders put off verdicts, and so the runs differ in how many liars come back.
In the last column 15% pledge and check nothing (`coins:Coast`).

| Lever | A burst by 15 | A quiet step after it | Later steps with lies | Median while 15% coast |
|---|---|---|---|---|
| none | 71 | 22 | 49 | 30 |
| the account goes by steps | 71 | 20 | 35 | |
| a veto frees nobody | 71 | 22 | 49 | |
| scattered lines | 63 | 22 | 57 | 25 |
| shared-out calls | 45 | 22 | 32 to 57 | 24 |
| tiles wait for the coin | 57 | 22 | 33 to 123 | |
| the ledger remembers missed checks | | | | 20 |
| all | 41 | 20 | 26 to 34 | 18 |

**A veto frees nobody.** That run had no chain of vetoes to break. Among 20 peers a step took three vetoes, and now takes one. In `far-attacked`, liars that had been late for the first exchange still brought two more. So the second exchange now takes only the pledged.
A pledged liar can still send it a second root, which costs it a life.

**Scattered lines.** In a plain ring, all the authors whom one checker fails have the same two stand-ins. The leader may also pass over a busy member, at the price of two idle ones. These are the further checks of the busiest of 1,000, on drawn lines with a lead of 5:

| Missing checkers | Plain ring | Passing over the busy | Scattered | Both |
|---|---|---|---|---|
| 0.2% | 2.0 | 1.0 | 1.0 | 1.0 |
| 3% | 4.9 | 3.0 | 2.5 | 1.4 |
| 15% | 16.4 | 10.1 | 6.1 | 4.0 |
| 15% lie, and refuting takes 17 | 12.5 | 9.7 | 8.9 | 5.3 |

**Calls** come once the reports dry up, and not at a deadline. They name the rival root, so a stand-in that gets the same need not compute twice. Our first version wrote off all who were late, and gave the others 25 checks each: a step of 200 took 134 s.
With at most three checks from a first call it took 57. On the way we found [a stall](bugs/new-leaders-ask-the-same-refusers.md).

**Tiles wait for the coin.** Among 200 calm peers the votes on the pledges took up to 5.5 s behind the exchange, and take 0.6 s before it. Goodput went from 10.4 to 14.3. Holding back the inputs gave the same, but would not let late ones in meanwhile.

**Leaving out a liar's row** in place of a veto took steps with one lie among 200 from 27 to 33 s down to 24 to 28. They lose a sixth of their gradients, so goodput went from 5.5 to 5.4.
Among 1,000 a row is a thirtieth, and a second exchange takes 32 to 43 s. There the longest step after the first burst went from 85 s to 60.

## The lead after an attack

Any share of the odds that are left is safe, if each failure is charged what it had and the lead never falls within a step. So the share is only a bet. These are mean leads among 1,000 over a run of 60 steps, with the last in brackets:

| The share goes by | One burst of 150 | That, and ten of 15 | 42, and ten smaller ones | 300 single lies, in 1,000 steps |
|---|---|---|---|---|
| all failures, as before | 8.0 (8) | 8.0 (8) | 7.9 (8) | 7.9 (8) |
| steps with failures | 5.0 (5) | 7.1 (7) | 7.0 (7) | 8.1 (8) |
| failures, or the calm share of the run | 5.3 (5) | 5.9 (5) | 6.0 (5) | 6.0 (5) |

The ledger takes both. Calm stretches add up to one run, so waiting costs the account about a factor of e. In `lie_odds.py`, which now plays against the ledger's own account, a lie counted in at most 0.74% of 20,000 runs.

Neither bans nor marks count against the hostile, since a flaky honest machine looks the same. [Bans did](bugs/bans-shorten-late-lines.md) while the runs on this page were made. The marked leave the ring, as nobody counted on them.

## A question for 32 machines

The simulator takes 20 s for a calm step of 200 peers, and 100 s for a step of 100 under the flooding attacks. One machine cannot hold 1,000 real peers.
So what does `far-attacked` make on real peers, and is the simulator's critical path the real one? The case is defined on 128 cores, so no smaller cluster answers that.

Each row is one run that was planned for 60 steps and stopped early, so none reached the blackout. Its first two steps have early lines. The delays were emulated, and the machines' links are tunnels that use their cores. No promise broke, and no honest peer was suspended.

| Case | Code | Steps | Goodput | Median step, s | Longest | Honest work used |
|---|---|---|---|---|---|---|
| `far-attacked` | 3826a21a: all the levers of the first table | 11 | 10.7 | 63 | 104 | 81% |
| | 95745760: rows left out, unpledged inputs shown early, last attesters replaced early | 8 | 10.9 | 45 | 118 | 74% |
| | 27696fa6: not the last of those, but two other rivals | 12 | 11.7 | 54 | 83 | 76% |
| `far` | 27696fa6 | 8 | 18.9 | 43 | 59 | 82% |
| | the same, with a `TILE_LIMIT` of 0.1 and a `MOST_SKEW` of 1 | 5 | 22.7 | 34 | 38 | 74% |

**The answer is no.** In a calm step the coin is known at 6 to 8 s and the middle checker is done at 13. The middle member has its tiles at 28 s, and the plan comes at 36 to 39.
A machine sends over 3 GB for each exchange, and manages 200 to 330 MB/s with all its cores busy. That is 10 to 16 s, which bounds a step at about 20 s and `far-attacked` at about 38 a second.
The rest was a tail in which the machines were half idle. The simulator has no limit on these links, and showed none of it.

## A second question for 32 machines

Where [few train](crews.md) there are no tiles, and so no bundles. Is that quicker in `far-attacked`, and does it hold at 1,000 real peers? If not, where do the bytes and the tail come from, and do the cures shorten real steps?

The method is the same, with counters added to most runs. Goodput counts honest batches, of which a gradient holds one, or 13 where few train. No promise broke.
The first two rows had one set of machines, and the others another. At its peak a machine sent 200 MB/s in the first run of `far`, and 390 in the second. Part of that may be drift, since in the first run two machines lost 40% of their time to their hosts.

| Case | Code | Steps | Goodput | Median step, s | Longest | Honest work used | MB for a peer and step |
|---|---|---|---|---|---|---|---|
| `far-attacked` | d67d8f43, few train | 4 | 8.4 | 74 | 128 | 87% | 37 |
| | d67d8f43, all train | 6 | 11.7 | 52 | 101 | 80% | 136 |
| | 90a7fe7d: fewer attesters, shorter tails | 10 | 13.5 | 52 | 82 | 79% | 92 |
| `far` | 90a7fe7d | 6 | 25.5 | 29 | 39 | 81% | 81 |
| | with the gauge of da1b754b | 9 | 42.3 | 23 | 33 | 97% | 89 |

**Few trainers hold, but were slower,** so founding rightly lets all train here. One turn takes 30 s, and a slow member in a line costs a second one. The run was too short for the ledger to put the slow out. Even then a step would take over 30 s.

### What the trace showed

The changes of 90a7fe7d ran only together, so each is given by its own symptom. Among 200 simulated peers under most of the attacks, they took three seeds from 3.65, 3.24 and 3.76 a second to 4.24, 3.65 and 4.13.
Among 120 with `shirk` or `sign-flip`, a first version lost 4% and 9%, for one seed.

| Cause | Change | Before | After |
|---|---|---|---|
| An owner passed over every attester that had sent something late, or had had nothing to tell it. That broke the line's order, so only a majority would do | It passes over the absent, and those who have failed it as attesters | 17 bundles for a tile | 11 |
| When all links were slower than usual, owners asked more attesters, which slowed them further | A long line waits until two thirds have answered, and half as long again | 684 to 708 further requests in steps 3 and 4 | 246 to 417 |
| Each of 29 committees waited as if it were alone | The wait for the later tiles is divided among the committees, unless the checks take longer anyway | A plan at 31 to 37 s | 25 to 28, and once 34 |
| Slow members fitted their batches to the time of the tiles, whose inputs close at the coin | They fit them to the coin | 40 kept a whole batch at step 6 | 14 |
| One silent checker cost a further call, and each coin began a whole step's wait anew | Spares in every call and for pledges after the plan. Later waits go by one check | 2 to 4 calls in an attacked step | 0 to 3 |
| **The gauge held uploads far too low** | [It can rise again](bugs/measured-rate-sticks.md) (da1b754b) | 6 to 15% of tiles never attested, and 185 owners resting | Under 1%, and 1 |

None of these changes a rule of the ledger. On da1b754b, `single_steps.py` with 60 peers, width 32 and 30 steps counted none of a burst's 15 lies, and left the trigger at 0.00007. The `tile` tactic found no chance to lie.

**Wrong guesses.** We had blamed the tail on owners with two tiles, on silent attesters and on slow machines. Two tiles came only 1 to 3 s later than one, and the machines' medians were alike.
An earlier try at choosing attesters by their own failures (27696fa6) saved no bytes. It probably failed because late answers never cleared their blame, and members without a tile still counted as absent.

### What bounds a step now

**`far`** takes 20 s once it has settled. The coin is known at 5 s. A machine then sends 2.7 GB, which takes 7 s with all its cores busy. The last committee is ready 6 s later, and the block takes 2.
Without that tail it would make 70 a second, and its checks allow 116. A calm step still has about 220 needless requests for more attesters, which are a sixth of the bundles.
A peer's step takes 1.03 s of processor time against an aim of 0.2, which alone limits 128 cores to 124 a second. Training is 11% of the time against an aim of 75%, and a lead of 3 allows 25%.

**`far-attacked`** is bound by its checks. A punctual member makes 6 to 9, which end 22 to 26 s into the step. With one call and the block, that is 30 s, or about 26 a second.
Every other step had a new lie, which took 12 to 18 s more: the full lead refutes it, a block leaves out its row, and the raised lead has everybody check once more. That trace is of 90a7fe7d. With the mended gauge, three runs made 14.3 to 16.1.

**`home-attacked`** was not changed. Its 100 peers compute 1,100 batches on 32 cores, which takes [1.8 s](direct.md#real-peers) before a byte can leave. With the 3.6 s that the simulator's exchange takes, that allows 15.7 a second.

[Late lines for tiles](backdoor-cures.md#rounds-and-tiles) were not built. They would save about 4 s of a calm step, and nothing where the checks set the pace.

## What lost, or was not built

| Idea | Why not |
|---|---|
| Ask further attesters once three quarters have answered (95745760) | We had blamed the tail on silent attesters. Plans came no sooner |
| Pass over only attesters that have failed as such, and give every gradient a spare stand-in (27696fa6) | Neither the bytes nor the wait after the plan fell |
| Begin the next gradient on the prepared block | Its batch is drawn by that block. At most the last vote is hidden: under 1 s of 14 simulated, and about 1 s of 40 real |
| Trials in idle time | Jurors compute while the pledges are voted on. A step with a jury took as long as its lead foretold |
| Ration reminders | A calm simulated peer sends 245 messages a step, and 567 in the two exchanges of a burst. We saw no storm |
| Leave out a gradient on a short lead of dissent | Liars fill five short lines in each step of 1,000, and honest members would sit out. The full lead costs a lone liar's step one check |
| A lead that stops at 6, since liars have two lives each | By count it is safe without admissions. But pledges also fail without a mark |
| A veto as soon as one lie is refuted | It would hide the second exchange behind the checks, but a burst would often need two |
