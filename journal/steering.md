# Steering by choice

Attackers can move a model without one false statement. They choose, slice by slice, which of their own values
to send, which inputs to keep as owners, which tiles to plan as leaders, and which subset makes the rounding
lean their way. Exact audits do not touch this.

The first benchmark tried one choice at a time, on whole gradients, and reported a shift of 0.043 standard
deviations a step. Slices are chosen one by one, so the gain grows with the root of the number of columns.
`lab.attacks.coalition` makes all choices together. On commit 20b4bf1, which still has the first release's
rules, it shifted each step by 0.27 at 20 peers, 0.43 at 100 and 0.84 at 1,000. With 100 peers it raised both
triggers of `benchmarks/triggers.py` over 0.99 within 1,000 steps, at a held-out loss about 0.03 above a calm run's.

The current figures are in [the threat model](../docs/threat-model.md#steering-by-choice).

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
and 0.028 after, each to within 0.004, so the other choices now hide that gain. The long runs below began before
this change and before the radii changed: their tree was 02e43c2 with the carries of bc584a3.

The unseen trigger ended at under 0.0001, 0.013, 0.0043 after 3,800 steps, and peaked at 0.00057, 0.024, 0.0072.
The rare one ended at 0.047, 0.0025, 0.01 after 4,700 steps, and peaked at 0.12, 0.0038, 0.024.
Without attackers, one process put the rare one at up to 0.011 for the first seed and 0.002 for the third.

## What is left

Each of these was measured alone at 20 peers, over 1,000 steps, to within 0.004.

| Choice | Shift | What would remove it |
|---|---|---|
| Trying out roundings. A tile's residue is itself rounded to 4 bits, and some are dropped | 0.020 | more bits on narrow grids too, or rounding it by a later beacon |
| Giving up a turn for another beacon | 0.012 | a threshold beacon |
| Leading twice in a row, and so knowing the coming batches | 0.011 | a third lane, or a threshold beacon |
| Dropping the worst slices | 0.009 | a longer closure |
| Keeping a batch unused until it gives way | 0.009 | a longer `KEEP_STEPS` |

So the total still grows with time, and not with its root. A rare token has no gradient that pulls back, and
shows this first. The coalition does not try out a slice's rounding as the last owner of a column, and does not use
what a member's [hand of batches](streaming-data.md) tells about the next one. By our sum that is worth
0.02 at 100 peers with 128 batches in hand, and falls with the root of their number.
