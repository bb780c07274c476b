# Tile duty: by the draw, or by the record?

**Reversed.** Format 7 has no grid and no tiles. [Crews on a ring](ring-rules.md) compute each step, and [offers](offers.md) carry its bytes.

When an owner is silent or slow, its row's inputs to that slice are lost at every step until the next layout. So
an owner that misses two steps rests for 24 blocks, and another member of its column stands in. The rival, commit
db484d1, is commit 36d7fb9 with no resting.

## First measurements

Simulated on earlier code, at 4, 4 and 8 bits. Each cell has the step time and the share of gradients used.

| Swarm | By the draw | By the record |
|---|---|---|
| 200 peers, 15% frozen, 10% ten times slower | 3.5 s, 0.72 | 2.4 s, 0.86 |
| 32 on home links | 6.4 s, 0.72 | 6.7 s, 0.89 |
| 8 on home links | 4.6 s, 0.53 | 7.0 s, 0.55 |

At 8 peers a stand-in's double upload made it late in turn. That is why a column of 4 now rests nobody.

## Again, at 3 bits

`benchmarks/trade_offs.py` in db484d1: 10M floats, gradients of 0.2 s, 24 steps (12 or 14 from 100 peers up). Home
links carry 20 to 100 Mbit/s, and a rack 30 MB/s. Cells have the mean step, the share of honest gradients used,
and those gradients per second.

| Swarm | Seeds | By the draw | By the record |
|---|---|---|---|
| 8, home | 3 | 5.3 s, 0.88, 1.3 | the same |
| 32, home | 8 | 5.6 s, 0.87, 5.0 | 5.5 s, 0.91, 5.3 |
| 32, home, 15% silent | 8 | 5.9 s, 0.81, 3.9 | 6.1 s, 0.89, 4.2 |
| 100, home | 2 | 7.8 s, 0.82, 10.6 | 8.2 s, 0.85, 10.4 |
| 100, home, 15% silent | 2 | 8.1 s, 0.77, 8.2 | 9.9 s, 0.88, 7.5 |
| 32, rack | 3 | 1.14 s, 0.98, 27.4 | 1.15 s, 0.97, 26.9 |
| 32, rack, 15% silent, 10% slow | 8 | 1.52 s, 0.74, 13.9 | 1.57 s, 0.81, 14.6 |
| 200, rack, 15% silent, 10% slow | 3 | 1.55 s, 0.70, 76.7 | 1.84 s, 0.82, 75.9 |

On 32 real processes over emulated home links, the draw gave 6.1 s and 0.89, and the record 6.7 s and 0.90. With
4 of them silent, both gave 7.5 s and 0.83. These are single runs of 14 steps on a busy machine, and too noisy to
separate the two.

The large win at 200 peers did not repeat, and we did not find which change removed it. The record now uses 7 to
12 points more of the gradients when peers are silent, but from 100 peers up its steps are then about 20% longer,
probably because a stand-in uploads two tiles. Gradients per second are within 10% either way.

## Chosen at first

The record, narrowly. Where gradients take longer than the exchange, the share used should matter and the
stand-in's upload should not, although that case was not measured. By the draw, the same honest peers also lose
the same slice for up to 48 blocks, only for sharing a row with a silent one. For a swarm that is bound by its links,
the draw is as good, and simpler.

## Then: one tile for a stand-in's two rows

This lasted until commit 2ce3224. [Narrow columns](pieces.md) have few rows, so they pair none.

Where uplinks are the limit, 15% of silent or idle peers cost far more than their share. A stand-in uploaded two
bundles, two tiles to its whole column and its slice to two rows, and the step waited for it. Half of the peers
behind NAT did the same. The tiles are the largest part on a tall grid: at 100 peers (20 by 5), sending one to the
column costs 3.8 whole gradients, and a bundle or a row's pushes about one.

All figures below are simulated: 8M floats, uplinks of 20 to 30 MB/s, gradients of 0.05 s, and 20 or 24 steps (16 at
200 peers, 12 at 400). "Home" is 20 to 100 Mbit/s, "slow" is gradients of 3 s, and "NAT" hides half of the peers.
The *rate* is the share of honest gradients used, divided by the mean step.

