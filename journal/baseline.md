# The baseline, and what made it faster

The baseline is commit **26b212b**: the whole protocol on real sockets, with NumPy arithmetic at 4/4/8 bits.
Medians of three runs of 6 steps x 10M floats, on a 32-core machine that ran nothing else:

| Peers | Gradients a second | Median step, s | CPU-s per peer and step | Memory between steps, MB | Upload, MB |
|---|---|---|---|---|---|
| 16 | 11.3 | 1.44 | 0.96 | 475 | 21.5 |
| 128 | 13.2 | 9.59 | 2.15 | 428 | 31.6 |

At 128 peers that is half the speed of btard's method (26.4 a second), which has no protection but clipping.

## At 128 peers x 10M floats

| Commit | Change | Gradients a second, each run | CPU-s |
|---|---|---|---|
| 26b212b | baseline | 13.6, 14.0, 13.3 | 2.02 |
| 36d7fb9 | native kernels, 3/3/3 bits | 90.6, 90.0, 87.4 | 0.245 |
| 85b025e | 3/3/4 bits, 12 steps | 73.9, 88.8, 91.7 | 0.243 |
| 398f496 | drop a pack's pages from the cache after its fsync | 87.2, 90.4, 94.8 | 0.243 |
| 26b212b | baseline again | 12.2, 13.4, 13.2 | 2.15 |
| 34ca600 | as 85b025e, 6 steps | 69.9, 80.3, 76.3 | 0.269 |

Each pair of rows was timed alternately in one launch of the machine. The last launch was slower for both rows.
We did not time 34ca600 against 85b025e, so a small regression between them is not ruled out.

`perf` put 17% of the time in clearing fresh pages, half of them for the page cache, so we expected 398f496 to
gain 8%. It gained 2%, inside the noise, and was taken out again.

What is left, by `perf` on a shared machine: the operating system 28%, our kernels 22%, the interpreter 14%,
BLAKE3 13%, the synthetic gradient 7%, BLS 5%, AES-GCM 4%. The goal of four times btard's goodput is missed, at
2.9 times (3.4 in the better launches). The grid is 18 x 7 there, so every peer receives and clips 2.6 vectors'
worth of tiles, and all 128 peers sync to one disk.

## At 1,000 peers on 51 machines

We tried to buy speed under attack by closing waits sooner: a fifth of the slack once 75% had arrived, in place
of half of it at 80%. Runs of 14 steps:

| | Calm: step, s | Gradients used | Unpunishable attack: step, s | Gradients used |
|---|---|---|---|---|
| as shipped (12 steps when calm) | 2.84 | 98% | 3.65 | 93% |
| closing sooner | 2.71 | 89% | 3.34 | 83% |

The time saved was paid for in gradients, so we kept the patient rule.

## From 85ecfec to 89c76ef

[Looking ahead](looking-ahead.md), the [data path](data-path.md), [striped checkpoints](checkpoints.md), [cheaper
trials](trial-cost.md) and the new [waits](waiting.md) came together. Goodput, with the two commits taking turns on a
quiet machine:

| Case | 85ecfec | 89c76ef |
|---|---|---|
| 128 x 10M | 77, 81, 91 | 101, 107, 104 |
| The same with `mixed:19` | 39, 45, 49 | 61, 68, 64 |
| 1,000 x 1M | 204, 244, 260 | 225, 271, 275 |

The last gain is within the scatter. Three things got worse. A thousand peers take 6 s to start in place of 2. The
liars of `mixed:19` are banned later, 4 or 5 by step 10 in place of 12 to 16, because fewer juries sit at once. And on
home links about 2 points fewer gradients are used, for 5% more goodput (ten runs each at 8 and 32 peers).

On separate machines, goodput under attack went from 216 on 204 cores to 287 on 244, so most of that is cores. A run
of 52 steps, shortly before the last changes, gave 221 on 172. What changed more is the p99 step, from 2.9 times the
calm median to 1.8.

## From 89c76ef to 73f9127

The reviews' fixes and the [shorter waits for silent peers](silent-peers.md) came between them. With 1,000 x 10M on 61 machines,
though not the same ones:

