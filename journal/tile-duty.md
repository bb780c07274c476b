# Tile duty: by the draw, or by the record?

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

## Chosen

The record, narrowly. Where gradients take longer than the exchange, the share used should matter and the
stand-in's upload should not, although that case was not measured. By the draw, the same honest peers also lose
the same slice for up to 48 blocks, only for sharing a row with a silent one. For a swarm that is bound by its links,
the draw is as good, and simpler.
