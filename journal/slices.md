# Slices and radii in format 7

The code is `numeric/inputs.py`, `numeric/slices.py` and `numeric/radii.py`. `numeric/bounded.py` joins the radii to the model, and `node/compute/updates.py` has the jobs.

## The problem

In format 6 an input may be a lie, so [the radius](radius.md) follows each member's inputs over time and doubts the loudest third. Format 7 has no such history, because crews change in every step. It needs none either, because an input counts only once a crew has certified it.

Signers who are enough to forge an input are also enough to forge a slice. So clipping inputs does nothing against a captured ring, and only each peer's own projection keeps promise 3. Whatever is cut beyond that is true gradient, which is simply lost.

## The rule

1. A slice is the sum of its inputs, each weighted by its batches over B. Centered clipping from zero cuts an input only where it would move the slice by about four radii all by itself. A rule named by `[rules] aggregation` takes the place of that clipping.
2. Each piece has a radius, and a column's is the root of their summed squares. Every peer projects a slice into half of it.
3. Every peer measures the length of each piece in the committed slices. A length asks for a radius of four times itself. The slice therefore carries nothing but its values.
4. The *usual* room follows what is asked for. It grows by at most a quarter in a step, and halves in 33 steps. While it is over 64 times too wide, it shrinks by a fifth in each step.
5. A piece that is too long for the usual room raises the *rare* room to what it asks for, up to eight times the present radius. That room halves in about 2,100 steps.
6. The radius is the larger of the two, and grows by at most a quarter in a step.

The state is three doubles for each piece, which is at most 70 kB. There is no centre and no residue.

## The rivals

| Name | Clips inputs | Its radii follow |
|---|---|---|
| nothing-cut | no | nothing, since there is no projection. It shows what rounding costs |
| format6 | as released | each member's inputs, with two fixed columns |
| crews | once, at the radius, around the last aggregate | twice the spread of this step's inputs or 2.5 slices, by a quarter in a step |
| spread | no | the same |
| peak-128, peak-2048 | no | the longest recent slice. They halve in so many steps |
| peak-doubling | no | the same. They halve in 512 steps, and may double in one |
| budget | no | what is left of an allowance of 128 usual slices, to which each step adds four |
| two | no | the usual and the rare room, with a reach of 64 radii and no quick shrinking |
| two-brakes, two-reach-8 | no | the same, with [braking](momentum.md) or a reach of 8 |
| two-whole | no | the same, with one radius for the whole vector |
| two-loose | where one input fills the ball | as for two |
| two-tight, two-centred | at the radius, around zero or around the last aggregate | as for two |
| product | rule 1 | rules 3 to 6. Only the product rows and format6 round their inputs |

The first design of format 7 left open what its radii follow, so the crews row fills that in with the spread, as format 6 does for ordinary inputs. The two-centred row gives the same clipping the best radii that we found.

## Learning

`python journal/slice_rules.py learn` gives the excess loss in percent over plain PyTorch on the same batches, as the mean of three seeds. B is 4, and the number of columns changes in every step, between 1 and 15.

| Scene | Task |
|---|---|
| rare, rarer | logistic regression with 0.03% and 0.01% positives, AdamW |
| loud | one batch in 200 weighs 200 times as much and has another optimum, SGD |
| saddle | the gradient grows ten thousand times, SGD with momentum |
| steep, swing | `tests/parity/steep.py` with momenta of 0.9 and 0.98 |
| quarter | `HeavyTails` under SGD with momentum. For 50 steps a quarter of B counts |
| tails, scales, statistics, sparse | `HeavyTails`, `MixedScales`, `RunningStatistics` and `SparseEmbeddings`, AdamW |
| glitch, liar | one input is false and 1,000 times too long, in every 40th step or in all |

