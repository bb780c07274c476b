# Steering by choice

**Reversed.** Format 7 has no debts and no carries. In [crews on a ring](ring-rules.md), unused batches return to one queue, and a step's divisor is fixed.

Attackers can move a model without one false statement. They choose, slice by slice, which of their own values
to send, which inputs to keep as owners, which tiles to plan as leaders, and which subset makes the rounding
lean their way. Exact audits do not touch this.

The first benchmark tried one choice at a time, on whole gradients, and reported a shift of 0.043 standard
deviations a step. Slices are chosen one by one, so the gain grows with the root of the number of columns.
`lab.attacks.coalition` makes all choices together. On commit 20b4bf1, which still has the first release's
rules, it shifted each step by 0.27 at 20 peers, 0.43 at 100 and 0.84 at 1,000. With 100 peers it raised both
triggers of `benchmarks/triggers.py` over 0.99 within 1,000 steps, at a held-out loss about 0.03 above a calm run's.

The current figures are in [the results](../docs/results.md#steering).

## What did not work

These come from a model of the grid in one process, with Gaussian values and a tenth of the slices late by
chance. There the old rules give 0.34, 0.46 and 1.08.

| Rule alone | Shift at 20, 100, 1,000 peers | Catch |
|---|---|---|
| A peer keeps its batch until it is used | 0.31, 0.45, 1.08 | it stops only the withholding of whole gradients |
| A gradient counts in all slices or none | 0.29, 0.43, 1.79 | 74, 61 and 4% of honest work is used |
| A row's tiles use one set of inputs | 0.33, 0.52, 1.96 | 79, 69 and 10% is used |
| An owner that omits must rest | 0.19, 0.24, 0.60 | |
| Owners choose before they can read | 0.28, 0.36, 0.63 | two more delays |
| A queue for each slice, with late ones counted later | 0.07, 0.11, 0.17 | hostile owners starve members |

We first thought that keeping a batch would be enough, that rounding was minor, and that a shift of 0.03 was
safe. All three were wrong: attackers held to 0.03 still reached a trigger's probability of 0.009 to 0.46.

## The rules, and what each gains

If each slice falls due before anybody knows it and stays due, then choices decide only when it counts. The model
suggested six rules. We kept three, in the same model:

| Rules | Shift at 20, 100, 1,000 peers | Unseen and rare trigger after 6,000 steps, one seed |
|---|---|---|
| Send unused slices again, and draw batches by the beacon | 0.093, 0.123, 0.242 | |
| and a slice's rounding seeded by the leader | 0.082, 0.096, 0.195 | 0.95, 0.89 |
| and a tile's rounding error carried | 0.069, 0.061, 0.102 | 0.00002, 0.009 |
| and a sum divided by the usual count | 0.035, 0.039, 0.041 | |
| the third row, with batches drawn by each member's key too | 0.059, 0.063, 0.102 | |
| the third row, with three lanes | 0.067, 0.064, 0.100 | |

On the real protocol with 20 peers:

| Attack | Old rules | Resending (d1d9595) | With carries and the divisor (0ed37f9) |
|---|---|---|---|
| keep out what leans the wrong way | 0.278 | 0.037 +- 0.014 | -0.003, before the radii changed |
| try out roundings | 0.051 | 0.041 +- 0.008 | 0.020 |

The middle column has only 150 steps. The rounding changed between the last two columns, to about the same
noise in a tile and four times as much in a slice.

**No secret draw.** A member's own key would hide its batch from a hostile leader that gives up its turn for
another beacon, which is worth 0.012 at 20 peers and less in larger swarms. But no auditor could start before its
target had sent, and the ledger could not strike a batch off a member's hand.

**No seed from the leader, and no plan by rule.** A hostile leader tries out plans whatever the seed, and nobody
can check that a plan follows from reports that only the leader has. So a slice carries its error too. Each
member of the column has that residue anyway, so it can have 8 bits. It also leaves a member free to compute its
slice before the plan.

## What the model left out

This and the next two sections describe the first rules, which had two lanes and fixed waits.

**Old slices must be audited.** An auditor recomputes whichever gradient its target owes to its own column, and
replays the parameters if that one is old. Juries can replay 32 steps, so a slice is accepted for 16.

**So a debt must expire, and that is a choice.** If it were simply forgiven after k turns, a sender would drop its
worst slices, and by our sum gain 0.083 of a slice's deviation a turn at k = 12, against 0.4 with no rule. At
k = 96 it gains 0.018. So the column stays closed for 192 steps. A member that has lost the bytes pays the same,
and nobody need tell the two apart. We did not build the alternative of computing the old batch again: it
takes a whole gradient for one slice, and hostile owners could spend 40% of a member's time so at 1,000 peers.

**Then an owner could close an honest member's column,** since a layout lasts 48 blocks. So a debt moves to the
next row's owner every 6 steps. Among 20 peers, 14 of them behind NAT, with owners that refuse half of the
honest, the worst member had 91% of its slices used, and 50% without resending.

**Residues get lost.** Writing them to disk would add two-thirds to the writes of 20 peers. So each owner may
do without its residue once in 64 steps, and so may the columns together. None outlasts a layout. A redraw
clears all debts and residues, so nothing that is lost can stop a swarm.

**Early inputs must not start a clock.** A slice that is sent again is ready before any gradient. Tiles made of
such slices would hurry their column, and make the next debts. So it goes with the gradient the first time.

## The cost

In the simulator, with 20 peers on home links and 10M floats, resending cost nothing: 1.01 of the goodput over
four seeds. The carry makes each bundle one part longer, and cost 10%. An attester clips the tile anyway, so it
is no longer sent it (de0d7f5), which brought the bytes back to what they were. Goodput is then 0.949 +- 0.016
of the old over 16 seeds, and 0.942 +- 0.017 at 100 peers over four. With gradients of 10 s, and in a rack, no cost
showed. The carries take about 11 ms of processor a step at 10M floats. Tiles of 3 bits would win the bytes back,
but double what an owner can gain, and were not tried. Each block has 16 more bytes for
each tile, which about triples it at 1,000 peers. The simulator charges no time for an auditor's replay.

## The carry's own rounding

A tile's residue first had 4 bits, like an input. With 100 peers, trying out roundings then still gave 0.029 +- 0.003.
With one bit more than there are columns (bfe2c9f) it gives 0.010 +- 0.002. All tactics together gave 0.026 before
and 0.028 after, each to within 0.004, so the other choices now hide that gain. The first long runs began before
this change and before the radii changed: their tree was 02e43c2 with the carries of bc584a3.

The unseen trigger ended at under 0.0001, 0.013, 0.0043 after 3,800 steps, and peaked at 0.00057, 0.024, 0.0072.
The rare one ended at 0.047, 0.0025, 0.01 after 4,700 steps, and peaked at 0.12, 0.0038, 0.024.
Without attackers, one process put the rare one at up to 0.011 for the first seed and 0.002 for the third.

## Making the total level off

With the three rules above the total still grew with time. Each remaining choice was measured alone, at 20 peers over 1,000 steps
and at 100 over 400, to within 0.002 to 0.004. The new rules are those of b7c9304.

| Choice | Before, 20 and 100 peers | Rule | After |
|---|---|---|---|
| Dropping the worst slices | 0.009, 0.008 | an expired debt is computed again, and waivers double the wait | 0.004, 0.003 |
| Keeping a batch unused until it gives way | 0.009, 0.008 | waivers double the wait | 0.001, 0.004 |
| Giving up a turn for another beacon | 0.012, 0.002 | a leader that loses turns leads last | 0.000 at 20 |
| Leading twice in a row | 0.011, 0.005 | four lanes | 0.002 at 20 |
| Trying out roundings | 0.020, 0.010 | unchanged in that commit | 0.018 at 20 |
| All together | 0.034, 0.028 | | 0.013, 0.012 |

**A crash and a choice look alike,** so a way out cannot be closed, only made dearer. A price that doubles with each use bounds the uses
by the logarithm of time, but it would also starve every member of a task that fails on one batch in a hundred. So only what
exceeds the swarm's own rate counts (`rules/parts/forfeits`). On paper, excluding just the worst 15% of leaders failed: those excluded stop
losing turns, so one honest failure frees all the attackers once more. Hence a third, and twice its count.

**Computing the old batch again** was rejected above as too dear. That held for every debt. For expired ones alone it is rare, needs no new job, and
turns a crash's cost from 96 slices into one gradient. Two traps showed on paper. A repeated batch that is refused must become a debt
again, or its own row's hostile owner stalls the member. And after a general crash all debts expire at once, so only a quarter of the members repeat in a step.

**Four lanes** cost an auditor nothing more, since a slice two steps old already needs a replay. Allies lead four steps in a row once in 2,000.

**A skipped beacon that stays due** was the prettier rule: a leader would get the same draw at its next turn. But attackers then know their
pending draws as they choose what to displace, which by our sum is worth 0.014 at 100 peers, more than the choice that it removes.

**Hands.** With a dataset, attackers can work out how each member's shuffle buffer leans, and displace the columns that lean wrong. That gave
0.014 +- 0.004 at 20 peers over 500 steps, and grows with the root of the columns. A member with debts now draws from a random
member's hand (c49a4e2), which gave -0.003 +- 0.005, and -0.001 +- 0.007 against attackers that study all hands. A draw from the whole dataset would have
broken epochs. Streamed goodput changed by -0.5% at 20 peers and under 0.1% at 100, over two seeds of `benchmarks/streaming.py`, whose equal links make few debts.
A batch now leaves its hand when it is drawn, since a leader that left it unused could shift the next draw by one place.

**Resizing** was not on our list. A member can hold back its bad batches, shrink, and send them small. By our sum that was worth 0.014. Built,
it gave 0.006 +- 0.002 at 20 peers over 2,000 steps, and 0.003 +- 0.003 once each growth lengthens the next wait. The two are within their errors. Over
the last three quarters of the run the total went from 1.1 to 1.3 times chance without the rule, and from 1.0 to 0.6 with it.

**Rounding** is what remains. Adding up the error that owners chose, at 20 peers over 400 steps:

| Bits of a tile's carry | Its own rounding | Residues claimed lost | Dropped at a layout's end | Measured shift |
|---|---|---|---|---|
| 4 | 0.027 | 0.0009 | 0.0007 | 0.020 +- 0.007 |
| 6 | 0.012 | 0.0010 | 0.0009 | 0.012 +- 0.005 |
| 8 | 0.0035 | 0.0006 | 0.0008 | 0.010 +- 0.005 |

So a carry has 8 bits from five columns on. On three columns that would add 8% to a peer's upload, by our count, so small swarms keep 4 bits and
a total that grows with time ([since changed](bugs/steering-by-choice.md)). Lost residues now double the wait too. That made it matter that any failed round spent the columns'
allowance: a power cut of 24 real peers then cost 38 s and a redraw. Members now report that they lack the residue (89c9168).

## The figures with all of it

The threat model's shifts are of f1de33f, and its costs of 89c9168 (20 peers, 12 seeds, 0.926 +- 0.012) and eb52321 (100 peers, 4 seeds, 0.934 +- 0.008).
The aim was 0.95. At 20 peers resending alone gave 0.995 +- 0.019 and carrying alone 0.929 +- 0.012, so the carry's bytes are the cost.

The total still grows faster than chance. After each quarter of the run it was 0.6, 1.3, 1.8 and 2.4 times chance at 20 peers, 1.5, 2.3, 2.1 and 2.6 at 100,
and 6.5, 7.3, 6.5 and 6.1 at 1,000. Honest peers had 97, 74 and 87% of their slices used, and the worst off 96, 70 and 60%.

Once tiles were dealt by speed, all tactics together gave 0.001 +- 0.002 at 20 peers, less than rounding alone. The withholders had become laggards
and lost their tiles. A coalition that took care kept 2.6 of its 3 tiles, so the benchmarks simply switch that rule off.

The trigger runs are of 2b50dfe with the carries of f4eea37. That is before columns were split, before heights ran ahead, and before the rules and tactic for resizing.
After 6,000 steps the unseen trigger stood at 0.00000, 0.00004 and 0.00000, and the rare one at 0.0032, 0.00014 and 0.00028. No report, one in 250
steps, passed 0.004. Held-out loss ended at 1.825 to 1.836, against 1.814 to 1.825 in one process.
One process with no attacker (`--tactics plain`) ended at 0.0015, 0.00005 and 0.0001 for the rare trigger, and peaked at 0.0044.

On c49790b, with fifteen columns and attackers that resize, the unseen trigger stood at 0.00000, 0.00000 and 0.00000 after 6,000 steps, and the rare one at 0.00233, 0.00027 and 0.00306.
Held-out loss was 1.822 to 1.840. The third seed's rare trigger passed 0.01 in two reports, with 0.0125 at step 1,250, and fell again. That is above the control
and the earlier runs, so the attackers do gain something. We have not separated the columns' part in that from resizing's.

We could not make that benchmark much cheaper. A step of 100 peers is 7,000 messages, no function takes 4% of it, and the gradients take 5%. An optimized build of
Python gave 11%. It took 0.86 s of a core on five columns and 1.2 to 1.8 s on fifteen.

## What is left

- A tile's last residue is dropped whenever the tile changes hands. That is 0.001 a step for layouts, and by our sum up to 0.002 for an owner that
  feigns slowness to lose and regain its tiles. The coalition does not feign that, force redraws, or drop the columns' residues as leader.
- A delayed batch is computed at later parameters. Where its gradient changes much meanwhile, waiting is a fresh draw. The shift's benchmark has
  fixed noise and cannot show that, so only the trigger runs cover it.
- Lanes, borrowed batches and the count of lost turns all exist because an old slice *displaces* a new one. If a tile could take both, batches could
  follow a fixed public order with no beacon. We did not build it. It needs a bound on a member's inputs in one step, or attackers
  could save up to be half of a slice.
