# Sign-up, crowds and watchers

**Changed in part.** Sign-up keys and watchers still hold. In format 7 an open run is a sign-up key that anybody may use, and a member without a vote [does not train](bugs/spare-invitations-idle-newcomers.md).

## The problem

At 5bb052e no way of letting the public in worked. A form needed the organizer's voting key on the web server. Printing 200 invitations for it left two of three newcomers idle. An open run took 73 steps to admit 14.

## Sign-up keys

The organizer signs a key together with two limits, and each invitation of that key carries this signature. Entering the key in the ledger first would save about 100 bytes for each member, but the page would not work until the organizer's peer had run.

The hard part is what to count on the roll, since [attackers come first](roll.md) and nobody knows how many lines a page has written. These options were compared by reasoning, and only the last was built.

| The roll counts | Why not |
|---|---|
| only those who have come | Three attackers who sign up first are 3 of 4 voters, and ban the founder |
| all of the key's uses | That is the 200 printed invitations again |
| only those who have come, and it grows by 15% a day | 1,800 members would take about 45 days |
| one day's allowance, at all times | Three friends behind a key for 20 a day would never vote |
| what is left of the day, until that ends | chosen |

So a vote waits for a day at most, unless printed invitations or another key's day hold it up. The price is a stronger assumption: 15% must hold of those who have come by the end of each day. An attacker who alone signs up for a whole day gets its seats.

A day is a fixed window that its first admission opens. A sliding one would never end for those who wait, as long as people trickle in. Two days' admissions can therefore come within minutes of each other. A run that has not begun used to make no blocks, so it now makes beats while a day is open.

## Places without a vote

No rule can seat three of 200 invited, since all three may be hostile. But the limit on their *work*, a tenth of the seats, was from when a gradient counted unchecked. Voters now repeat every one, so the limit became three places for each seat.

That alone failed. Voters repeat a gradient before they know whether it comes, and every lie costs an exchange, so a hostile crowd cut the goodput to a quarter for as long as it liked. So those who lie or give nothing are *doubted*, and share the old tenth.
We first meant to close the places for everybody after a wave of lies. That would have let a few keys idle an honest crowd.

These are single seeds of `benchmarks/crowd.py`, with gradients of 0.25 s. Steps count from a newcomer's having the model until nine tenths are that far, and goodput is over the 40 steps after the crowd comes.

| Members and newcomers | Steps to work, dda24482 | c62c0459 | Steps to a vote, dda24482 | c62c0459 | Goodput, dda24482 | c62c0459 |
|---|---|---|---|---|---|---|
| 20 and 40 invited | 7 | 2 | 6 | 6 | 35.9 | 30.6 |
| the same, with 15% of them lying and 85% of the rest behind NAT | 7 | 2 | 6 | 5 | 24.0 | 24.3 |
| 20 and 40 in an open run | over 40 | 2 | over 40 | 21 | 17.7 | 23.4 |
| the same, with liars and NAT | over 40 | 2 | over 40 | 16 | 16.1 | 22.5 |
| 1 and 14 in an open run, for 80 steps | 57 | 14 | 61 | 30 | 10.4 | 10.9 |
| 1 and 3 of 200 invited | one works | 2 | never | never | 2.5 | 2.3 |
| 20 and 60 liars, open (16.9 before they come) | | | | | 13.4 | 10.2, and 10.8 without doubt |
| 20 and 60 that send nothing, open | | | | | not run | 9.8, and 4.5 without doubt |

What it costs:

- Members without a vote check nothing, so they add little speed until they are seated: steps get larger and longer.
- In an open run the voters may grow by a quarter in a layout, where it was a tenth. Neither pace stops somebody with many keys for longer than some dozens of steps. Keys that pass, leave and return together took one layout from 13 seats to 24, at step 21. Those that stayed had the same seats at step 20.

### Where few train

Five of 20 members train in a step, so even a crowd with votes needs 22 steps until nine tenths have had a turn. These are runs of `benchmarks/crowd.py 20 40 --door open --few-train`, and each row adds to the one above it.

