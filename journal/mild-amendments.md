# Which amendments a peer accepts without asking

## The problem

A peer agreed by itself to any change of the optimizer. So whoever stole the organizer's key could ruin the model within a few steps, and every check would confirm the result ([the bug](bugs/organizer-swaps-the-data.md)).
But most volunteers of a large swarm never type a command. If every change needed their word, an organizer could not even lower a rate that diverges.

## What a key can do with each setting

We trained a transformer of two layers and width 48 on the bytes of this journal, with PyTorch's AdamW, for 1,000 steps. The rate rose to 0.006 over 100 steps, and then fell to a tenth. These are the final held-out losses for two seeds. A model that knows nothing has 5.55.

| Change | Seed 0 | Seed 1 | A peer now |
|---|---|---|---|
| None | 2.004 | 1.957 | |
| The rate returns to its peak for the last 50 steps | 2.093 | 2.074 | agrees |
| A tenth of the rate from step 500 | 2.161 | 2.115 | agrees |
| The run ends at step 500 | 2.267 | 2.227 | agrees |
| 100 times the rate from step 500 | 3.198 | 3.183 | asks |
| A momentum of 0.9999 from step 500 | 4.667 | 5.963 | asks |
| A weight decay of 100 from step 500 | 5.515 | 5.515 | asks |

`beta2`, `epsilon`, `clip_norm` and the clipping radius need no rule, since no amendment can name them.

## The options

| Rule | Verdict |
|---|---|
| Ask for a change by more than some factor | A series of small amendments gets past any factor. It was not built. |
| No peak above the founded run's | This was the first prototype. It lets a key skip the warm-up: lower the rate to nearly nothing, and put it back once the warm-up's steps have passed. It also lets a key undo a cut that had cured a divergence. |
| No rate at any step above the present schedule's | This is the safest, but every longer run would need the owners, because its schedule is stretched. It was not built. |
| A short list of mild changes, each compared with the settings that it replaces | Chosen. No change on the list raises a peak, so no series of them does. |

The list is in `node/amending/mildness.py`. It holds for each group of tensors, and for both optimizers of a run with rounds.

- The rate may be scaled down.
- A named schedule may fall in another way, or over another length. Its warm-up must stay.
- A schedule of points may be replaced by one that stays within the rates which the run has already reached. That holds for its past steps too, or a later amendment could point to a peak that was never used.

We first thought that a lower value of any rate was mild. Two are not. A `muon_gain` near 0 stops the hidden matrices from learning while their weight decay goes on. A local rate near 0 does the same if the outer optimizer has a weight decay. Both need the owner. We saw this in the formulas, and did not measure it.

## What it costs, and what remains

An organizer who wants a higher rate must reach its volunteers, also to take back a cut. So must one who lengthens a script's run during its warm-up, or a run whose momentum has a schedule. Volunteers who trust it join with `--any-rates`.
A folder from an earlier release notes the amendments that are in effect at its first start, and asks about none of those. Otherwise every run that had once raised its rate would pause as its peers upgraded.

A stolen key can still stop the learning, end the run, lengthen it, or take back the fall of the rate. That last change cost 4 to 6% above, which is less than an early end did. The step with the lowest loss is kept in any case.
