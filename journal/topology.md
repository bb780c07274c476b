# A grid, or a flat butterfly with three replicas?

**Reversed.** Format 7 has no grid and no tiles. [Crews on a ring](ring-rules.md) compute each step, and [offers](offers.md) carry its bytes.

The grid moves 4 to 7 times a gradient's bytes for each peer and step. A model on paper had a flat butterfly up to
25% faster. Commit 44b52e1 builds it on commit 36d7fb9, in two forms. Both give each slice three members, link every
pair of peers, and need two of the three to sign the slice.

- **All:** each member takes inputs from everybody. Members vouch for their own tiles, which flatters it: the
  check between replicas is assumed to be free, and is not built.
- **Thirds:** each member takes inputs from a third of the swarm, with the usual tile audit.

## Speed

Simulated with `benchmarks/trade_offs.py` in 44b52e1: 10M floats at 3 bits, gradients of 0.2 s, links of 20 to
100 Mbit/s. Means over 3 seeds of 24 steps at 32 peers, 2 of 12 at 100, and 1 of 6 or 8 at 300. The simulator
charges nothing for control messages, signatures or downloads, which also flatters the butterfly.

| Peers | Shape | Step, s | Gradients used | Upload, MB | Messages | Links | 15% silent: step, s | used |
|---|---|---|---|---|---|---|---|---|
| 32 | grid, 8x4 | 5.4 | 0.90 | 16.9 | 36 | 31 | 6.0 | 0.84 |
| | all | 5.7 | 0.88 | 16.1 | 61 | 31 | 7.2 | 0.86 |
| | thirds | 5.1 | 0.84 | 11.8 | 43 | 31 | 5.3 | 0.79 |
| 100 | grid, 20x5 | 8.2 | 0.85 | 25.2 | 64 | 99 | 9.9 | 0.88 |
| | all | 7.2 | 0.86 | 16.1 | 176 | 99 | 10.1, no longer flat | 0.83 |
| | thirds | 5.7 | 0.89 | 11.8 | 112 | 99 | 37.5, and one seed stalled | 0.84 |
| 300 | grid, 25x12 | 7.6 | 0.90 | 19.1 | 109 | 58 | 7.9 | 0.85 |
| | all | 6.5 | 0.88 | 16.3 | 511 | 299 | stalled | |
| | thirds | 6.3 | 0.90 | 11.8 | 313 | 299 | not run | |

Upload and messages are for one peer and step. Stalled means that the second step had not come within a minute
for each step of the run. At 30 MB/s and 32 peers, the grid takes 1.15 s, all 1.02 s and thirds 0.86 s. With 15%
silent they take 1.57, 1.03 and 0.92 s.

On 32 real processes over the same kind of links (one run of 14 steps, on a busy machine), the grid took 6.7 s
with 0.90 used and 16.8 MB, and all took 7.4 s with 0.96 and 16.2 MB. So the simulator has the bytes right, and
is about 20% short on time.

## Capture

Exact, from `grid.capture_odds`, with 15% hostile.

| Peers | Grid: share of slices with a hostile majority | Flat | Flat: such slices in a layout |
|---|---|---|---|
| 32 | 0 | 2.8% | 0.3 |
| 100 | 1e-6 | 5.7% | 1.9 |
| 300 | 5e-6 | 6.0% | 6 |
| 1,000 | 9e-7 | 6.0% | 20 |

We had thought of this as a matter of safety alone. It also stops the swarm: two silent members of three cannot
sign their slice, and at 300 peers almost every layout has such a slice. At 100 peers the runs went on only after
redraws had made the columns 6 or 12 tall, which is a grid again. Accepting one signature of three would keep
it going, and would let any one member decide a slice.

## Chosen

The grid. When all is calm it is 7 to 44% slower than the better butterfly, and that is the price of a slice that
15% of the swarm can neither forge nor block.

The price is highest near 100 peers, not at the largest size. Safety there allows only 5 columns, and each member
sends its tile to 19 others, which is 14 of its 25 MB. That swap is the place to look for speed.
