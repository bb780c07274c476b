# Do sketched single steps beat rounds?

**Status: raced, and not built.** Sketches had to be twice as good as checked rounds at 300 members. By a cost model they are 0.6 to 1.5 times as good, or up to 1.8 if the ledger could take steps back.

Rounds stop gaining at a few dozen trainers. Single steps gain up to the critical batch, but a dense one takes a 1.3B model many minutes on home links.
A sketch is a linear map that all trainers share, so the grid can add sketches. A first estimate gave them 23 to 34 machines at 1,800 members. This race gives 12, against 6 to 16 for rounds.

- **Sketches without private state lose.** They need 2 to 7 times the steps, and more the longer a run is.
- **Windows with a residual learn well,** at about twice the steps. But one captured window plants a backdoor, so they need full early lines.
- **The first estimate left out the tiles' attesters.** If all 300 members send, the simulator's exchange takes 189 s, where we had guessed 28.
- **No design here is worth 25 machines** at 1,800 members and 26B tokens.

## Learning

`benchmarks/sketches.py` trains the `text` model with two layers on 24 MB from `python_corpus.py`. It has the product's codec and optimizers, with products in bfloat16, and does not clip inputs.
Figures are of one seed. Two more seeds moved three of them by at most 0.02, or a tenth of the steps.

### Which form

Width 64, four trainers of 256 tokens, 400 steps and 4 bits. A hidden matrix sends a 16th of its values, and the embedding and the head an eighth.
Dense Muon reaches 2.152, 1.987 and 1.842 in 100, 200 and 400 steps. The first column is the best of two to seven settings of the rates and the momentum.

| Form | No state | Windows of 16 | 32 | Never reset |
|---|---|---|---|---|
| `power`: both bases from the last aggregate | 2.303 | 2.109 | 2.075 | 2.022 |
| `leading`: half from the public momentum, half at random | 2.257 | | | |
| `bands` of rows in turn | 2.215 | | | |
| `turns` through a random basis | 2.208 | 2.142 | | |
| `columns` in turn | 2.202 | | | |
| `principal` directions in turn, with a quarter more values | 2.200 | 2.094 | 2.073 | |

We had hoped that a clever public basis would replace the residual. It did no better than plain columns in turn, and following the strongest directions was worst.

**Two fitted bits are better than half the values.** A ninth of the values at 2 bits reached 2.149 without state and 1.980 with windows of 32, in about the same bytes. So the rest uses 2 bits.
In 200 dense steps, 8, 4, 3 and 2 bits reached 1.938, 1.987, 2.066 and 2.006, and rotated signs 2.125. The product's 4 bits thus cost Muon about a quarter more steps here. That may be peculiar to four trainers.
Computing each gradient during the exchange before it gave 2.127, which is 1.8 times the steps and takes back nearly all that the overlap gains.

### The penalty

Cells give the multiple of the steps that dense Muon needs at 4 bits, with the same batch. The form is `principal`, or `power` where that was better. Rows of 400 steps had two rates for most cells, and the others one.
A star is a little beyond the dense runs. Dense AdamW needs 1.8 at width 64 and 1.65 at 128.

| Width | Trainers × tokens | Steps | Dense, 2 bits | No state, a quarter | A ninth | Windows of 16, a ninth | Of 32 | A quarter | A 27th |
|---|---|---|---|---|---|---|---|---|---|
| 64 | 2 × 128 | 400 | 1.0 | 1.9 | 2.9 | 1.6 | 1.5 | 1.3 | 2.5 |
| 64 | 4 × 256 | 400 | 1.1 | 2.5 | 4.0 | 2.2 | 1.9 | | |
| 64 | 16 × 256 | 400 | 1.1 | 3.1 | 5.1* | 2.9 | 2.9 | | |
| 64 | 4 × 256 | 1,600 | | 3.8 | 6.6 | | 2.2 | | |
| 128 | 4 × 256 | 400 | 1.1 | 2.1 | 3.2 | 2.0 | 1.8 | 1.5 | 3.2 |
| 128 | 16 × 256 | 300 | 1.1 | 2.5 | 3.9* | | 2.2 | 1.7 | 4.4* |
| 256 | 4 × 256 | 300 | | 1.6 | 2.2 | | 1.7 | | 2.4 |
| 256 | 4 × 256 | 1,200 | | 2.2 | | | | | |