| Rule | Steps to work | To a vote |
|---|---|---|
| probation takes three turns | 26 | over 40 |
| it takes three batches | 24 | 32 |
| others without a vote give way to those who need a turn | 14, 18 and 14 in three seeds | 26, 26 and 22 |
| those without a vote are at most half of the trainers, chosen | 21 and 19 | 27 and 26 |

The third row is quickest, but [a silent crowd stops it](bugs/silent-newcomers-stop-few-trainers.md), as it did the first. Half of the places out of turn, in place of a quarter, gained nothing there (14, 14 and 13).

### Steering

We guessed that debts would keep even a hostile majority of true gradients harmless. `journal/voteless_steering.py` showed otherwise, for six voters beside hostile members that wait with 200 invitations unused. The target for a shift is 0.04.

| Hostile | Places for those who wait | Steps | Shift, `greedy` | `all` | Honest work used under `all` |
|---|---|---|---|---|---|
| 1 | one, as at dda24482 | 300 | 0.00 ± 0.01 | 0.002 ± 0.007 | 100% |
| 18 | 18, as at c62c0459 | 300 | 0.059 ± 0.019 | 0.033 ± 0.008 | 53% |
| 18 | five in turns of 16 steps, and others replace the doubted | 800 | 0.072 ± 0.007 | | |
| 18 | five in turns of 64, and nobody is replaced | 800 | 0.070 ± 0.009 | 0.030 ± 0.008 | 86% |
| 18 | the same in turns of 256 | 1,600 | 0.027 ± 0.008 | 0.015 ± 0.003 | 83% |
| 18 | five without turns | 1,600 | 0.027 ± 0.008 | 0.011 ± 0.003 | 81% |

So we first gave those who wait only as many places as leave the honest a majority, or three, in turns of 256 steps (d67d8f43). We blamed debts that age while their member has no place, which was wrong.
Waivers cost a member only beyond twice what a third of the members have had, and the hostile were that third. Only voters set that allowance now. Each figure is one run of 800 steps under `greedy`, with the same 18:

| Places for those who wait | All members set the allowance | Voters do |
|---|---|---|
| five, in turns of 256 steps | 0.033 ± 0.011 | 0.031 ± 0.009 |
| five, in turns of 8 | 0.074 ± 0.011 | 0.031 ± 0.008 |
| all 18 | 0.053 ± 0.012 | 0.018 ± 0.008 |

So the majority rule is gone, and turns last 8 steps. Where few train, the same 18 chose among rounding errors for 400 steps, as in `crews_steering.py`. That gave 0.135 ± 0.024, and 0.063 ± 0.019 for five of them. Once their unused gradients cost them turns, as a voter's do, it gave 0.032 ± 0.012.

Three places for each seat remain the limit. A voter repeats every gradient, and sends each contributor every tile, so more places would add no gradients a second and would cost it the square of their number in upload.

### The first step

With 200 invitations printed before the start, three people still waited for 106. That wait was never for safety, since they have no vote. It keeps a run from spending its steps on small batches while people arrive.
Deleting it would start every scripted swarm with its first newcomer, so it now ends after a minute in which nobody has come. Those invitations still cannot expire until the first comers are seated, or attackers could wait them out.

## Watchers

A guest already follows the ledger and the model while it gets ready, so a watcher is a guest that never applies. Its pass is signed for another purpose, is never used up, and is revoked like a sign-up key.

A cap on watchers for each member would let the first few hold every place, as each dials twelve members. So they share one account of bytes instead. The last voter also took any guest for its successor and waited for it, so a watcher says what it is.
In an open run nothing makes it say so, and it is then served like any applicant.

Seven simulated members trained 10M floats for 40 steps, with 20 Mbit/s up and 80 ms round trips. Each row has three seeds, run once with checkpoints in one piece and once in stripes.

| Watchers | A step, s | Their models at the end |
|---|---|---|
| 0 | 12.2 to 12.7 | |
| 1 | 11.8 to 12.5, and once 14.0 | a step behind |
| 5 | 11.8 to 12.5 | one to six behind |
| 30 | 11.8 to 12.3, and once 14.9 | up to eight behind in three runs, far behind in one, and none had any in two |

The two slow runs were not explained.
