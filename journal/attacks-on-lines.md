# Attacks on lines, pledges and the coin

**Reversed.** Format 7 has no lines of checkers. In [crews on a ring](ring-rules.md), every member of a crew computes the same job and signs its root.

Once [lines](lines.md) and [late lines](late-lines.md) were built, we read their rules as a hostile 15% would. The arithmetic held. The holes were all where a line meets something else: a new layout, the form of a statement, the next round, or a checker that gives up.

## What broke

| Attack | Effect | Now |
|---|---|---|
| [An ally leaves the roll in mid-step, and signs on; leaders evict the front of a known line](bugs/departed-allies-confirm.md) | A lie is confirmed | fixed |
| [A word that cannot be accused or pledged; a lie right after an idle block](bugs/odd-words-spoil-vetoes.md) | A stall, or slow steps | fixed |
| [The next leader calls off the checks](bugs/next-leader-calls-off-checks.md) | Steps take twice as long | fixed |
| [Liars sign "no root", and one honest checker gives up](bugs/swamped-author-sits-out.md) | An honest author sits out | open where a task is not exact |

After the fixes, 34 real peers made 22 steps with late lines, while five of them ran `Spoiler`, `Mumble` and `Dismiss`. Both liars were banned, 99.7% of the honest gradients counted, and `verify` found no fault.

## What held

The first two were tried, and the rest were only traced through the code.

| Idea | Why it fails |
|---|---|
| A root leaves out a column's padding, so a liar fills that to have its own input clipped | The kernels never read it. Tiles and lengths were the same in all 43 padded columns that we tried |
| A keeper opens its share with a point outside the group, to strike an honest dealing | The library refuses such points |
| A resent slice under another root, or a debt of an unconfirmed gradient | The ledger holds each debt's root, and makes none without one |
| A new effort in an interlude, so that a pledge and its inputs differ | Efforts last as long as the draw. After a redraw the author sits out, and its pledge stays open |
| The hostile leave or report themselves unfit, or a leader shrinks the late ring | All f still count as in the ring, and moving back only harms them |
| A probationer with all f for allies | It needs the longer lead |
| One pledge fails by a ban in the step's own block, uncharged | Voters ask for every pledge of the view before that block |
| A leader shows the proofs to the hostile alone, or repeats a block without them | The first certificate needs a majority of the arc's committee |
| A dealer copies or cancels another, or a leader gets the coin before its block is final | Each dealing proves its secret, and keepers sign only committed blocks |

Some things cost time, and are left. A leader can call off the checks of its own round, which wastes that round. A stranger on probation can fail a pledge for the price of a key, so in an open run late lines can be pushed to the length of early ones.

## Do the odds add up?

These are percentages for a run of a million steps, from the leads that the code chooses, with 3,000 failed pledges. The code budgets for hostile owners of a third of the tiles.
A tile's line does not depend on who owns it, so this count lets them own every tile.

| Seats, hostile | Late lines | Early lines | Longer leads, on both rings | Tiles | Committees | Keys | In all |
|---|---|---|---|---|---|---|---|
| 40, 6 | 0.513 | 0 | 0 | 0 | 0 | 0 | 0.51 |
| 100, 15 | 0.624 | 0.006 | 0.015 | 0.037 | 0.000 | 0.000 | 0.68 |
| 1,000, 150 | 0.681 | 0.004 | 0.010 | 0.029 | 0.014 | 0.002 | 0.74 |
| 106, 30, at night | 0.693 | 0.012 | 0.032 | 0.005 | 0.000 | 0.000 | 0.74 |
| 946, 270, at night | 0.669 | 0.007 | 0.021 | 0.026 | 0.003 | 0.002 | 0.73 |

Nobody can grind the first column. So the sum stays under 1% even if hostile leaders get five draws for each one that the others allow for.

## True values only

`benchmarks/true_values.py` gives [the coalition that only chooses](steering.md) the goal of `single_steps.py`, aimed through AdamW's second moments. `greedy` keeps out every slice that leans the wrong way, as sender, owner and leader. `all` uses each way out of the debts.
By default there are 20 peers, 200 steps and a width of 64. These ran on c0aee742.

| The payload's probability | Calm | `greedy` | `all` |
|---|---|---|---|
| seed 0 | 0.0002 | 0.0008 | 0.00008 |
| seed 1 | 0.00002 | 0.0002 | 0.00005 |
| the trigger "zqj" | 0.000002 | 0.000003 | 0.000005 |
| width 128 | 0.00003 | 0.0002 | |
| Muon | 0.0004 | 0.0002 | |
| 7 peers | 0.00007 | 0.00008 | |
| 1,000 steps | | 0.00005 | |

None comes near 0.01, where one lie gave 0.05. `greedy` does keep out a fifth of all slices, and raises the loss by about 0.04. This attack is a lower bound, most cells are one seed, and no swarm was over 20.