The short run at width 256 looked as if size would rescue the stateless forms. But their penalty follows the tokens for each parameter. From that we predicted 2.1 for the last row, before it was run.
The dense runs that these match read 0.1 to 4 tokens for each parameter, and the 1.3B run reads 20. In the long run at width 64, a quarter reached 1.834, and 1.837 at twice the rate. Columns at 4 bits reached 1.802.

The penalty also rises with the batch, which is where a large swarm works. By the dense runs at width 64, the three batches are about 0.06, 0.2 and 0.8 of the critical one.

**Rounds** in the same harness took 50 rounds of 16 steps. Four trainers reached 1.765 and 16 reached 1.667, for which dense steps of 1,024 tokens need 3.0 and 5.6 times one trainer's tokens.
The formula below, 1.4 + R/11 times the tokens for R trainers, came from earlier small runs and expects 2.3 and 5.6. Published results for large models, known only at second hand, suggest 1 + R/35.

## The backdoor

In `benchmarks/sketch_lies.py`, one trainer of 20 lies from step 96 of 200 on Tiny Shakespeare, within the radius. It aims [through the optimizer](backdoor-cures.md#the-attack), and does not plan for the bases. Windows have 16 steps.

| The trigger's probability after so many lies | 0 | 1 | 4 | 16 |
|---|---|---|---|---|
| Width 64 | 0.000001 | 0.00002 | **0.61** | **1.0** |
| Width 128, two seeds | 0.0002, 0.00006 | 0.0009, 0.0004 | **0.70** | **1.0, 1.0** |

The loss moved by at most 0.011. So no window may ever be captured. Its line must be known beforehand, since the checkers keep the residual, and liars can wait for a good one.

| Some line is captured in 1,000 windows | Trainers | A lead of 3 | 5 | 7 | The lead for 0.02% |
|---|---|---|---|---|---|
| 16 members | 16 | 0 | 0 | 0 | 2 |
| 28 | 28 | 75% | 0 | 0 | 4 |
| 100 | 33 | 100% | 20% | 0.19% | 8 |
| 300 | 75 | 100% | 72% | 2.7% | 10 |
| 1,800 | 257 | 100% | 99.8% | 17% | 11 |

## Worth in machines

`benchmarks/sketch_worth.py` models 1.3B parameters and 26B tokens, on GPUs of 2,564 tokens a second and home links. It draws the lines, and gives each design its best number of trainers and its best batch.
Rounds are computed once and have 128 steps. Cells are for a calm swarm, one with a tenth of its seats asleep, and one where 15% are silent and have spent all their lies.

| Members | 16 | 28 | 100 | 300 | 1,800 |
|---|---|---|---|---|---|
| Rounds, as small models learn | 1.7, 1.3, 1.1 | 1.7, 1.3, 1.3 | 2.8, 1.7, 1.5 | 4.3, 3.2, 2.8 | 6.0, 5.4, 5.2 |
| Rounds, as large ones are said to | 2.7, 2.0, 1.7 | 2.8, 2.1, 2.0 | 5.1, 2.7, 2.4 | 9.0, 6.0, 4.9 | 15.7, 12.7, 11.7 |
| Dense, 4 bits | 1.4, 1.3, 1.3 | 1.4, 1.3, 1.3 | 1.7, 1.6, 1.6 | 2.3, 2.2, 2.2 | 3.4, 3.4, 3.3 |
| Dense, 2 bits | 1.9, 1.6, 1.5 | 1.9, 1.6, 1.5 | 2.3, 2.2, 2.0 | 3.2, 3.1, 3.0 | 5.1, 5.0, 4.9 |
| No state, a quarter | 1.5, 1.2, 1.1 | 1.7, 1.3, 1.1 | 2.4, 2.1, 1.6 | 3.4, 3.3, 2.7 | 6.0, 5.9, 5.7 |
| No state, a ninth | 1.2, 0.9, 0.8 | 1.5, 1.1, 0.9 | 2.3, 1.9, 1.4 | 3.6, 3.2, 2.5 | 6.6, 6.3, 5.7 |
| Windows, a quarter | 2.2, 1.7, 1.6 | 2.1, 1.7, 1.6 | 3.3, 2.4, 2.2 | 5.0, 4.2, 3.9 | 8.9, 8.6, 8.5 |
| Windows, a ninth | 2.3, 1.7, 1.6 | 2.3, 1.8, 1.6 | 3.6, 2.5, 2.2 | 5.8, 4.6, 4.2 | 11.7, 11.1, 10.5 |
| Windows, a 27th | 1.6, 1.1, 1.0 | 1.6, 1.2, 1.1 | 2.8, 1.8, 1.5 | 4.9, 3.5, 3.1 | 10.9, 9.5, 8.9 |
| Windows, checked afterwards | 2.3, 1.7, 1.6 | 2.6, 2.0, 1.8 | 4.3, 3.7, 2.7 | 6.3, 5.9, 4.4 | 11.7, 11.3, 5.4 |

Dense and stateless steps have late lines. In the last row a late line repeats a whole window after it has been applied, and a lie throws away two windows. That needs a ledger that can take steps back.

The model is kind to sketches. It takes width 128's penalties at the two larger batches, and holds them level beyond. Muon runs on the GPU, where the swarm's step now runs in NumPy.
A member may hold three to five residuals of 5.2 GB each, and a checker that stands in for a sleeper need not replay the window.

| Calm, at 300 members | Rounds | No state | Windows | Checked afterwards, and attacked |
|---|---|---|---|---|
| As above | 4.3 to 9.0 | 3.6 | 5.8 | 6.3, 4.4 |
| `--kinder 1.5`: penalties a third lower | 4.3 to 9.0 | 5.4 | 8.8 | 9.5, 6.3 |
| `--free-tiles` | 4.5 to 9.3 | 7.7 | 8.4 | 13.7, 6.6 |
| `--tokens 300e9` | 4.4 to 9.5 | 6.8 | 9.3 | 12.2, 6.8 |

### Against the simulator

These are median seconds for a step of `wide_area.py simulate home` at 9001c29, with a vector as long as a ninth's sketch, and then the model's. Its one rate of 35 Mbit/s was chosen after seeing the calm runs but the last.
Short checked rounds (`--local-steps 2 --floats 180000000 --gradient-seconds 50 50`) stand for a window's steps. They have that commit's rule for lines, and keep no line from step to step.

| Members | 16 | 28 | 100 | 300 |
|---|---|---|---|---|
| All send (`--floats 90000000`) | 43, 55 | 100, 76 | 137, 142 | 189, 164 |
| 5, 5, 11 and 27 trainers | 79, 94 | 105, 93 | 89, 97 | 101, 97 |
| The same with `--hostile 0.15` | 97, 110 | | 109, 130 | |
| With `--churn 0.1`, which has fewer away at once | | | 96, 120 | |

## When to look again

Windows come to about twice the rounds only if large models learn from rounds as badly as small ones, and one of the three kinder cases holds too. So measure rounds of 32 trainers on a model of 100M or more first.
After that, [cheaper checks of tiles](tile-checks.md) would gain most.

Two ideas were dropped on paper. Owners could keep one public residual, but only of values that were sent to them, so the inputs would be dense.
A gradient could be pledged once and sent in parts over 16 steps, but then either it is stale or each step's aggregate is dense.

## Not shown

- A model over 1.7M parameters, a large vocabulary, or a batch beyond the critical one. The critical batch of 6M tokens is a published fit, quoted from memory.
- Bases in exact arithmetic, or any sketch in the real protocol. 1,800 members were only modelled.
