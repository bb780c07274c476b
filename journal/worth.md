# What a swarm is worth

Four real peers on home links took 379 s to a loss that one core reached in 25 s. `benchmarks/sooner.py` now measures that race, and [Results](results-of-format-6.md#sooner-than-one-core) has its figures.
Everything below is one seed. The machine was busy, so times are the processor's and good to about 20%. Losses are held out, on PyTorch's Python sources, and a batch has 1,024 tokens.

## The races with crews

This section is current, and those below it describe format 6. [Results](../docs/results.md#sooner-than-one-core) has the latest races, from dfd009a2 and at 8 bits. They ran on an otherwise idle AMD EPYC with 32 processors, which lacks VNNI and bfloat16.
`attacked` ran alone. `calm` ran beside a LoRA race of 120 steps, which was stopped unfinished at a time limit. The two seeds of `friends` and the two of `lora` all ran side by side. We wanted three seeds of each, and had time for these six runs.
The Llama ran 700 gradients in place of the benchmark's 1,000, as 25 steps of 28. LoRA ran 60 steps of four batches.

| Race and seed | Loss | Seconds: foretold, real | Worth: foretold, real | Error of the worth | A gradient alone, s | A peer's processor for each gradient, s |
|---|--:|---|---|--:|--:|--:|
| `calm` 0 | 2.871 | 463, 504 | 1.38, 1.49 | -7% | 0.47 | 0.58 |
| `attacked` 0 | 2.861 | 466, 621 | 1.37, 1.19 | +15% | 0.47 | 0.64 |
| `friends` 0 | 2.932 | 472, 506 | 1.17, 1.32 | -11% | 0.48 | 0.61 |
| `friends` 1 | 2.952 | 460, 512 | 1.17, 1.26 | -7% | 0.46 | 0.60 |
| `lora` 0 | 2.552 | 189, 333 | 0.98, 0.63 | **+56%** | 2.1 | 3.4 |
| `lora` 1 | 2.561 | 179, 332 | 0.99, 0.60 | **+65%** | 2.0 | 3.4 |

The forecast was fixed before these races. It is within 25% for the Llama, although it knows nothing of attackers, and its time for `attacked` is 25% short. **It still misses LoRA.** For LoRA it did say that one machine would be quicker.
In `attacked`, 28 members form only five crews, as 16 do, and 4.76 rounds counted in a step. So the attack and the busier machine cost a fifth against `calm`.

Two more runs took place on an overloaded EPYC with VNNI and bfloat16, so they are rough. `friends` with 1,000 gradients reached 1.28 for a foretold 1.51, and `lora` 0.88 for 1.18. We had expected VNNI to bring `calm` to about 2.5. But this processor's bfloat16 speeds the rival up as much, and `friends` gained nothing.

### Why LoRA loses

We first blamed the size of the step. Eight batches in each of 60 steps taught as much as 215 batches on one core, and four taught about 160. That is 1.8 and 2.7 batches for each that a crew computes. So `init` now gives an adapter on CPUs one batch for each crew.
**That gained nothing in the race,** which gave 0.60 before and 0.60 to 0.63 after. We had expected 0.9. The step fell only from 7.5 s to 5.6 s, and not to half. The rule stays, because it is no worse and uses less data for what it teaches.

The model of learning is not at fault, since it gives 244 and 142 for those two runs. The time is. A step took 5.6 s, where the rival takes 1.3 s for a batch.

- An exact gradient takes 2.0 s alone. Its 82M weights are frozen, but they are still multiplied exactly. Quick products saved only a tenth to a quarter on the processor with VNNI.
- Among 24 busy peers on one machine, a peer's processor took 3.4 s for each step. The forecast allows a factor of 1.2, which fits the Llama. We suspect that the larger model is bound by the shared memory. Volunteers on their own machines would not pay that.
- A step waits for its slowest crew. In the run with VNNI, the one peer that measures the held-out loss missed 16 steps for it. Seven members form only three crews, so one crew took two batches, and those steps took 2.3 s in place of 1.4 s. We did not keep the events of the races above, so we do not know how much of their 5.6 s this explains.

The forecast now counts the first held-out loss. We did not fit a larger slowdown for LoRA, since no race on separate machines could check it.

### The first races with crews

These came from a02ceaec, at 4 bits and with 1,000 gradients. They ran side by side on the same kind of processor, so up to 27 of its 32 were busy.

| Factor | `calm` | `friends` | `lora` | Format 6's calm race | Aim |
|---|---|---|---|---|---|
| One machine's batches for each of a crew's | 2.7 | 2.4 | 1.8 | 2.4 | 3 |
| Plain PyTorch's time for a batch, over a busy peer's | 0.62 | 0.66 | 0.41 | 0.66 | 1 |
| The share of a step that is computing | 0.88 | 0.83 | 0.80 | 0.88 | 0.92 |
| Times sooner | **1.48** | **1.30** | **0.60** | 1.34 | 2 to 2.5 |

- **The speed of a local step stands in the way.** Alone it took 0.47 s, and among busy peers about 0.6 s, against the rival's 0.39 s. The rival runs Muon once for four batches. On a busy Xeon with VNNI and without quick bfloat16 we timed 0.25 s against 0.30 s. At that ratio `calm` would reach about 2.5, but no race has run on such a processor.
- **LoRA loses twice.** Its eight batches are too large a step for so short a run, and its fine products take 1.9 s alone and 3 s among busy peers. With four batches in a step, an earlier race taught 3.0 batches for each of a crew's. Quick products then reached 2.549 in a replay, against that race's 2.546. Quick products were tried on this one model only, so they are not the default.
- The held-out text has changed since format 6, so the rival ran its best recipe again at three lengths. Its wider search was not repeated.

| Change to `init` | What it gains by itself |
|---|---|
| [Tuned rounds](better-rounds.md), at 4 bits | 1.6 times fewer tokens on the stand-in, unrounded and in rounds half as long. 1.1 times on `text` |
| A round for every crew, and not only for those that the honest could form | five in place of four among 16 members, which was 1.12 times on the stand-in. Attackers then leave steps short, which was not measured |
| No cap of 32 rounds | 72 among 1,800 members at 1.3B. This is only modelled |

**The forecast.** R tuned rounds need 1 + (R - 1)/14 times the tokens, and plain ones 1 + (R - 1)/5. The stand-in gave 12 with five crews and 9 with 16, and an earlier study about 30 with 32. One machine now pays for its own fewest steps too. A busy processor counts as 1.2 times slower in the step's time, and not only in the worth. A gradient is timed on one thread, since the clock counted those that spin.
All of that was fixed before the races. It foretold the two Llamas' times 2% too short and their worth 7 and 9% too high. **It missed LoRA,** by 26% in time and 87% in worth. Besides the slowdown there, we suspect that it overrates large batches in short runs.

Simulated single steps, on which the constants were partly fitted, now take 1.4 s for a forecast of 1.75 among 4 members, and 4.9 s for 6.4 among 100. Where bytes dominate and uplinks differ fivefold, they take 17.2 s for 12.9.

**A flaw remains in the choice.** It compares rounds and single steps on the file's number of steps, and so at different losses. For 1,800 members on 100 Mbit/s it takes single steps, although `projection.py` has rounds reach a given loss sooner.

## The bound

Five of 16 members train, since each round needs two checkers. The gain over one core is the product of three factors, here for the default `text` model:

| Factor | The calm race | `init` expected | At most |
|---|---|---|---|
| What five trainers teach, in one machine's batches for each local step | 2.2 | 2.8 | 5 |
| A local step's speed over plain PyTorch's: about 95 ms against 46 | 0.48 | 0.75 | |
| Share of a step that is computing | 0.88 | 0.9 | 1 |
| Their product | **0.92** | about 1.9 | |

That processor lacked VNNI. On one with it, a local step took about 42 ms and plain bfloat16 27 to 34 for a batch, from which we estimate 1.1 to 1.4. Even at equal speeds 16 members would only just reach 2, so the lines and the rounds' extra tokens are the bound, and the exchange is not.
Two attackers left four rounds in most steps, and doubled five of 35.

**So the worth that `init` prints was twice too high there,** although its time was only 21 to 25% too low. It took plain PyTorch's speed as a fixed share of the exact one's. Its model of rounds was also fitted on runs a third as long.

## Three more races

We expected that timing plain PyTorch would remove most of that error. It removed an eighth of the figure, and the rest of what we had blamed on it is the difference between a gradient alone and one among busy peers.

| 16 calm peers | `text` | Llama of 4M |
|---|---|---|
| The worth with a fixed share of 0.75 | 1.86 | 1.77 |
| With the timed share, 0.67 and 0.65 | 1.65 | 1.52 |
| And with a knee of 8 in place of 11 | 1.48 | 1.37 |
| **The race** | **0.96** | **1.34** |
| Plain PyTorch for a batch, ms: timed by `init`; in the rival's loop | 49; 48 | 376; 410 |
| A local step, ms: timed by `init`; in the swarm | 73; 94 | 582; 622 |
| One machine's batches for each local step, measured | 2.25 | 2.4 |

We moved the knee because 11 was too hopeful for both races and for all three runs of 100 rounds below. The price is that it is now about a tenth too gloomy for the short runs. **No run checks the new fit.** The sections below keep the figures of the old knee.

With 28 peers and four that shirk, `text` was only 0.60 times as soon. Four rounds counted in a step, no more than among 16, since lines are longer from 20 members on. A round also took 12.9 s of the processor in place of 9.4, with nearly all cores busy.
The same race of the Llama was stopped unfinished after 880 s.

## `init` had the wrong question

It took rounds only if sending took two seconds. But five round trips take 0.75 s, and the gradient 0.04. It now compares the ways by their *worth* (`node/setup/choice`), which has two parts.

**What a run teaches** (`node/setup/learning`). Some steps are needed however large the batch: 100, and more by a published power of the tokens, taken from memory. Rounds need (1 + R/11)(1 + 7/N) times the tokens, for R trainers and N rounds.
A cell is how many batches one tuned machine needs for each local step.

| Run | Trainers | Rounds x steps | Measured | Model | Fitted to it |
|---|---|---|---|---|---|
| `text` | 5 | 10 x 128, 20 x 64, 80 x 16 | 1.8, 2.3, 2.8 | 1.8, 2.3, 2.8 | yes |
| Llama of 1.4M | 5 | 20 x 32 | 2.0, by extrapolation | 2.1 | no |
| An earlier transformer of 160,000 parameters, with two settings that enclose today's | 8, 32, 128 | 100 x 40 | 3.4 to 3.7, 5.1 to 7.3, 4.8 to 9.5 | 4.2, 7.4, 9.1 | no, but the form is from it |

So it is a little hopeful for many trainers. Nothing checks it on a large model, a fine-tune or a script. AdamW needed 1.55 times Muon's tokens on `text`, and far more on the Llama, at one rate each.

**What a step takes** (`node/setup/forecast`). `init` now times a gradient, since one rate of operations was up to three times off. The choice of rounds still uses a formula, so that it does not vary from one founding to the next.
Our first version was 1.4 to 3.6 times too gloomy. We had told it the slowest uplink, and it counted four vectors where few trainers need two. After the fit, these ran on other links:

| Real peers, 20 to 100 Mbit/s | Foretold step, s | Mean step, s |
|---|---|---|
| `text`, single steps, 10 peers | 0.91 | 1.03 |
| `text` of 1.2M, single steps of Muon, 7 peers | 1.17 | 1.11 |
| A ported script of 1.2M, 5 peers | 1.40 | 1.71 |
| DistilGPT2's top two blocks, 3 peers | 6.61 | 5.64 |

## The speed of a local step

A Llama of 1.4M needs 17 billion int8 operations for a gradient and Muon's step, or 19 ms at two VNNI instructions a cycle. It took 128 ms, and plain bfloat16 with AdamW 53.
The multiplying was near its roofline, but only a fifth of the time. Rounding its operands took a seventh, and Python and torch's elementwise operators over half.

| Change | Gain by itself | Bits |
|---|---|---|
| One kernel each for layer norms, an embedding's gradient and Muon's iterations | a local step of `text` from 65 to about 47 ms | the same |
| *Quick products:* one int8 product in place of three forward and two backward | a gradient 1.3 times as fast at width 96, 1.5 at 512 and 1.7 at 1,024, where it then takes 0.57 of bfloat16's time | new runs from scratch only |
| One native call to round an operand of Muon in single steps | that step 2.2 times as fast at width 128, and 1.2 at 1,024, where float32 products are the rest | the same |
| A checker evaluates after its check, and not at the start of the step | not measured alone | |

Quick products ended 20 rounds of `text` at 1.230, and fine ones at 1.236. On pretrained SmolLM2 their gradient is 6.0% from float32's, against 1.5% for fine ones and 2.2% for bfloat16. So fine-tunes and scripts keep the fine ones. No long or large run has tried them.

We did not build a replay of recorded operators, which would remove most of Python's half. A missed branch would convict an honest peer.
Muon's single step of 1.4 s did not recur: three peers on loopback took 0.56 s before the native call, and 0.34 s with AdamW. The forecast had left Muon out.

## The defaults

Five trainers, in one process (`benchmarks/local_rounds.py`). On `text`, 0.065 in loss is twice the tokens.

| `text`, 20 rounds of 64 | Loss |
|---|---|
| **The defaults** | **1.230** |
| Twice the rate; also with an outer momentum of 0.4 | 1.235; 1.239 |
| Twice the rate and twice the batch, in half the steps | 1.267 |
| Inner momentum 0.6; 0.9 with an outer one of 0.55 | 1.257; 1.236 |
| A longer outer step and shorter inner ones; the reverse | 1.279; 1.250 |
| Three times the rate for all that Muon does not move | 1.245 |
| 4 bits in place of 2 | 1.232 |

Nothing beat them. But `hf` from scratch had AdamW's rate, and its embeddings begin small. At width 128 a rate of 0.008 with a straight fall reached 3.118, and the default 3.218. At width 256, after 16 rounds of 24:

| Rate of the embeddings, and of Muon | 0.004, 0.004 | 0.008, 0.008 | 0.008, 0.0026 | **0.012, 0.004** | 0.024, 0.004 | 0.04, 0.004 |
|---|---|---|---|---|---|---|
| Loss | 3.301 | 3.311 | 3.287 | **3.248** | 3.270 | 3.372 |

The bold pair is now the default, as 3 and 1 over the width. No wider model was tried. The rival got the same freedom, and [one-core.jsonl](one-core.jsonl) has all of its runs.

## 1,800 members at 1.3B

The same model, for 32,768 tokens in a gradient on the guessed gaming GPU. A cell is the worth with rounds of 128, and with single steps.

| One machine's tokens | 20 Mbit/s | 100 | 1,000 |
|---|---|---|---|
| 26B | **3.5**, 1.1 | 4.3, 3.5 | 4.6, 12 |
| 300B | 3.6, 2.6 | 4.5, 8.2 | 4.8, 29 |

**The target of 25 is missed.** Rounds are held back by the knee of 11, which published results put near 35 for large models. Single steps need about 5,000 exchanges, and each takes 24 minutes at 20 Mbit/s.
We also let the model choose the batch of single steps. With 16 to 1,800 members on 20 Mbit/s that never beat rounds, so `init` leaves it alone.

## What went wrong

The first race ran on a processor where PyTorch's bfloat16 was some fifty times slower, and gave no figure. PyTorch's Muon always iterates in bfloat16. The rival now tests for that, and has a Muon in float32.
The second race had time only for the two runs of `text`.

## `join` no longer states the time of a gradient

`join` told a volunteer how long a gradient would take by the formula that `init` had already given up. On pretrained models the formula was far too hopeful. On one busy machine it gave 0.24 s for an adapter on Pythia-14M where `init` timed 0.76 s, and 0.11 s for all of that model where `init` timed 0.49 s. Another trial gave 1.2 s against 12.7 s.

The run file could carry the founder's timing, but release 0.4.0 refuses a run file with an unknown field, so its peers could join no new run. Another factor for fine products would not fit errors of three to ten times.
So `join` shows only the run's duration, which rests on the founder's timing. It still uses the formula to warn a volunteer whose device is too slow for the planned steps. A later run format should record the timing.
