# One check for every task

**Status: built.**

Six open bugs had one root. A task that was not exact had a second way to be checked: its author showed its inputs, and a checker held them to a tolerance.
The tolerance was [too wide for a backdoor](bugs/backdoor-within-tolerance.md) and for [a fitted model](bugs/lies-in-a-fitted-model.md), and too narrow for [a partly fitted one](bugs/fitted-models-suspend-honest-peers.md) and for [16 bits](bugs/autocast-punishes.md).
Showing let a checker [sign without computing](bugs/idle-checkers-of-inexact-tasks.md), and a leader [swamp an author](bugs/swamped-author-sits-out.md).

## The options

| Option | Why not |
|---|---|
| Tune the tolerance | In float32, honest machines [differ by as much as a liar needs](inexact-checks.md) |
| Refuse plain tasks | Stored runs could not go on, and like machines need no refusal |
| The same bytes in plain tasks, and showing in float64 | It leaves the last two bugs, and all of the second mechanism |
| Treat float64 as exact | 28 of 360 honest gradients had another root, and each would have marked its author |
| Never try a gradient that is not exact | A gross liar in a small task would never be banned |

Only the fourth was measured. We chose the same bytes for all, and the protocol no longer knows a task's arithmetic.

**Plain.** The run file has digests of 18 gradients, over every size of batch, and a machine must get them all at each start. Threads change the order of sums, so a plain task gets one. Its parameters are copied, since a kernel's order may depend on their alignment.

**Float64** needs two things (`node/compute/last_digits.py`).

- *A grain.* Packing keeps a value's first digits however small it is, but its error does not shrink with it. Our first guess was that last digits tip levels, but every difference that we had seen was in a vanished value. So values are rounded to multiples of 2^-32, a fortieth of AdamW's epsilon.
- *A judge that knows when it cannot be sure.* It also packs its gradient with every value a margin smaller, and a margin larger. Packing is monotonic, so if all three roots agree, every honest machine has that root. Otherwise it acquits. That needs no exhibit.

A tag hashed 4,096 values whole, of which one would too often have differed. It now hashes 64 or more, without their last 13 bits. At first one doubt covered the root and the tag, which would have acquitted every idle checker of a large model.

## Measured

`python journal/float64_gaps.py`, with inputs of 8 bits. One machine has AVX-512, and the other AVX2 and two threads. SSE4.1 gave the same counts. The chance is the sum, over all values, of the true difference over the width of a level.

| Model | Parameters | Other roots without a grain | With it | Chance at the first step | At the worst | Margin used | A judge is sure |
|---|---|---|---|---|---|---|---|
| shallow | 2,388 | 0 of 48 | 0 | 3e-11 | 3e-5 | 2e-4 | 67% |
| deep | 23,188 | 12 of 48 | 0 | 9e-10 | 3e-4 | 2e-2 | 52% |
| transformer | 4,660 | 2 of 48 | 0 | 1e-10 | 9e-5 | 5e-4 | 60% |
| wide | 305,492 | 9 of 48 | 0 | 7e-9 | 2e-5 | 3e-4 | 29% |
| cosine | 2,496 | 0 of 48 | 0 | 2e-11 | 9e-5 | 2e-4 | 50% |
| tokens | 41,556 | 5 of 48 | 0 | 5e-10 | 2e-4 | 2e-3 | 62% |
| text, with GELU or ReLU | 131,712 | 0 of 48 | 0 | 7e-9 | 9e-8 | 7e-5 | 21% |
| convolutional | 41,236 | 0 of 24 | 0 | 3e-10 | 2e-5 | 8e-4 | 50% |
| a larger text model | 10,823,424 | 0 of 8 | 0 | 1e-6 | | 2e-5 | 0% |

The first six were trained until they knew their data by heart. The chance grew 150-fold for 82 times the parameters, so we project about 3e-4 at 1.3 billion, and a tenth of that at 4 bits. Each such gradient costs one redone exchange, and its author four tries.

`benchmarks/single_steps.py TEXT tactic=bias,at=1,payload=K,arithmetic=plain` had let 599 lies count. Now its three liars were banned after 6, none counted, and the trigger ended at 0.0033. That is one seed.
Four real peers on three kinds of processor trained `text` in float64 for 60 steps, and nobody was accused. In plain arithmetic four like ones did the same, and a fifth on an older kind was turned away.

## What it costs

- Unlike machines can no longer share a plain run, and a stored one needs a successor in float64 for them. Four real peers on two kinds of processor paused at step 152 after their upgrade, since two were turned away. Such a successor took all four to step 300, and nobody was accused.
- In a large model in float64, a judge is seldom sure, so [a liar only sits out](bugs/acquitted-liars-veto-steps.md) ever longer. A careful one could always have had that, by staying within the tolerance. A narrower margin would convict more, but just where honest differences are likeliest.
- A task that breaks ties by rounding noise got its unlike machines marked, where the wobble had excused them. [Judges now measure that](bugs/ties-convict-in-float64.md), with two more gradients.

Tasks that are not exact gain late lines, and their authors no longer upload a gradient to each checker. We did not measure that. No GPU or ARM processor was tried.