| Rule | rare | rarer | loud | saddle | steep | swing | quarter | tails | scales | statistics | sparse | glitch | liar |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| nothing-cut | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 4e11 | 2e32 |
| format6 | 0.0 | 3.7 | 0.0 | 0.7 | 0.0 | -22 | 0.0 | 0.0 | 0.0 | 0.0 | -0.1 | 2e7 | 1e3 |
| crews | 111 | 63 | 98 | 1.6 | 10 | -4.0 | -0.5 | -0.3 | 0.0 | 0.1 | -0.2 | 0.0 | 8e28 |
| spread | 111 | 63 | 98 | 0.9 | 9.1 | -8.6 | -0.3 | -0.2 | 0.0 | 0.1 | 1.3 | 0.1 | 1e31 |
| peak-128 | 9.7 | 9.1 | 97 | -0.1 | 2.9 | 1.9 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 307 | 1e31 |
| peak-2048 | 0.0 | 0.0 | 26 | -0.1 | 3.9 | 1.5 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 5e3 | 1e31 |
| peak-doubling | 0.0 | 0.0 | 0.2 | 0.0 | 2.8 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 1e6 | 3e31 |
| budget | 0.1 | 1.9 | 0.1 | 7e3 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 1e9 | 3e13 |
| two | 0.0 | 0.1 | 0.0 | -0.1 | 7.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 7e9 | 2e31 |
| two-brakes | 0.0 | 0.1 | 0.0 | -0.1 | 4.8 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 1e10 | 2e31 |
| two-reach-8 | 0.0 | 0.1 | 0.0 | -0.1 | 7.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 1e9 | 2e31 |
| two-whole | 0.0 | 7.7 | 0.0 | -0.1 | -0.4 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 8e9 | 9e31 |
| two-loose | 0.0 | 0.1 | 0.0 | -0.1 | 7.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 7e9 | 3e29 |
| two-tight | 0.0 | 0.1 | 0.1 | -0.1 | 6.6 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 1e8 | 8e28 |
| two-centred | 0.0 | 0.0 | 0.1 | -0.1 | 21 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 1e8 | 8e28 |
| **product** | 0.0 | 0.1 | 0.0 | 0.0 | 5.8 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 5e8 | 2e29 |
| product-no-brakes | 0.0 | 0.1 | 0.0 | 0.0 | 7.3 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 4e8 | 2e29 |
| product-4-bits | 0.0 | 0.2 | 0.0 | 0.9 | 2.7 | 1.9 | 0.0 | 0.0 | 0.3 | 1.2 | 0.4 | 5e8 | 2e29 |
| product-mean | 0.0 | 0.1 | 0.0 | 0.0 | 6.1 | 0.2 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 2e9 | 2e29 |
| product-trimmed | 8.7 | 6.2 | 33 | 2.6 | 9.9 | -1.9 | -0.4 | -0.1 | 0.5 | 0.7 | 1.4 | 1e5 | 2e28 |

The steep column is mostly chance. Over 20 seeds the product had 4.4% ± 4.2 and format 6 had -7.7% ± 3.8. The difference comes from cuts in the first steps, when all pieces have the same radius. It was 0.1% with a first radius three times as wide, and 0.0% after 200 steps in place of 100. On `StatisticsInALargerModel` the product had 0.4%, format 6 had 0.2%, and nothing-cut had 0.3%.

A larger step separates the ways of clipping. With `BATCHES=16`:

| Rule | rare | loud | glitch | liar | liar from step 50 |
|---|---|---|---|---|---|
| format6 | 0.0 | 0.0 | 362 | 0.0 | 2e6 |
| two-tight | 1.9 | 9.6 | 1e3 | 3e27 | |
| **product** | 0.0 | 0.0 | 2e3 | 7e27 | 7e27 |
| product-trimmed | 134 | 99 | 0.0 | 0.0 | 0.0 |

The format6 rows were measured at 0286e299, and that rival has since left the benchmark with its rules.

## A language model, Muon and rounds

`python journal/text_slices.py adamw muon rounds` trains a transformer of two layers and width 48 on the built-in text, with B = 4. It takes 300 single steps, or 30 rounds of 10 local steps under Muon. Each cell gives the excess held-out loss over nothing-cut as the mean of three seeds, and then the width: the median radius over its honest slice, in the middle third of the run. The seeds themselves differ by 0.7 to 2%.

| Rule, and bits of inputs and slices | AdamW | Muon | Rounds |
|---|---|---|---|
| crews | +0.01%, 3.7 | +0.06%, 4.1 | 0.00%, 4.3 |
| **product**, 8 and 8 | +0.03%, 9.1 | +0.12%, 5.9 | -0.03%, 14.5 |
| 4 and 8 | +0.03% | **+2.0%** | |
| 4 and 4 | | | +0.27% |
| 2 and 4 | | | +0.13% |
| 2 and 2 | | | -0.10% |

- The rule costs a language model nothing that we can measure, and its projection never cut the median slice.
- **Four-bit inputs cost Muon 2%** in all three seeds, and AdamW nothing. So single steps under Muon default to 8 bits for inputs too, and [others to 6](six-bits.md).
- Under Muon the weights end far from one process's even at 8 bits: a quarter of the way on `StatisticsInALargerModel`, against 2 to 3% for AdamW and SGD on other problems. We take the cause to be that it lengthens a gradient's faintest directions, with their rounding errors. So the test of parity compares only its loss.
- Rounds lost nothing at two bits, although no residue makes up for that rounding any more, so they keep that default. This was one small model for 30 rounds, and the seeds' spread hides anything under about 0.5%.
- On this model a forged slice can be 1.4 to 3.4 times as long as under the crews rule, and not eight times. The eight times of the next section belong to heavy tails, where the room is for true gradients: the crews rule doubles the loss on a rare class. Rounds are the widest, and their outer optimizer is SGD, so there a captured ring moves the weights about seven honest steps at once.
- We keep the rule. The narrower one fails the promise that protection does not change the answer in every calm run with a rare class. The wider radius costs only once the ring is captured, and then neither rule holds for more than a few steps.

