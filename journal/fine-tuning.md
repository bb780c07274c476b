# Why did rounds lose at fine-tuning?

On Pythia-14M, 180 exchanges of AdamW reached 3.463, and 6 rounds of 45 steps 3.510. We suspected the outer momentum in so few rounds, Muon on
weights that AdamW had trained, the two bits, the rate, and a round's first steps. There were two causes: each trainer's batch, and Muon's step on large weights.

**The figures for whole Pythias predate a fault's repair:** [their exact gradients were mostly noise](exact-arithmetic.md#attention-on-pythia-was-noise), for baseline and rounds alike.
Only those of [the last section](#against-a-tuned-baseline) do not. So the evidence that small weights want a `muon_gain` of 1 is weak, and has not been made again.

## A cheap stand-in

Pythia-14M cut to the 4,096 commonest tokens of the text, with the product's codec, clipping and outer optimizer, and a copy of the round in plain
PyTorch. Each row is one seed, with 1.5 times the baseline's tokens. It favours high rates more than the whole model does.

| Held-out loss at a rate of | 0.00005 | 0.0001, the default | 0.0002 | 0.0004 |
|---|---|---|---|---|
| AdamW, 180 exchanges of 2,048 tokens | | 3.045 | 2.994 | 2.961 |
| 6 rounds of 45, 8 trainers of 256 tokens | 3.154 | 3.063 | 3.007 | 3.030 |
| **4 trainers of 512** | | **3.021** | | |
| **6 rounds of 30, 3 trainers of 1,024** | | | | **2.970** |

| One change to | Change | Loss |
|---|---|---|
| 8 trainers at 0.0001: 3.063 | 8 bits | 3.056 |
| | outer momentum 0.3 | 3.136 |
| | AdamW in place of Muon | 3.150 |
| | second moments that begin at zero, as AdamW's usually do | 3.251 |
| | those with AdamW throughout, or with Muon on AdamW's direction | 3.269, 3.269 |
| | three times the rate for Muon, or for the other tensors | 3.026, 3.036 |
| 8 trainers at 0.0002: 3.007 | inner momentum 0.7, 0.95 | 3.022, 3.032 |
| | `beta2` 0.99 | 3.001 |
| | outer momentum that falls from 0.85 to 0.5 | 3.011 |
| 3 trainers at 0.0004: 2.970 | 9 rounds of 20 | 2.949 |
| | "wsd" with a short warm-up, at 0.0003 | 2.957 |
| | outer momentum 0.5, at 0.0006 | 2.933 |
| | `beta2` 0.995, and twice the rate outside Muon | 3.057 |
| | no outer momentum in the last round | 2.955 |
| | that with `muon_gain` 2, at 0.0004 and 0.0002 | 3.006, 2.958 |

So the bits cost 0.007, Muon is better than AdamW inside, and a round's start is right. **Small batches were the cause.** Each trainer turns its own noise into
steps of full length, and a mean cannot take that back. `init` now joins small batches up to 1,024 tokens, and lets fewer members train.

Ending without outer momentum looked like a general gain, and was not. It took the Llama of 10M from 3.579 to 3.583, and DistilGPT2 from 2.399 to 2.411. Less momentum at a higher
rate was tried only here, on a third as many rounds as `init` ever chooses.

## Whole models

`benchmarks/local_rounds.py`, with one seed, 2 bits and six rounds. The baseline is AdamW at the same default rate of 0.0001, and **was not tuned**. The text differs from that of the first miss.

| Model and text | Baseline: exchanges, tokens in each, loss | Trainers, their tokens, local steps | `muon_gain` | Loss |
|---|---|---|---|---|
| Pythia-14M, Python | 180, 2,048, 3.500 | 8, 256, 45 | 1 | 3.531 |
| | | 3, 1,024, 30 | 1 | **3.473** |
| Top two blocks of DistilGPT2, Python | 120, 4,096, 2.415 | 6, 1,024, 20 | 1 | stopped halfway: 2.694 against 2.467 |
| | | 3, 512, 20 | 5 | **2.399** |
| Pythia-31M, Shakespeare | 120, 2,048, 4.114 | 3, 1,024, 20 | 5 | 4.203 |
| | | the same at a rate of 0.00025 | 2 | stopped after two rounds: 4.379, where a gain of 1 had 4.199 |
| | | 3, 1,024, 20 | 1 | **4.031** |
| Top two blocks of SmolLM2-135M-Instruct, Shakespeare | 120, 1,024, 3.917 | 3, 512, 20 | 8 | **3.713** |

DistilGPT2 was meant as the check, and failed it by far. We guessed that every fine-tune wants five times the rate for Muon, and Pythia-31M refuted that. What tells them
apart is **the size of their weights**. The median matrix has a root mean square of 0.03 in Pythia, 0.13 in DistilGPT2 and 0.2 in SmolLM2. So founding divides that by 0.025,
and the nearest whole number is the default `muon_gain`. Random weights get 1, which leaves pretraining as it was. So does LoRA, which we did not measure.

That rule was fitted to the first three models. SmolLM2 was run once, after it was fixed. Much of its lead may only show that the baseline's default rate is too low for such weights.

With 3 trainers among 8 real peers, an exchange sends 0.55 bytes for each float, against a9ad0b6's 1.62. So a twentieth of the exchanges is 59 times fewer bytes.

## Against a tuned baseline

All of Pythia-14M on 12 MB of C headers, which no default was fitted to, with one seed and 24,576 held-out tokens (6893927). The rounds are those that `init` would choose for 8 peers of 256 tokens.
The baseline has 8 bits and exact arithmetic.

| Held-out loss at a rate of | Tokens | 0.00004 | 0.00005 | 0.0001, the default | 0.00025 | 0.0006 |
|---|---|---|---|---|---|---|
| AdamW, 240 exchanges of 2,048 tokens | 1 | 2.870 | | **2.827** | 2.850 | 3.001 |
| 20 rounds of 12, 3 trainers of 1,024 | 1.5 | | 2.858 | 2.845 | 2.911 | |
| the same with 4 bits | 1.5 | | | 2.856 | | |
| 20 rounds of 16 | 2 | | | **2.802** | | |

The default rate is the best for both, and the bits are not the cause. So rounds upload 35 times fewer bytes, and by interpolation need 1.7 times the tokens where we aimed for 1.5. We found no setting to blame, and did not try the outer momentum.

The first choice was Pythia-70M, and that is how the fault in attention was found. It began at 2.62. AdamW ended at 2.92, 3.47 and 4.97 for rates of 0.00004, 0.0001 and 0.00025, and the rounds at 2.84. Those runs have not been repeated.
