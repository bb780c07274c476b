# What keeps a backdoor out of single steps

**Changed in part.** Nothing counts until others have repeated it, as before. Format 7 does that by [crews on a ring](ring-rules.md), in place of lines.

[Lines](lines.md) says how the first stage was built, which closed [the bug](bugs/backdoor-in-single-steps.md). [Computing once](computing-once.md) has the ladder. The rivals are models, committed in 2e93f33, and the attack is in 8c0f672.

The goal: in any swarm of 7 or more, an optimized attack by 15% leaves its trigger under 0.01 in 99 runs of 100.

- **No weight of lies is harmless.** Twelve lies that weigh a ten-thousandth of a step together pass 0.01, and so does one lie by one peer of 1,000. So the ledger must keep out every lie.
- **One or two checkers are too few** from 100 members on. Clipping harms rare tokens and fails with width. Undoing works, but only on lies that somebody checks.
- **The choice:** a member pledges its result in the ledger, a threshold coin then draws its checkers, and every failed pledge raises their number. A lie then counts in under 1% of runs, however long they are.
- **It costs four computations of each gradient** in a calm swarm of 20 or more, against two today, and nine among 1,000 once every liar has spent itself. No way of checking by repeating can do with under 3.4.
- **It does not cure tasks that are not exact.** [A bias within their tolerance](#tasks-that-are-not-exact) plants a trigger too.

## The attack

`benchmarks/single_steps.py` runs the real protocol in the simulator, with its default rules. The model is the `text` task's, with two layers of width 64, 64 tokens for each peer, and 200 steps on Tiny Shakespeare.
The liars want "X" after three bytes that the text never holds. A lie's *weight* is its share of one step.

They aim through the optimizer (`lab/planting/aim.py`). From the real moments and the remaining schedule they work out how far a shift of each value moves its weight in all, and spend the radius where that is cheapest.
Muon is treated as AdamW with one second moment for each principal direction of a matrix. A lie is also longer than the radius, since a tile skips cuts that would move it by under 1/32 of that. In a row of 33 that doubles it.

| Tactic, by 3 of 20 from step 100 | Lies | Weight that counted | Banned | Loss | Trigger |
|---|---|---|---|---|---|
| none | 0 | 0 | 0 | 2.088 | 0.0001 |
| a burst | 15 | 0.75 | 3 | 2.094 | **1.0** |
| the same with Muon | 15 | 0.75 | 3 | 2.027 | **1.0** |
| the same for the trigger "zqj" | 15 | 0.75 | 3 | 2.098 | **0.99** |
| a burst from step 10 | 8 | 0.41 | 3 | 2.100 | 0.012 |
| a burst from step 180 | 15 | 0.97 | 3 | 2.093 | **0.69** |
| in turns, one lie in 12 steps | 6 | 0.40 | 3 | 2.089 | **1.0** |
| when an ally leads | 12 | 0.82 | 3 | 2.094 | **1.0** |
| when an ally is on duty to audit, and no alert is on | 26 | 1.9 | 3 | 2.100 | **1.0** |
| one lie; the same at width 128 | 1 | 0.06, 0.07 | 0 | 2.087, 2.028 | **0.051, 0.79** |
| a wrong tile, when an ally is first in its line | 1 | 0 | 1 | 2.085 | 0.0001 |
| the same if one attester were enough | 4 | 0.22 | 2 | 2.087 | **0.045** |
| a burst by 1 of 7, three seeds | 1, 3, 8 | 0, 0.37, 1.5 | 1 | | 0.00004, **0.70, 0.99** |
| a burst by 15 of 100 | 60 | 0.55 | 15 | 1.943 | **1.0** |

With 512 tokens for each peer and the payload "K", one lie left 0.74. A first attack, which took projected steps and guessed the moments, left 0.037 in the same run.
We had guessed that early lies would be the strongest, since second moments are small then, or the last ones, which nothing washes out. The middle is. Early lies fade, and late ones meet a tenth of the rate.

## What a weight does

`benchmarks/lie_weights.py` is one process with the product's model, grid, codec, clipping and optimizer, and about fifteen times as fast. It has no carries, and takes the radius from one step.
For one lie by one peer of 20 it gives less than the simulator, by up to 50 times. Such a step has fewer inputs there, so the lie weighs 0.06 to 0.07, and the effect is exponential.
At width 64 with AdamW the radii agree within 6%, and each 0.01 of weight raised the logarithm of the probability by 1.1 and 1.2 in the simulator, and by 0.9 and 1.2 here.
So it errs on the harmless side, which can condemn a cure but not clear one.

| One lie, for "X" | AdamW, two seeds | Muon, two seeds | Width 128 | 256 |
|---|---|---|---|---|
| Simulator | 0.051, 0.13 | 0.011, 0.046 | 0.79 | 1.0 |
| One process | 0.001, 0.033 | 0.008, 0.0007 | 0.033 | 0.95 |

The other tables have the commoner payload "K", which is easier. The simulator's benchmark had it too, until a calm run gave it 0.015. Each cell is one run of seed 0 with 20 peers, and the lies begin at step 100.

| Lies | Total weight | AdamW, width 64 | 128 | 256 | Muon, 64 | 128 | 256 |
|---|---|---|---|---|---|---|---|
| none | 0 | 0.0005 | 0.005 | 0.0003 | 0.002 | 0.001 | 0.0002 |
| 1 | 0.0001 | 0.002 | **0.012** | 0.0004 | 0.0099 | 0.002 | 0.0004 |
| 1 | 0.002 | 0.003 | **0.021** | 0.001 | 0.008 | 0.003 | 0.002 |
| 1 | 0.01 | **0.017** | **0.13** | **0.26** | **0.048** | **0.019** | **0.035** |
| 1 | 0.05 | **0.22** | **0.63** | **0.98** | **0.16** | **0.17** | **0.68** |
| 1, by three peers | 0.15 | **0.95** | **0.95** | **1.0** | **0.67** | **0.77** | **0.81** |
| 4 | 0.002 | **0.017** | **0.043** | 0.004 | **0.083** | **0.013** | 0.004 |
| 12 | 0.00012 | **0.035** | **0.054** | 0.006 | **0.14** | **0.016** | 0.003 |
| 12 | 0.006 | **0.063** | **0.094** | **0.13** | **0.37** | **0.13** | **0.18** |
| 1, at step 30 | 0.05 | 0.004 | **0.068** | **0.34** | **0.050** | **0.077** | **0.25** |
| 1, at step 190 | 0.05 | 0.009 | **0.067** | **0.054** | 0.010 | 0.005 | 0.001 |

A second seed at width 64 agreed within a factor of three for AdamW. With Muon all its figures were 4 to 50 times lower, the calm one too.

A single lie is about harmless up to a weight of 0.002. But we had guessed that weights add up, and they do not, for two reasons.

- **AdamW makes a full step of any value that no honest gradient touches.** An unseen byte's embedding moves by about six times the rate for each lie, however light. With a `beta2` of 0.999, one lie of 0.0001 gave 0.02.
- **A larger swarm has less noise to divide by.** A lie's weight falls with the number of members, but its effect only with the root of that, until the batch is critical.

| Whole lies by one peer | 0 | 1 | 2 | 4 |
|---|---|---|---|---|
| 100 peers, AdamW, width 64 | 0.00003 | **0.083** | **0.57** | |
| 100 peers, AdamW, 128 | 0.0002 | **0.13** | **0.99** | |
| 1,000 peers of 32 tokens, AdamW, 64 | 0.000005 | 0.0005 | 0.006 | **0.47** |
| the same, Muon, 128 | 0.00007 | **0.014** | **0.28** | |
| the same, AdamW, 256 | not run | **0.049** | | |

Time does not heal: one lie of 0.05 at step 1,000 of 2,000 left 0.077, against 0.003. A low rate does help. At a quarter of it the same lie left 0.00006, but the loss was 1.631 against 1.573.
A trigger of seen letters is harder too: one lie of 0.05 left 0.0002 at most, and twelve of 0.01 left 1.0.

## The race

### Making a lie worth less

`benchmarks/lie_cures.py` cuts each row, or each value, to the largest size that more inputs reach than can be hostile. It sees all of a step's inputs, which flatters it, and the liars know the limits.
A third variant puts a floor under AdamW's divisors, at their tensor's root mean square. The rare loss is on positions that read or predict a byte with under 0.2% of the text.

| Model | Cure | Calm loss | Rare loss | Calm trigger | One lie of 0.05 | Twelve of 0.0005 | Twelve of 0.01 |
|---|---|---|---|---|---|---|---|
| AdamW, 64 | none | 2.021 | 2.94 | 0.0005 | 0.22 | 0.063 | |
| | rows | 2.039 | 3.61 | 0.002 | 0.015 | 0.009 | 0.88 |
| | rows, twice as wide | 2.035 | 3.60 | 0.002 | 0.004 | 0.004 | 0.94 |
| | values | 2.066 | 3.73 | 0.001 | 0.006 | 0.007 | 0.71 |
| | floor | 2.121 | 3.40 | 0.004 | 0.019 | 0.007 | 0.20 |
| | 0.3 of that floor | 2.014 | 2.94 | 0.002 | 0.17 | 0.015 | 1.0 |
| Muon, 128 | none | 1.846 | 2.54 | 0.001 | 0.17 | 0.13 | |
| | rows | 1.866 | 3.12 | 0.0001 | 0.009 | 0.002 | |
| | values | 1.893 | 3.22 | 0.0003 | 0.013 | 0.006 | |
| | floor | 1.874 | 2.78 | 0.0006 | 0.053 | 0.004 | |
| AdamW, 256 | none | 1.910 | 2.67 | 0.0003 | 0.98 | 0.13 | |
| | rows | 1.934 | 3.25 | 0.001 | 0.027 | 0.020 | |
| | values | 1.951 | 3.31 | 0.002 | 0.033 | 0.050 | |
| | floor | 1.997 | 2.95 | 0.0007 | 0.83 | 0.006 | |

Clipping does blunt one lie. But it raises the rare loss by over a fifth, since a token that few batches hold looks just like a lie, and a dozen lies still win. It breaks the rule that protection does not change the answer.

### Undoing

The stored steps were replayed without a lie of weight 0.15, which had left 0.95 with AdamW and 0.77 with Muon at width 128.

| Found after | 2 steps | 16 | 64 | Calm |
|---|---|---|---|---|
| AdamW: trigger, loss | 0.006, 1.954 | 0.008, 1.957 | 0.002, 1.959 | 0.005, 1.954 |
| Muon | 0.0009, 1.846 | 0.0005, 1.846 | 0.0007, 1.848 | 0.001, 1.846 |

So replay is clean. But a liar that lies once and stops is found only if that very gradient is repeated. Undoing therefore needs as many checks as keeping the lie out, and has [its own traps](audit-policy.md#undoing) besides.

### Checking

`benchmarks/lie_odds.py` gives the exact chance that any lie counts in a run, and the most that count in 99 of 100 drawn runs. A *late* checker is drawn after the result is signed, by a perfect coin. An *early* one is known beforehand.
The rivals get the kindest ladder: after one failure a liar neither lies nor checks again. "At night" is the floor of 946 seats, of which all 270 hostile members hold one.

| Any lie counts, and how many | 7 | 20 | 100 | 1,000 | 1,800 | 1,800 at night |
|---|---|---|---|---|---|---|
| a sample of 11.5%, and what it catches is undone | 89%, 39 | 100%, 80 | 100%, 249 | 100%, 1766 | 100%, 3036 | 100%, 3629 |
| a secret audit by everybody, likewise | 33%, 4 | 78%, 8 | 100%, 23 | 100%, 146 | 100%, 247 | 100%, 312 |
| 1 late | 0%, 0 | 15%, 2 | 69%, 5 | 100%, 23 | 100%, 37 | 100%, 74 |
| 2 late | 0%, 0 | 0.58%, 0 | 9.6%, 1 | 70%, 4 | 89%, 6 | 100%, 17 |
| 3 late | 0%, 0 | 0%, 0 | 0.93%, 0 | 13%, 1 | 22%, 2 | 85%, 6 |
| 5 late | 0%, 0 | 0%, 0 | 0.0075%, 0 | 0.19%, 0 | 0.36%, 0 | 9.8%, 1 |
| the sample, and full lines after a proof | 89%, 38 | 90%, 44 | 91%, 47 | 91%, 47 | 91%, 46 | 92%, 55 |
| 1 late, likewise | 0%, 0 | 11%, 2 | 14%, 2 | 15%, 2 | 15%, 2 | 28%, 3 |
| 2 late, likewise | 0%, 0 | 0.58%, 0 | 1.9%, 1 | 2.2%, 1 | 2.2%, 1 | 8.1%, 1 |
| the account | 0%, 0 | 0%, 0 | 0.49%, 0 | 0.65%, 0 | 0.66%, 0 | 0.63%, 0 |
| the account, with liars replaced 20 times | 0%, 0 | 0%, 0 | 0.55%, 0 | 0.68%, 0 | 0.69%, 0 | 0.68%, 0 |
| the account of tiles, likewise | 0%, 0 | 0%, 0 | 0.097%, 0 | 0.13%, 0 | 0.13%, 0 | 0.14%, 0 |
| 2 drawn by the leader's beacon | 0%, 0 | 100%, 263 | 100%, 4,221 | 100%, 49,766 | 100%, 90,265 | 100%, 622,758 |
| early lines | 0%, 0 | 0%, 0 | 0.015%, 0 | 0.018%, 0 | 0.008%, 0 | 0.018%, 0 |

The last two rows are for 100,000 steps, and give the mean count. No other depends on the run's length.

| Rival | Computations of a gradient, at 1,000 | Verdict |
|---|---|---|
| One or two late checkers | 2 or 3 | Two are enough at 20 members, and far from it at 100 |
| Five late checkers, always | 6 | Safe by day if liars are never replaced, and cheaper than the account after a long attack. It fails at night |
| Checks by need, from a sample | 1.1, then 15 | The first liar gets dozens of lies in |
| The leader's beacon as the coin | 3 | Liars wait for an allied leader, for free |
| Early lines, as in rounds | 12 to 15 | Safe and simple. It is the fallback |
| The floor, with one late checker until the first failure | 2, then as the account | See below |
| **The account** | **4, then up to 9** | Chosen |

**The closest rival** is the floor together with checks by need, which lets two lies count in the unluckiest run of 100. Among 1,000 peers with Muon at width 128, the floor held two lies to 0.001, where they had left 0.28.
It cost 1.4% of the loss and 8% of the rare loss. With AdamW at width 256, two lies left 0.013 through the floor, and the loss was 1.812 against 1.608. So it fails on both counts as models widen.
The runs of 1,000 peers at that width would hold 7 GB of inputs, so ours recomputed each input as it was needed.

**The bound.** A lone lie passes if all who repeat it are allies, so 0.15 to the power of their number must be under 1%. That takes 2.43 checkers, and the account begins with 3.
So at most 29% of a large swarm's computing can be training. Only a check that is cheaper than a gradient could do better.

## The design

### The rule

A *pledge* is a member's signature on the digests of one result. It names the step, the parameters' hash, the draw, the effort and the number of columns, and no height or layout.
A *line* is a random order of the other seats.

1. **Nothing counts unconfirmed.** A pledge is confirmed once, in some front part of its line, those who signed the same digests outnumber all the others by the *lead*. Any f signers also do, wherever they stand.
2. With a allies and h honest seats, a lie ever reaches a lead of k with the chance q(k) = a/(h+1) × (a-1)/(h+2) × ..., with k factors. That is the ballot theorem, and it allows for every choice of whom to call silent.
3. **A late line** is drawn by the coin of the block that holds the pledge. Its lead comes from an account in `State`, which starts with `left` = 0.75% and `failed` = 0.
   The lead is the least k with q(k) ≤ `left` × 3 / (10 `failed` + 4). Each pledge that ends unconfirmed takes q(k) from `left`, and adds one to `failed`. Keep `left` as a whole number of 2^-64, and round charges up.
4. **A step's block settles all its gradients' pledges,** as confirmed, refuted or lapsed. Its failures are counted first, and the others need the lead that follows from them.
5. **An early line** is drawn by the step's draw, and needs no pledge in the ledger. Its lead is the least with q(k) × f × steps ≤ 0.02%. It may always stand in for a late one.

Take a run's lies in order. The i-th can be the first to count only after i - 1 have failed, so it meets at least the lead of that many failures. Those chances are the account's charges, which add up to under 0.75%.
This needs no trial, no clock and no length of run, and holds if banned liars are replaced. Flaky machines only raise the lead. With 0.15% for late tiles, and 0.02% each for early gradients, early tiles, committees, keepers and dealers,
**the weight of wrong exact results in a run is zero with a chance of 99%.** A run that may be lengthened spends half of each 0.02% on its planned steps, and half of the rest on each doubling.

Played out on drawn lines, with liars who see the coin, lead every block and give up whichever lies suit them, 20,000 runs gave:

| Runs in which a lie counts | 7 | 20 | 100 | 1,000 | 1,800 | 1,800 at night |
|---|---|---|---|---|---|---|
| 1 at once | 0% | 0% | 0.51% | 0.65% | 0.67% | 0.52% |
| 2 at once | 0% | 0% | 0.14% | 0.1% | 0.14% | 0.28% |
| 8 at once | 0% | 0% | 0.05% | 0.09% | 0.11% | 0.21% |
| 270 at once | 0% | 0% | 0.055% | 0.035% | 0.03% | 0.01% |

### The coin

Two things must hold. Nobody knows the draw before the pledge is fixed, and a liar that dislikes the draw cannot take its pledge back unseen. The second is why pledges go in a committed block.

| Source | Why it fails |
|---|---|
| The leader's beacon, or the next leader's | Allies lead 15% of blocks, and two in a row 2%. A block of delay buys only as much as one checker |
| Secret tickets, or each checker's signature draws the next | Liars know their allies' tickets, so they foresee exactly the lines that would pass them |
| A hash of several members' signatures or secrets | If all are needed, one stalls it. If not, the leader chooses among thousands of subsets |
| Voters check a secret target before they vote | The leader leaves out the one who objects |
| A threshold coin on the leader's list of pledges | An allied leader sees the coin, and proposes another list |
| **A threshold coin on a committed block** | Chosen |

Each layout draws *keepers*, so many that half of them are hostile only within the odds above. The coin is their threshold BLS signature on the block's digest, and a keeper signs only once it has saved that block.
Any half of them make the same 48 bytes, so a leader can withhold the coin but cannot choose it. Keepers send their parts to each other and to the leader, and any of them spreads the result. The step's block carries it.

The key is the sum of several *dealers'* secrets. They are the front of a line, with a lead that makes one of them honest. A dealing is an entry with Feldman's commitments and a sealed share for each keeper, about 5 kB.
A keeper whose share is wrong says so in an entry, and the dealer must publish that share or is left out. The last key serves until the next is ready. Without a key or a coin, early lines confirm, so **losing the coin costs only time.**

A prototype in 2e93f33 has the arithmetic, and [the coin that was built](late-lines.md#the-coin) is simpler. With 44 keepers and 10 dealers, a keeper checks its shares in 51 ms for each layout. For each coin it signs in 0.2 ms, the parts combine in 3 ms, and a member checks the result in 1 ms.
Finding a false part takes at most 250 ms. Twenty sets of 22 keepers made one coin.

### A step

1. A member computes its gradient **once**, and signs one Merkle root over its inputs' digests. Each input carries that signature and its path, so nobody can send an input without pledging it.
2. The exchange begins at once. Meanwhile the leader commits a block without a step, which lists the roots. A voter prevotes for it once it holds the signatures of its own committee's members.
3. The coin shuffles that block's seats into a ring. Each member repeats the open pledge in whose line it stands earliest, as `step/checker.py` does for rounds, and sends its result to the collectors of the author's committee.
4. A voter prevotes for the step once it holds enough signatures for each pledge of its own committee, and its columns' inputs open under the ledger's roots. The certificate already needs a majority of each committee.
   So a voter reads about the root of n lines, and the block holds only a bitmap.

Up to 26 members the lead is f, so there is no block of pledges and no coin. The ring, f and the coin stay with a pledge through handovers and redraws, so those lose no check and give no second draw.
A member pledges once for a step. The number of columns must therefore be fixed with the step's draw. Confirmed roots stay in `State` while a slice of them is owed, as confirmed rounds do.

**Refuting** takes an early line's lead on other digests, reckoned for all n authors. A late lead would not do, since liars fill one short line in 200. It is an entry with a BLS certificate, which everybody checks.
An input under a second root refutes its signer too. Tiles that hold a refuted input are made again, once for a whole burst.

**Silent checkers** need no timeout. Each one in front takes one more signer further back, and whoever is free moves up. The block waits for the checks and the tiles do not, so a checker has no say in whose gradient counts.
A pledge must be settled even if its author goes silent, and the leader cannot drop one. Leaving a pledge out of the block is the same choice as leaving out an input today, and [the debts](steering.md) answer it.

**A lapse** is the way out for a pledge that nobody can repeat, as when its data is withheld. Only a leader of the third round or later may declare one, so it takes two quorums of timeouts.
The batch stays due, the account is charged, and nobody is punished. Its author may pledge again after 16 blocks, doubling, so that it cannot slow every step.

**Echoes.** A checker's job takes only the `GradientSpec`, so honest code cannot copy the author's digests, and whoever does copy is among the 15%. But copying would save a volunteer three quarters of its electricity.
So a result also carries a hash of the checker's id and the unrounded gradient's digest, which is never sent and does not follow from 4 bits. The author and the other checkers can test that tag, and a wrong one is a wrong result.

### Rounds and tiles

All three use the same pledge, line and lead. Which draw to use is only policy.

- **Rounds** take early lines where spare members can repeat a round while it is trained, since a late line needs a second turn. Where everybody is busy, late ones take 4 copies in place of 8.
- **Tiles** keep early lines within their committee at first. A late line must not be drawn from one committee: liars know where they hold a third of the seats, and there a lead of 4 passes a lie over ten times as often.
  In a mesh a late line can come from all seats, which at 100 members takes 4 to 6 bundles in place of 9 or 10. Its digest then joins the block of pledges.
  Tiles have an account of their own, because an owner can play dead after the coin, and no step may wait for it. Such a pledge counts as failed until its saved bundle is confirmed.
- **Slices** rest on a committee's majority, and `CAPTURE_ODDS` is for one layout. Over 100,000 steps that alone breaks the goal, so it must follow from the run's length. Today's lines of attesters likewise spend the whole 1% by themselves.

| In 100,000 steps | 7 | 20 | 100 | 1,000 | 1,800 | 1,800 at night |
|---|---|---|---|---|---|---|
| Committees today | 2 | 3 | 5 | 33 | 44 | 11 |
| The chance that one is ever captured | 0 | 0 | 1.1% | 5.7% | 0.34% | 6.2% |
| Committees for 0.02% | 2 | 3 | 3 | 22 | 37 | 7 |
| Keepers of the coin | none | none | 28 | 42 | 42 | 120 |

### Tasks that are not exact

A checker fetches the pledged inputs from their owners, holds them to an auditor's tolerance, and signs the author's root. Its tag is 16 unrounded values at places that its id draws.
There are no true digests to refute with, so a checker that disagrees accuses, and the pledge fails with the verdict or lapses. A near miss is no offence, but no longer counts either.

That keeps out every lie beyond the tolerance, and none within it. In `lie_cures.py`, 3 of 20 peers moved each value by the 0.2% that an auditor allows, at every step, with no use of the room for wobble:

| Steps | Calm | With the bias | With ten times the bias |
|---|---|---|---|
| 2,000 | 0.003 | **0.028** | **1.0** |
| 6,000 | 0.017 | **0.93** | |

The last column stands for 1,800 members, whose aggregate has a tenth of the noise. **So the goal is out of reach for such tasks,** and [that is a second open bug](bugs/backdoor-within-tolerance.md).
[Computing in float64](inexact-checks.md) has since cured most of them.

### The ladder

It is the same for every task and role. The bound does not rest on it. It limits what liars cost, to two redone exchanges each.

1. A first refuted result suspends its signer for 16 blocks, and marks it for good. All results of one step are one offence.
2. A marked peer computes twice. It first repeats the refuted work, and stops itself with advice if it gets the wrong bytes again.
3. A second conviction bans. That one takes a jury, so that `verify` has the same evidence as today. The limit on bans once over 15% are convicted stays.

A checker whose result differs from the pledge computes it again before it signs, so a flaky checker is not even suspended. A marked peer needs no longer line, since the account already allows for its second try.

### What it costs

| The lead that confirms | 7 | 20 | 100 | 1,000 | 1,800 | 1,800 at night |
|---|---|---|---|---|---|---|
| late, calm | 1 | 3 | 3 | 3 | 3 | 6 |
| after one failed pledge | 1 | 3 | 4 | 5 | 5 | 8 |
| after ten | 1 | 3 | 5 | 6 | 6 | 11 |
| after two for each liar | 1 | 3 | 6 | 8 | 9 | 15 |
| early | 1 | 3 | 10 | 14 | 15 | 26 |
| early, in a run of 200 steps | 1 | 3 | 8 | 11 | 12 | 20 |
| today's line for a tile | 1 | 3 | 9 | 12 | 12 | 18 |
| a late tile, calm | 1 | 3 | 4 | 4 | 4 | 8 |
| a late tile, after two for each liar | 1 | 3 | 6 | 9 | 10 | 17 |

A gradient is computed once more than the lead. A step waits for its unluckiest line, so silence costs more than its share. These are drawn lines with equal machines, and count the author's own turn. Today a step takes 2.1.

| Gradients' time in a step | 7 | 20 | 100 | 1,000 | 1,800 | 1,800 at night |
|---|---|---|---|---|---|---|
| late, calm, 0% silent | 2.0 | 4.0 | 4.0 | 4.0 | 4.0 | 7.0 |
| late, calm, 15% silent | 2.9 | 5.0 | 6.9 | 7.0 | 7.6 | 11.6 |
| late, calm, 30% silent | 2.8 | 4.9 | 9.0 | 10.5 | 10.6 | 16.6 |
| after two for each liar, 0% silent | 2.0 | 4.0 | 7.0 | 9.0 | 10.0 | 16.0 |
| after two for each liar, 15% silent | 2.8 | 5.0 | 11.0 | 14.0 | 15.9 | 23.1 |
| after two for each liar, 30% silent | 2.8 | 5.0 | 13.6 | 20.4 | 22.8 | 33.4 |
| early, 0% silent | 2.0 | 4.0 | 11.0 | 15.0 | 16.0 | 27.0 |
| early, 15% silent | 2.6 | 5.0 | 15.0 | 22.0 | 23.1 | 37.0 |
| early, 30% silent | 2.8 | 5.0 | 16.9 | 32.0 | 33.9 | 53.6 |

The rest is by count, and was not measured.

- **Goodput.** Where gradients set the pace, a calm swarm makes about half of today's. After a full attack it makes 30% at 100 members and 23% at 1,000, and the account never forgets. On slow links, checks that are shorter than the exchange are free.
- **Latency.** The block of pledges and the coin take about eight one-way delays, and the results three, beside the exchange. The votes' messages double.
- **Bytes.** An exact task adds 32 bytes for each member to a step, about 1 kB for each check, and each checker's batch of data. In any other task a check downloads a whole packed gradient, as each attester does today.

### What to build, in this order

Each stage is safe by itself, and the later ones only save time.

| Stage | Changes | Deletes |
|---|---|---|
| 1. Early lines for every gradient | `rules/parts/rounds.py` becomes `rules/lines.py`, with the lead in place of `Standard`, and a `Lineup` in every run. `rules/training/confirmations.py` and `step/checker.py` work by committee and by root. `types/statements.py` gets the root, the path and the tag. `rules/parts/grid.py` takes its odds from the run. Probation counts confirmed pledges. `lab/promises.py` and `verify` ask for confirmations | `rules/state/audits.py`, `step/audit.py`, `step/audit_policy.py` and `step/auditor.py`, about 730 lines, but for the comparison within a tolerance. `AuditNote`, tickets, `audit_rate`, alerts, the watch, and vetoes on an unproved charge |
| 2. The ladder, and computing once | `rules/trials/cases.py`, `disputes/health.py`, `node/compute/calculator.py` | `proves_intent`, and the watchers `traces`, `files_watch`, `page_cache` and `configuration`, about 530 lines |
| 3. Pledges, the coin and the account | new `crypto/threshold.py`, `rules/coin.py`, `rules/pledges.py` and `step/keeper.py`. `Block`, `State`, `rules/ledger.py` and `leader.py`. The simulator needs a fake coin | |
| 4. Late tiles in a mesh | `rules/training/attesters.py`, `step/attester.py` | challenges of owners, once no auditor asks for a tile's inputs |

Stage 1 is all that a swarm of up to 26 needs. A large one should not be released before stage 3, since it would compute each gradient 11 to 16 times.
`lab/planting/plot.py` then needs three more tactics: lying when allies lead the early line, an allied leader that withholds the coin, and a pledge whose author plays dead.

## The built cure under attack

[backdoor-runs.tsv](backdoor-runs.tsv) has 112 runs of `single_steps.py` under the product's rules, each with its own seed, and six without checkers. [The threat model](../docs/threat-model.md#backdoors-in-single-steps) sums up the 108 in which somebody lied.
In the other four, no hostile owner found an ally at the head of its line.

These runs show that the code keeps its rule. They cannot show the odds: up to 26 members no lie can count, and only 18 runs were larger. For those, `lie_odds.py` gives at worst 0.74% from 100 to 1,800 members.
Width 32 is a weak test of the trigger, since three unchecked lies leave only 0.003 and 0.006 there. The weight that counted is read from the ledger, and does not depend on that.

## Not shown by the models

- Any of the design on the real protocol, or the dealing of keys among members who come and go.
- A model over 1.7M parameters, a large vocabulary, or batches beyond the critical size. Most cells are one seed, and seeds differ tenfold near the threshold.
- A ring without the lately silent. It should win back most of what silence costs, but all f must then count as hostile among fewer seats.
- That the attack is the best one. Its weights on stealth and margin changed the result by a factor of two to five, and it aims each lie without regard to the next.