| Goodput, median and p99 step | 89c76ef | 73f9127 |
|---|---|---|
| calm | 437, 2.10, 3.9 | 476, 1.92, 3.7 |
| 150 who cannot be punished | 274, 2.81, 5.0 | 335, 2.27, 5.3 |
| 150 of every kind | 287, 2.67, 3.8 | 302, 2.31, 9.7 and 292, 2.45, 9.4 |

The calm gain may be the machines'. The last p99 got worse because of [vetoes](audit-policy.md#what-vetoes-cost-the-p99).

One launch gave 60 for `mixed:19` at 128 peers, where an earlier one had given 64, and we took that for a regression. In turns on one
machine, six runs each of a3318f2 and 9a36fdc both averaged 62, with ranges of 52 to 75 and 56 to 65.

The ratio to btard's method depends on the machine more than on our changes. It was 3.5 on one launch with AVX2 (at 2c94f49), 4.0 on two
others, and 6 to 8 with AVX-512, where our step costs 0.10 to 0.14 CPU-s in place of 0.22, and its own 0.74 to 1.44 in place of 1.09.

## The same code on other machines

The 1,000-peer run of 1826220 under `mixed:150` had a goodput of 226, where 73f9127 had had 302 and 292. Recovery, redraws and fetching had changed
in between, so we suspected them. But the synthetic task's own CPU had risen by the same 30% as the protocol's, and its code had not changed. So we ran
the code from before those changes on the same 61 machines:

| Commit | Launch | Calm: goodput, median step | `mixed:150`: median of steps 6 to 31 | Its steps 2 and 3 |
|---|---|---|---|---|
| 73f9127 | the earlier | 476, 1.92 s | 2.3 s | 20.5 and 9.6 s |
| e97a3c5 | the later | | 3.18 s | 26.6 and 13.8 s |
| 1826220 | the later | 346, 2.74 s | 3.23 s | 20.0 and 5.6 s |

The machines were slower, and the code was not. For the same reason the better p99, of 5.7 s against 9.7, is no gain: it is step 3, in one draw of the vetoes.

All but one of the later runs lost their ledgers. The three machines that held them had more output than could be copied at once, and we released them
before checking the copy. The other machines' logs gave the step times, and the calm goodput, in which every gradient is honest.

## The second release against the first and the baseline

128 peers x 10M floats, 20 steps, on 32 cores with AVX2. Each group of rows took turns on one idle machine. A machine's first run touches fresh memory, so it was declared
a warm-up beforehand, and is given in brackets. The second group's warm-ups had two steps.

| Code | Goodput, each run | Median step, s | p99, s | CPU-s | Honest work used | Peak memory, MB |
|---|---|---|---|---|---|---|
| a9ad0b6 | (86.9), 103.1, 103.6, 111.0 | 1.20, 1.23, 1.14 | 1.53, 1.53, 1.39 | 0.225, 0.222, 0.208 | 99.7 to 99.9% | 290 to 296 |
| aedc14b | (80.9), 87.9, 90.2, 90.6 | 1.42, 1.35, 1.37 | 1.98, 2.23, 2.06 | 0.302, 0.293, 0.290 | 97.6 to 97.8% | 438 to 446 |
| `all_reduce`, 3 steps | (144.1), 152.5, 149.2, 158.9 | 0.84, 0.85, 0.81 | 0.87, 0.88, 0.82 | 0.173, 0.181, 0.169 | | |
| 26b212b | (11.6), 14.5, 14.8, 15.2 | 8.80, 8.58, 8.34 | 10.6, 9.8, 9.0 | 1.95, 1.94, 1.90 | 99.9 to 100% | 441 to 452 |
| aedc14b | (73.7), 94.0, 98.9, 100.9 | 1.29, 1.28, 1.24 | 2.00, 1.74, 1.80 | 0.281, 0.269, 0.262 | 97.6 to 97.7% | 444 to 472 |

So where the processor alone sets the pace, the new code is 6.7 times the baseline, 13% slower than the first release, and 0.59 of `all_reduce`. It takes a third more CPU than
that release, and half as much memory again. Its own medians on the two machines differ by 10%, so only rows of one group can be compared.
