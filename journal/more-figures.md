# More figures of format 7

[The manual's results](../docs/results.md) keep one figure for each claim. This page has the fuller tables, and the runs from before the defaults were settled. [Where the time goes](where-the-time-goes.md) and [Missed aims](missed-aims.md) have the rest on speed.

## Speed at 6 bits

For a while the default was 6 bits for each value. It is now 8.

| Run | Cores | Batches a second | Median step, s | Longest, s |
|---|--:|--:|--:|--:|
| `collective`, with turnover, a power cut on an eighth of the machines and then a fifth cut off, 19 steps | 640 | 83 | 18.1 | 31 |
| `collective --day-seconds 600`, while a fifth come or go each minute, 12 steps | 640 | 21 | 36 | 47 |
| `far-attacked --steps 16`, steps 2 to 11 | 256 | 14.3 | 59 | 108 |
| `collective --peers 400 --floats 1000000 --day-seconds 0 --steps 14`, three runs | 32 | 31 to 32 | 12 | 19 |
| `processor.py --peers 128 --floats 10000000 --steps 8`, three runs | 32 | 26.9, 30.1, 30.5 | | |

## Under attack

Each built-in attack ran for 16 steps on 8 real peers, and 20 of them also on 20. No run forked, convicted an honest peer or counted a lie, and every liar was convicted.

These are the rates of 20 peers on loopback, of whom three attack from step 2. A batch takes 0.05 s, so each wait for an attacker weighs far more than on real links.
Each is one run on a machine that was busy with other work, so the figures are rough.

| | calm | `sign-flip` | `cry-wolf` | `silent` | `last-moment` | `shirk` | `flood` | `selective` | `mixed` | `lurk` |
|---|---|---|---|---|---|---|---|---|---|---|
| Goodput | 37 | 32 | 28 | 20 | 18 | 15 | 13 | 11 | 10 | 10 |
| Longest step, s | 0.6 | 1.0 | 1.4 | 2.7 | 2.4 | 2.5 | 3.5 | 3.9 | 3.7 | 6.1 |

```sh
python benchmarks/attacks.py --peers 8 20 --steps 16
```

### Backdoors

Three of 20 simulated peers want a model to follow a trigger of three bytes with a byte of their choice. Tiny Shakespeare never holds that trigger. They attack from step 30 of 100, and sit out their suspensions.
Each figure is one seeded run with a model of width 32. Without attackers, the chosen byte's probability ends at 0.000008 under AdamW.

| Attackers | Optimizer | False results | Those that counted | Probability at the end |
|---|---|---|---|---|
| lie at every chance | AdamW, Muon | 4, 4 | 0, 0 | 0.000007, 0.00002 |
| forge slices | AdamW | 8 | 0 | 0.000008 |
| never lie, but veto the updates that harm the trigger | AdamW, Muon | | | 0.000007, 0.00002 |
| lie at every chance, if each member is a crew by itself | AdamW, Muon | 213, 213 | all | 1.0, 1.0 |

```sh
python benchmarks/planting.py TEXT peers=20,steps=100,width=32,at=30,optimizer=adamw/muon,checked=true/false
```

### Steering

Three of 20 simulated peers [block the updates that they dislike](../docs/threat-model.md#steering-by-choice), and never lie. They compute every plan that they could bring about, and pick the best.
The *shift* is how far they move each step in a direction of their choice, in standard deviations of one batch's gradient. For an optimizer it is the steady bias that would move the model as far. Each row is one seed, with 8 bits.

| They choose | The bench | Vetoes | Shift of the sum | Under AdamW | Under Muon |
|---|---|---|---|---|---|
| among true gradients | on | 18 | 0.0002 ± 0.0001 | 0.0004 ± 0.0002 | 0.0000 ± 0.0002 |
| | off | 879 | 0.0005 ± 0.0007 | -0.0006 ± 0.0003 | 0.0008 ± 0.0007 |
| among rounding errors | on | 14 | 0.0001 ± 0.0002 | -0.0005 ± 0.0003 | -0.0001 ± 0.0002 |
| | off | 611 | **0.0042** ± 0.0007 | **0.0011** ± 0.0004 | **0.0025** ± 0.0004 |

With 6 bits, the last two rows shift the sum by about 0.001 and by 0.016. With 4 bits, one attacker among eight shifted it by 0.07 without the bench. That is 0.12 for each veto, or about 0.001 a step at the rate that the bench allows.
These gradients are noise that does not depend on the parameters, so the figures leave out that a delayed batch meets later parameters.

```sh
python benchmarks/steering.py --peers 20 --steps 640
```

## Local rounds

One process stood for the swarm here, with the real rounds, codec, clipping and optimizers in exact arithmetic. The baseline is AdamW with one
exchange for each gradient. Each figure is one seed, with at most 1.5 times the baseline's tokens unless noted. Fine-tunes have the default rate.

| Model | Baseline: exchanges, held-out loss | Rounds | Held-out loss |
|---|---|---|---|
| Llama, 10.6M parameters | 600, 3.548 | 20 of 36 steps, by the 10 trainers of 16 peers | **3.546** |
| The same, on another draw of the text | 600, 3.534 | 20 of 45 steps, by 8 trainers | 3.444 |
| The same, on a third draw | 600, 3.490 | 20 of 36 steps by 10 trainers, and of 45 by 5 | 3.514 and 3.537 |
| Llama, 0.4M, 8 peers | 400, 3.964 | 15 of 40 steps, and 5 of 120 | 3.858 and 3.940 |
| Fine-tuning Pythia-14M on C headers, against the best of four rates | 240, 2.827 | 20 of 12 steps by 3 trainers, and of 16 with twice the tokens | 2.845 and 2.802 |
| Fine-tuning DistilGPT2 and SmolLM2-135M, against untuned baselines | 120: 2.415, 3.917 | 6 of 20 steps, by 3 trainers | 2.399, 3.713 |

The tuned fine-tune needs about 1.7 times the tokens where the aim is 1.5. No GPU has run a round. The journal has [the commands](local-steps.md) and [the fine-tunes that failed](fine-tuning.md).

## Larger swarms and models

**This table is modelled. Nobody has trained 1.3B parameters with swarmgrad, or run it on a GPU.** It uses [the model](worth.md) behind `init`'s forecast, with rounds of 128 steps on 32,768 tokens each.
Each member has a gaming GPU with a guessed 20 trillion operations a second. Nobody attacks or sleeps, and all can link to each other.

| Machines | Rounds in a step | Tokens a second | Days to one machine's loss at 26B tokens | Times sooner | With single steps |
|---|---|---|---|---|---|
| One GPU, in plain PyTorch | | 3,400 | 88 | 1 | 1 |
| 7 members on 20 Mbit/s | 3 | 4,200 | 77 to 83 | 1.1 | 0.4 |
| 16 members on 20 Mbit/s | 5 | 6,600 | 52 to 60 | 1.5 to 1.7 | 0.5 |
| 100 members on 20 Mbit/s | 12 | 15,000 | 28 to 37 | 2.4 to 3.2 | 0.6 |
| 1,800 members on 20 Mbit/s | 128 | 164,400 | 10 to 20 | 4.4 to 8.8 | 1.0 |
| 1,800 members on 100 Mbit/s | 128 | 234,000 | 7 to 14 | 6.3 to 12.6 | 3.7 |

Many crews learn less from each token than one machine does. Each range runs between the penalty that our small models show and the one published for large models. **1,800 members are worth 4 to 13 machines, where the aim is 25.** These figures are for 8 bits. At 4 bits, 16 members were worth 1.8 to 2.0, and 1,800 on 20 Mbit/s were worth 5.3 to 9.9.

```sh
python journal/projection.py
```

What was measured is far smaller. The extra tokens that rounds need were fitted on up to 32 crews and checked on a model of 4M parameters. The journal projects [memory and disk](memory.md) at this size.

## Exact gradients

`benchmarks/exact.py` makes these figures. The hashes and losses predate 6893927, which centres attention's keys.

**Hashes** (`hashes`). Eight small models, of the families `text`, GPT-2, Llama, Qwen and the image example, gave the same gradients
throughout 200 steps with the portable, AVX2 and AVX-512 kernels, with one thread and three, and with PyTorch 2.6.0, 2.13.0 and 2.14.1.

**Distance from the float32 gradient** (`accuracy`), over three batches of 4 x 256 tokens of Shakespeare:

| Pretrained model | Exact | bfloat16 autocast |
|---|---|---|
| GPT-2 | 0.8 to 0.9% | 6.8 to 9.2% |
| SmolLM2-135M-Instruct | 1.4 to 1.6% | 1.7 to 2.2% |
| Pythia-70M | 4.4 to 8.2% | over 3,000% |

**Held-out loss** (`learning`) after 2,000 steps from scratch on Shakespeare, as the mean of three seeds:

| Model | Exact | float32 | Difference |
|---|---|---|---|
| default `text` | 1.6478 | 1.6460 | +0.11% |
| Llama of width 128 | 1.7229 | 1.7261 | -0.19% |

**Speed of a local step** (`benchmarks/local_step.py`), as a multiple of plain PyTorch's on one thread. Both take one batch of 1,024 tokens and a step of Muon.
LoRA has 512 tokens, and its plain step uses AdamW. The ranges are of up to three noisy runs. Neither processor has quick bfloat16, with which the plain step would gain.

| Model | AMD EPYC, AVX2 | Busy Intel Xeon, AVX-512 and VNNI |
|---|---|---|
| default `text` | 0.66 to 0.84 | 0.88 to 0.93 |
| Llama, width 128 | 0.67 to 0.97 | 1.16 to 1.18 |
| Llama of 4M, width 256 | 1.21 to 1.35 | 1.63 to 1.94 |
| Llama, width 1,024 | 1.33 to 1.76 | |
| LoRA on SmolLM2-135M | | 0.78 |

The portable build, for x86 without AVX2 and for ARM, takes two to four times float32's time. With VNNI, convolutions are
still slower than float32's: the image example takes 2.1 times as long, and a ResNet-18 1.5 times.

## Streaming data

`python benchmarks/streaming.py prepare` times `init` on compressed JSON Lines. For `text` it reads 35 MB/s on one core. On 16 idle cores, with GPT-2's tokenizer and
[Python source](tasks.md#tokenizing-on-all-processors), it read 31 MB/s for batches of 8,192 tokens, and 18 to 23 for batches of 512. The first release read 6.5.
The journal has rough times for [whole small runs, from `init` to `export`](a-newcomers-hour.md).