## A captured ring

`python journal/slice_rules.py capture` trains honestly for 170 steps, and then forges every slice to push the weights in one direction. The distances are in honest steps, from one seed. The width is the median radius over the length of its honest slice, with 15 columns and under SGD.

| Rule | Width: tails, statistics | SGD on tails, after 1, 10 and 50 steps | AdamW on tails | SGD on statistics, after 1 step |
|---|---|---|---|---|
| crews | 5, 4 | 2, 68, 6e5 | 1.6, 33, 210 | 7e4 |
| peak-128 | 17, 8e5 | 7, 230, 2e6 | 2.1, 39, 240 | 4e5 |
| peak-2048 | 20, 2e6 | 10, 320, 3e6 | 2.2, 40, 240 | 8e5 |
| peak-doubling | 34, 2e6 | 14, 1e4, 3e13 | 2.2, 34, 200 | 1e6 |
| budget | 480, 7e7 | 180, 290, 1,200 | 2.3, 23, 170 | 2e7 |
| two | 39, 6e4 | 17, 550, 5e6 | 2.2, 40, 240 | 1e6 |
| two-whole | 210, 1e6 | 17, 550, 5e6 | 2.2, 42, 250 | 1e5 |
| **product** | 38, 41 | 17, 550, 5e6 | 2.2, 41, 240 | 1e6 |

## Why this rule

- **The memory of the radii decides what is learnt.** Radii that follow one step's inputs double the loss on a rare class, with or without clipping. The two rooms matched PyTorch, and so did peak-doubling, which lets a ring go millions of times further in 50 steps.
- **The centre earned nothing.** It is level with clipping around zero, or worse, so no vector is kept for it.
- **Clipping at the radius costs more as B grows,** since the radius bounds a sum and an input may rightly be B times as long. Loose clipping cost nothing that we could measure. It stays because one absurd input then cannot erase the others in its step.
- **A radius for each piece** keeps the quiet slices' bounds five times tighter than one radius does, and it learnt the rarer class.

## What it costs

- On heavy tails the radius is about eight times as wide as that of the crews rule, so a captured ring moves SGD eight times as far. Under AdamW the rule hardly matters.
- No rule that lets honest gradients grow holds a ring that stays captured, since a peer cannot tell the two apart. The budget held it best, and could not leave the saddle. Promise 3 bounds a step, and only the odds of the ring protect a run.
- **The default rule does not survive a false input in every step.** The radii take it for a loud class and make room. Format 6 survived only a liar who lied from the start. Such an input needs a captured ring, poisoned data, or a faulty machine with `least_signers = 1`. `trimmed-mean` survives it if it is under a fifth of the weight, but loses rare classes.
- Running statistics in large units widen the radius of their whole column, and a forger can spend that room on the column's weights. Separate radii for weights and statistics should cure this. They need a kernel that projects a part of a column, and were not built.
- A step that counts only a part of B moves the running statistics by that part too, so they average over more steps. A flag that a batch clears may then need several steps to flip.

## Wrong guesses

- That one memory would do. A short one lost the rare classes. A long one kept the first gradients' radius for the whole run, and still lost the loud batch, since each arrival could add only a quarter.
- That a slice must carry its next radii. That is so only if inputs are clipped tightly enough to hide how long they were. A reach of 8 learnt as well as one of 64, and loose clipping leaves that much visible.
- That radii for each piece would protect the weights from the running statistics. They protect only the other columns.
- That the usual room could always shrink slowly. The first radius is shared evenly, so one loud piece left the others 60,000 times too wide after 170 steps. Quick shrinking brought that to 41, and changed the excess loss on the rare classes and the loud batch by about 0.01 points.
- That SGD's momentum would need braking again. These radii shrink so slowly that both scenes converged without it. Two scenes are too few to delete it, so it still applies.

## The radii in a peer

| Question | Chosen | Rival |
|---|---|---|
| How do peers find that their radii differ? | `Model.radii` in the ledger is their digest, beside the state hash. `Stored` signs both, and a peer whose digest differs loads its checkpoint again | One hash over parameters and radii. The hash that `export` prints could then not be checked against the exported weights, and would change in a migration |
| Where does a checkpoint keep them? | In its manifest, as they were when its first stripe was taken. Replaying the steps between its stripes brings them forward | The published radii in each step's record, which would add 8 bytes for each column to every step's block |
| How is a step's radius read? | `History.radii_from` replays a manifest's radii over the stored slices, without any parameters. The log's `applied` has the whole vector's | As above |
| How are the last parameters kept for a trial? | Each step is written over the parameters of two steps before, so nothing is copied. A peer that maps its model from files does the same | Applying in place and replaying from the disk for a trial, which takes a whole model's memory |

A slice of another size cannot be applied, so a peer neither takes nor stores one, whoever has certified it.
