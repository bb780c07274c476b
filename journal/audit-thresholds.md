# How far apart are honest gradients?

**Reversed.** Checks now have [no thresholds at all](one-check.md), and `honest_gaps.py` as it was is in a9ad0b6.

An audit compares a signed slice with a recomputation, in units of `Codec.gap`. Honest peers must stay under
the first threshold for a whole run, and a bias of 0.1% should pass it. Before this, all we had was one batch
at the start of training: 3e-7 with GELU and 1e-4 with ReLU.

## Measurement

`honest_gaps.py` trains a model with AdamW while two other processes recompute its gradients: one with 2
threads and AVX2 kernels, one with torch's portable kernels, `MKL_CBWR=COMPATIBLE` and SSE4.1. The trainer
uses AVX-512 (AMD EPYC, torch 2.13). Half the gradients cover 1/8 of a batch. The gap is the worst of 32
columns, at 4 bits. A bias is a fixed random direction, sized against the gradient's length, and its gap is the
median of 4 columns. Text is Tiny Shakespeare (public domain, from karpathy/char-rnn).

| Model | Gradients | Median gap | 99% | Worst | Worst of 4 columns | Above 5e-5 | Bias of 0.1% | of 1% |
|---|---|---|---|---|---|---|---|---|
| `text`, GELU, 2,000 steps | 4,000 | 6e-9 | 2e-7 | 1.1e-6 | 6e-7 | 0 | 3.6e-4 | 4.5e-3 |
| `text`, ReLU, 2,000 steps | 4,000 | 1e-9 | 3e-7 | **2.2e-2** | 8e-3 | 29 | 3.8e-4 | 4.6e-3 |
| `examples/shapes.py` (ReLU, max-pooling), 2,000 steps | 4,000 | 0 | 9e-7 | **8.6e-2** | 2.5e-2 | 21 | 2.3e-4 | 4.1e-3 |
| the same, half the batch, rate 1e-2, 4,000 steps | 8,000 | 0 | 2e-6 | **9.0e-2** | 3e-3 | 19 | 4.8e-4 | 8.8e-3 |
| DistilGPT2's last block, `cross_entropy` | 60 | **6.9e-4** | | 2.1e-3 | 7e-4 | 60 | 1.8e-4 | 3.2e-3 |
| the same, `logsumexp` | 100 | 1e-7 | | 1.0e-5 | 3e-6 | 0 | 1.8e-4 | 3.2e-3 |

With ReLU, 99% of gradients look as clean as with GELU, and the worst is five orders of magnitude above that.
By quarter of the run, the transformer's worst gap was 2e-3, 2e-2, 3e-3 and 1e-2. The convolutional network's
came in the first quarter both times, so the tail does not always grow. Only GELU's rose steadily, about
threefold.

## Options

**One threshold for all tasks.** It would have to clear 9e-2, and would blind the audits of smooth models, which
can see a bias over a thousand times smaller. Rejected.

**A multiple of differences seen at the start.** A flip comes once in about 200 gradients, and calibration can
afford ten. It would see 1e-6, and honest peers would be suspended within a few hundred audits. Rejected.

**Provoke the flips.** Nudge all parameters by +d and by -d of their size. For a smooth model the two changes in
the gradient cancel, up to d squared. A flip happens on one side only. The length of their sum, over that of
their difference:

| d | `text`, GELU | DistilGPT2 | `text`, ReLU | ReLU, 1,024 activations | shapes |
|---|---|---|---|---|---|
| 1e-5 | 0.008 | 0.013 | 0.98 | 0.009 | 1.0 |
| 1e-4 | 0.0008 | 0.002 | 0.92 | 1.0 | 0.96 |
| 1e-3 | 0.002 | 0.018 | 0.73 | 0.97 | 0.93 |

Three gradients tell the kinds apart. Small models also get larger nudges, since they have few kinks to cross.

**Scale the ReLU threshold by the provoked jumps** (commit 56f272e). Thirty times the jump gave 0.05 to 0.07 for the
transformer, which looked generous after 600 steps (worst 2e-3) and was only 2.3 times the worst after 2,000.
A safe multiple puts every model tried at the cap, so it is now a constant.

## The wrong guess: that smooth means safe

