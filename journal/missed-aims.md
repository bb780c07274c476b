# Missed aims

**Status: current.** Format 7 misses most of its aims for speed. This entry says what sets the pace in each case, what was tried, and what stands in the way.

## 400 peers on one machine

This is `collective --peers 400 --floats 1000000 --day-seconds 0 --steps 8` on an idle EPYC of 32 cores, with 8 bits. The two commits took turns. The aim was 50 batches a second, with a p99 of 15 s.

| | Batches a second | Batches in a step | Median step, s | p99, s | A peer's processor time for a step, s |
|---|---|---|---|---|---|
| ed2a91c3 | 25.2, 25.0, 24.8 | 383 to 400 | 13.6, 14.6, 14.5 | 25.4, 22.0, 22.7 | 0.86, 0.86, 0.83 |
| 8c65cc67 | 10.0, 10.9, 14.1 | 279 to 337 | 37.6, 28.7, 19.7 | 53.5, 46.1, 38.6 | 1.38, 1.37, 1.12 |

**The shared processors set the pace.** At 0.85 s each, 400 peers need 10.6 s of all 32 cores for a step, which would allow 38 batches a second. Uplinks are 3% busy. The slowest step of each run was the first under attack.
[An earlier run](quick-blocks.md#400-peers-on-one-machine) made 31 to 32 at 6 bits, but it had 14 steps, so its slow first steps weighed less. The two therefore do not show what 8 bits cost.

Fifty would need about half of today's processor time. [Quicker blocks](quick-blocks.md) and [fewer and larger crews](seeds-and-crew-sizes.md#fewer-and-larger-crews) brought it to where it is. We did not profile a peer at this size. Among 128 to 260 peers, the time goes to pairings and to many small messages in Python, and no other function stands out.

## 128 calm peers

This is `processor.py --peers 128 --floats 10000000 --steps 8`, in the same turns. The aim was 70 batches a second.

| | Batches a second | A peer's step, ms | Its update | Protocol | Links | Applying the step |
|---|---|---|---|---|---|---|
| ed2a91c3 | 32.4, 29.1, 33.0 | 856, 827, 849 | 409 to 436 | 157 to 168 | 119 to 146 | 75 to 78 |
| [The roofline](arithmetic-of-a-step.md) | 58 | 555 | 435 | 45 | 20 | 40 |
| 8c65cc67 | 23.3, 21.2, 26.6 | 1,208, 1,125, 1,034 | | 201 to 230 | 256 to 311 | |

**The processors and their memory set the pace.** Each member computes about nine synthetic gradients and their mean, which takes half of its time and is at its roofline. So the aim lies above the roofline. The rest of the gap is the interpreter's time for about 420 events in each step. [A peer's processor time](arithmetic-of-a-step.md) lists what each change gained.