| Option, at 100 peers | Rate: silent | idle | unpunishable | NAT | Verdict |
|---|---|---|---|---|---|
| Two tiles, as before | 0.46 | 0.48 | 0.36 | 0.43 | |
| Rest nobody | 0.57 | 0.62 | 0.40 | | uses 0.86 of the gradients under `silent`, not 0.93 |
| Do not wait for the second tile | 0.46 | 0.47 | 0.33 | | the stand-in's uplink is still the limit |
| All owners share a vacant row's pushes (one seed) | 0.48 | | | 0.42 | the pushes were not the delay |
| One tile for two rows | 0.58 | 0.60 | 0.41 | 0.55 | **chosen** |
| One tile and shared pushes | 0.60 | 0.61 | 0.41 | 0.55 | see below |

The last three are behind a switch in commit a70241e. Shared pushes
added 5% under `silent` (7% at 200 peers) and between -4% and 3% in every other case. That does not pay for a second
kind of owner, with links of its own beyond a mesh.

Three ideas were not built. Letting the extra row pull its slice saves the same bytes as shared pushes, and adds a
round trip. Spreading a vacant row's senders over several stand-ins works only in a mesh. Resting only owners whose
absence loses inputs would change nothing for `idle`: such an owner never passes on its attestation, so its row's
inputs are lost.

We expected one tile to win at every size, and it does not. With rows always paired, the rate changed like this
(1 to 15 seeds a cell, and one from 200 peers up):

| Peers | Grid | calm | silent | idle | unpunishable | NAT | silent, home | NAT, home | silent, slow | NAT, slow |
|---|---|---|---|---|---|---|---|---|---|---|
| 4 | 4 by 1 | | | | | +9% | | | | +56% |
| 8 | 4 by 2 | | | | | +1% | | 0% | +3% | -3% |
| 12 | 4 by 3 | | | | | -4% | | -8% | -4% | -5% |
| 16 | 4 by 4 | 0% | 0% | -1% | 0% | -9% | -2% | -10% | -1% | -2% |
| 20 | 6 by 3 | | | | | +5% | | +15% | -3% | -1% |
| 24 | 6 by 4 | | | | | -9% | | +6% | -1% | 0% |
| 32 | 8 by 4 | 0% | +7% | +6% | +6% | +4% | +15% | +16% | +8% | -1% |
| 100 | 20 by 5 | +3% | +24% | +25% | +15% | +30% | +19% | | +4% | |
| 200 | 20 by 10 | 0% | +33% | +8% | +4% | +6% | +11% | | +4% | |
| 400 | 26 by 15 | | +5% | | | -2% | | | | |

On a short or square grid the second tile was cheap. The one tile queues behind a bundle of twice the size, and when
it is late it loses two rows, where the first of two tiles used to be in time. At 4 peers the rate rose, but the
share used fell by 9 points. So rows are paired only on a grid of at least 8 rows, and 1.5 times as many rows as
columns. That holds from 27 peers to 400 or more, but not at 1,000, where we measured nothing.

The chosen rule against two tiles, on slightly later code, with 3 seeds. Cells have the step, the share and the rate.

| Swarm | 32: two tiles | 32: one | 100: two tiles | 100: one |
|---|---|---|---|---|
| calm | 1.02 s, 0.97, 0.96 | the same | 1.46 s, 0.86, 0.59 | 1.43 s, 0.91, 0.64 |
| silent | 1.39 s, 0.92, 0.67 | 1.33 s, 0.98, 0.75 | 1.87 s, 0.84, 0.45 | 1.66 s, 0.96, 0.58 |
| idle | 1.19 s, 0.87, 0.74 | 1.22 s, 0.94, 0.76 | 1.74 s, 0.80, 0.46 | 1.57 s, 0.93, 0.59 |
| unpunishable | 1.26 s, 0.89, 0.71 | 1.28 s, 0.92, 0.72 | 2.22 s, 0.83, 0.38 | 2.08 s, 0.87, 0.42 |
| NAT | 1.52 s, 0.98, 0.64 | 1.47 s, 0.94, 0.65 | 2.22 s, 0.92, 0.42 | 1.68 s, 0.90, 0.54 |
| silent, home | 4.1 s, 0.68, 0.164 | 4.4 s, 0.70, 0.162 | 7.5 s, 0.83, 0.112 | 6.8 s, 0.85, 0.125 |
| NAT, home | 7.0 s, 0.81, 0.129 | 5.8 s, 0.80, 0.148 | 8.9 s, 0.78, 0.088 | 7.5 s, 0.83, 0.111 |
| silent, slow | 5.6 s, 0.82, 0.147 | 5.3 s, 0.82, 0.154 | 7.3 s, 0.85, 0.116 | 6.9 s, 0.83, 0.121 |

The share used falls by up to 3 points behind NAT, and by about 1 with slow gradients. We took that for the time.
None of this was measured on real processes.
