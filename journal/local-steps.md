# Local steps as a setting of the task

[A prototype](overlap.md) (commit f51e5fd) reached a loss 1.8 times sooner on home links, in one run. Its rate
and its epsilon were numbers for one model, and with ReLU two honest machines ended up 6% apart. Shipping it
took an answer to both, and more than one seed.

## One rate, and no epsilon

An epsilon of 1e-4 means nothing for a model whose gradients are a hundred times smaller. So each divisor gets a
floor that is a share of the typical divisor. The table has 4 local steps for 150 exchanges: 8 peers in one
process, the real codec, and `text` at width 64, 2 layers and batch 8 on Tiny Shakespeare (public domain, from
karpathy/char-rnn). Two figures are two seeds.

| Floor, as a share of the typical divisor | 0.03 | 0.1 | 0.1 | 0.3 | 0.3 | 0.3 | 1 |
|---|---|---|---|---|---|---|---|
| Rate, as a share of the task's AdamW rate | 0.4 | 0.4 | 0.8 | 0.4 | 0.8 | 1.2 | 1.2 |
| Held-out loss | 1.706 | 1.723 | 1.714, 1.724 | 1.729 | 1.702, 1.717 | 1.720 | 1.700 |

The guess was that a high floor, which makes the step more like plain SGD, would cost loss. It cost none, and it
magnifies rounding errors least. So both shares are 1, which leaves no constant to explain. The swarm's gain of 2
does matter: twice the rate and a gain of 1 gave 1.743 against 1.723.

The prototype sent the distance travelled, and paired it with an outer rate of 2. An organizer who added
`local_steps` to a run file with `learning_rate = 5e-3` would then have learnt 400 times too slowly, without a
word. Now the sum is sent without its rate, and the run's one `learning_rate` serves both optimizers.

| As shipped, in one process | Exchanges | Gradients for each peer | Loss |
|---|---|---|---|
| AdamW, default momentum | 300 | 300 | 1.791 |
| AdamW, momentum 0.7 | 300 | 300 | 1.734, 1.732, 1.745 |
| | 400 | 400 | 1.690 |
| 2 local steps | 200 | 400 | 1.752 |
| 4 local steps | 120 | 480 | 1.741 |
| | 150 | 600 | **1.698, 1.693, 1.716** |
| 8 local steps | 75 | 600 | 1.755 |
| The default model, on which nothing was tuned: AdamW, momentum 0.7 | 200 | 200 | 1.715 |
| The same with 4 local steps | 100 | 400 | 1.721 |

Four steps save half of the exchanges or a little more, for up to twice the gradients. If the saving is half,
they pay while a gradient takes less than half as long as the exchange, which is a third of the step. Two steps
gain little.

Real swarms of eight then trained that model over emulated links of 20 to 100 Mbit/s, with round trips of 100 to
200 ms (`benchmarks/learning.py race TEXT --peers 8 --local-steps 4`). A gradient took about 1% of a step, on a busy
machine with 32 AMD EPYC cores. Local steps were 2.6, 2.4 and 2.5 times sooner:

| Three seeds | Schedule | Seconds to a held-out loss of 1.75 | Last loss |
|---|---|---|---|
| One gradient a step, AdamW with momentum 0.7 | 320 steps | 312, 306, 340 | 1.733, 1.726, 1.750 |
| 4 local steps | 160 steps | 121, 126, 137 | 1.688, 1.691, 1.702 |

## What audits see

`local_steps_gap.py` repeats each of 300 contributions of a run with an old processor's kernels. The figure is
the largest relative distance in any of 16 slices.

| Local steps | 1 | 4 | 8 | Suspension at |
|---|---|---|---|---|
| GELU | 8e-7 | 2.8e-6 | 3.9e-6 | 5e-5 |
| ReLU | 3.7e-3 | 5.0e-2 | 0.13 | 0.2 |

The script's update does not suit single gradients, so the first column's runs only got to a loss of 2.8.

With GELU the calibrated thresholds did not move. Six real peers with different kernels and thread counts ran
1,000 steps without one suspicion (`benchmarks/learning.py machines --local-steps 4`). A sign-flipper among
8 real peers was banned in block 3, and `verify` recomputed its four steps.

With ReLU the median is 1e-6 and the tail is everything: one tipped activation changes the point, which tips
more. 300 samples came within a factor of 1.5 of the threshold, and a real run has millions. Wider thresholds
would leave no room under a sign flip's gap, so founding refuses such a model. Running statistics are refused
because they bypass the optimizer, and would share a clipping radius with floats a hundred times their size.