The nudges put DistilGPT2 at 5e-5, and then all 60 honest gradients failed. Against a float64 gradient,
`cross_entropy` over 50,257 tokens is off by 2.9e-4 with AVX-512 and 5.8e-4 with portable kernels (SmolLM2-135M:
7e-5 and 1.6e-4). The error is steady, so it cancels between nudges, and no test within one process sees it.
Two changes followed:

- The built-in tasks use `logsumexp`: 8e-6 and 5e-6, the same as computing the loss in float64.
- Calibration repeats one gradient in a second process with portable kernels, because a custom task can make
  the same mistake. For `text` on a busy machine it takes calibration from 1.1 to 4.7 s. A fresh process also
  tells unseeded randomness from state kept between calls.

## Chosen

| Task | Suspend | Ban | Margin over the worst honest gap |
|---|---|---|---|
| bit-reproducible | 0 | 1e-9 | |
| smooth | 20 times the larger of the two measured errors, and at least 5e-5 | 0.1 | 45 for `text`; 25 for DistilGPT2, at 2.5e-4 |
| kinked, at first | 0.2 | 0.5 | 2.2 at 32 columns, 8 at 4 |
| kinked, now | 1e-3, plus 1.5 times that gradient's wobble | 0.5 | see below |

Auditors accuse at three times a threshold. So on `text` a bias of 0.1% is caught, on DistilGPT2 one of 1% is but
0.1% is not. On a kinked model the first threshold let a bias of 60% of a slice pass.

## A tolerance for each gradient

The tail that forced 0.2 is rare: of 8,000 more gradients of the two ReLU models, 87 had a gap over 1e-4, 46 over
1e-3 and 7 over 1e-2.

**Convicting on several gradients** was the plan, and lost on paper. Honest peers would be tried in one audit of two
hundred, the jury would often find nothing because the jump was the auditor's, and that suspends an honest accuser.

**Asking the gradient itself** won. If rounding can tip an activation, a larger nudge of the parameters tips it too,
in one of its two senses. So when a gap is over the threshold, the checker recomputes at nudged parameters. The
most that the slice moves is its *wobble*. The table counts the 87 jumps that exceed 1.5 wobbles by over 5e-4, in the
worst of 32 columns (`honest_gaps.py`).

| Nudge, relative to each parameter | 1 direction | 2 | 3 | Median wobble with 3: `text` | shapes |
|---|---|---|---|---|---|
| 3e-7 | 18 | 2 | 1 | 2e-6 | 2e-6 |
| 1e-6 | 7 | 0 | 0 | 4e-4 | 6e-6 |
| 3e-6 | 3 | 0 | 0 | 1.4e-3 | 2e-5 |
| **1e-5** | 0 | 0 | **0** | 3.1e-3 | 1.6e-4 |

A direction misses when it happens to move that activation less than rounding did. By the first column that is about
1% at 1e-5, so three miss about one jump in a million, and jumps are one gradient in a hundred. The margin matters,
because a hostile accuser can search all honest gradients for a miss. Directions of each juror's own would stop that
search, but jurors would then disagree about liars near the threshold, at their honest accuser's cost.

An auditor now accuses at 3 x (1e-3 + 1.5 x 3.1e-3) = 1.7% of a slice on `text`, and at 0.4% on shapes. Bans need no
wobble, so `verify` is unchanged. The self-test allows the same wobble, or one jump in the reference gradient would
turn away a whole kind of machine.

It costs up to six gradients, in under one honest audit of two hundred, and for each juror of a real case. An
attacker can keep its bias just inside its wobble, and so make each of its auditors pay that, unpunished.

## Limits

- Only x86 processors were compared: no GPU and no ARM.
- The wobble covers rounding of about 1e-7. A device that multiplies with fewer bits tips kinks that no nudge
  reaches. Its self-test should fail, but that was not tried.
- The gap is relative to the slice's length, but rounding error does not shrink with the gradient. A noise-free
  least-squares fit had an honest gap of 0 at 1e-4 from its optimum, and of 2e-2 at 1e-6. So the gap's
  denominator now has a floor, 0.3% of the first radius (commit 05a6cfa). A lie in a gradient shorter than that
  counts for less.
