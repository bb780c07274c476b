# Should computing overlap the exchange?

**Changed in part.** A step still computes and then exchanges. Local steps are now part of the protocol, [a whole crew](ring-rules.md) computes each round, and `init` [chooses them](../docs/local-steps.md#what-init-chooses) for slow links.

A step computes and then exchanges, so either the processor or the link is idle. With 10M floats on home links
the exchange takes about 5 s. Two rivals were built on commit 36d7fb9, and judged by the time to a held-out loss.

**Stale gradients** (commit 0231fb2). A peer computes its gradient for step k+1 while step k is exchanged.
Auditors and jurors recompute at the same old parameters, and a drawn auditor gives up its next gradient. It runs
in the simulator and on real processes, where it banned two sign-flippers of 16 peers and nobody else. It was not
put through the fault tests, and its timeouts were not retuned.

**Local steps** (commit f51e5fd). A task's "gradient" is the distance covered by N steps of RMSprop, and the
swarm applies it with momentum SGD. The inner optimizer starts afresh each time, so an auditor can repeat it, and
the protocol does not change.

## Steps to a loss

`benchmarks/staleness.py` in 0231fb2: 8 peers in one process, the real codec at 3 bits, Tiny Shakespeare (public
domain, from karpathy/char-rnn), and `text` at width 64, 2 layers, batch 8. Each figure is a whole run with its
own schedule, and two figures are two seeds.

| Exchanges | 75 | 150 | 300 | 600 | 1,000 |
|---|---|---|---|---|---|
| fresh, default optimizer | | 1.964 | 1.792, 1.804 | 1.676 | 1.639 |
| fresh, momentum 0.7 | 2.026 | 1.856, 1.863 | **1.721, 1.725** | 1.664, 1.664 | 1.616 |
| stale, default optimizer | | | 2.062 | | |
| stale, half the rate, momentum 0.6 | | | 1.930 | | 1.670 |
| stale and extrapolated, momentum 0.8 | | 2.065 | 1.851, 1.856 | **1.720, 1.719** | 1.651 |
| fresh, 4 times the batch | 1.974 | 1.787 | | | |
| fresh, 16 times the batch | 1.944 | | | | |
| 4 local steps | 1.855, 1.837 | **1.720, 1.711** | | | |
| 16 local steps | 1.655 | | | | |

Plain staleness was far worse than expected: the best of six settings at 300 steps gave 1.916. Taking the gradient
at the old parameters plus their last update helps, and anyone can repeat it, so the prototype does that. It
still needs twice the steps, or about 1.45 times in the longest run. Much longer runs may pay less.

The first comparison flattered both rivals, because only they had been tuned. Momentum 0.7 helps fresh gradients
too, and that is the baseline below. The gain of local steps is not just that of more data, as the larger batches
show. Keeping each peer's Adam moments, which no auditor could repeat, gave 1.917 in its one untuned run of 75.

The default `text` model agrees, on one seed. Fresh gives 1.778 at 150 steps and 1.659 at 300 (1.714 with the
default momentum), stale 1.867 at 300, and 4 local steps 1.788 at 75.

## Time to a loss of 1.72

This table is a model: the small model's steps (300, 600 and 150), times the simulated mean step for 10M floats.
It has 32 peers on links of 20 to 100 Mbit/s, 3 seeds, from `benchmarks/trade_offs.py` in 0231fb2. A step with
local steps is timed as a fresh one with a gradient 4 times as long.

| Gradient, s | Step, s: fresh | stale | 4 local | Minutes: fresh | stale | 4 local |
|---|---|---|---|---|---|---|
| 0.2 | 5.4 | 4.9 | 6.5 | 27 | 49 | **16** |
| 1 | 7.0 | 5.2 | 11.6 | 35 | 52 | **29** |
| 3 | 10.4 | 5.7 | 23.0 | **52** | 57 | 58 |
| 6 | 14.6 | 7.2 | 40.0 | 73 | **72** | 100 |
| 15 | 28.1 | 20.2 | 89.9 | **141** | 202 | 225 |

The table favours stale gradients, since it ignores that they are used less: 0.69 of them against 0.84 at 6 s,
and 0.59 against 0.83 at 15 s. With 15% silent, at 6 s, a step takes 9.4 s against 15.8 s. At 30 MB/s the gain
peaks at 1.8 times, for gradients of 0.5 s.

## On real processes

One run each over emulated home links, on a busy machine.

| 8 peers, the small model | Steps | Seconds | Loss |
|---|---|---|---|
| fresh | 300 | 318 | 1.736 |
| stale | 300 | 312 | 1.854 |
| 4 local steps | 150 | **178** | 1.725 |

With 16 peers and 10M synthetic floats, the median step for gradients of 0.2, 4 and 10 s was 4.0, 7.6 and 13.6 s
fresh, and 4.5, 4.8 and 11.2 s stale. The last stale run lost two rounds, and its mean was 18 s. Old parameters
raised a peer's peak memory from about 300 MB to 600 MB.

## What local steps cost an audit

The relative distance between results with the default and the portable kernels, worst of 20
(`benchmarks/local_steps_gap.py` in f51e5fd):

| | 1 gradient | 4 local steps | 16 |
|---|---|---|---|
| GELU | 6e-7 | 2e-6 | 5e-6 |
| ReLU | 5e-7 | 3e-3 | 6e-2 |

With GELU, calibration raised the suspension gap from 5e-5 to 1.6e-4 unaided. In a real run a peer with a bias of
10% of the noise was suspended within 25 steps, and no honest one was. With ReLU the differences grow from step
to step, and 20 samples say little about their tail.

## Chosen

Compute, then exchange. Overlap can at best halve a step, and it doubled the steps, so it only ties where
gradient and exchange take equally long.

Local steps win where a gradient takes under about half of the exchange, and lose beyond that, since they need
twice the gradients. Their rates were tuned on one small model. So they became [a setting of the task](local-steps.md),
and not a part of the protocol or a default.
