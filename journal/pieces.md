# Few tiles in narrow columns

**Reversed.** Format 7 has no grid and no tiles. [Crews on a ring](ring-rules.md) compute each step, and [offers](offers.md) carry its bytes.

## The problem

With 100 peers on uplinks of 20 to 100 Mbit/s and 10M floats, a step took 8 s and used 80% of the gradients. One packed gradient, G, takes 0.7 s on the mean uplink and
2.1 s on the slowest. A trace of single steps in the simulator gave this:

| Upload of one peer | 20 rows, 5 columns | 6 rows, 15 columns |
|---|---|---|
| its inputs | 0.8 G | 0.9 G |
| a bundle to its tile's attester | 1.15 G | 1.1 G |
| its tile to the committee | 3.0 G of the 3.8 G that it had queued | 1.1 G |
| slices | 0.8 G | 0.8 G |
| fetches | 0.85 G | 0.2 G |

A committee needs 20 members for its majority to be honest, and every member needs every tile. So the tiles cost rows ÷ committees gradients for each peer. Nothing says
that there must be a row for each member.

**The roofline.** Inputs and slices alone allow 47 gradients a second. With attested tiles that a whole committee recomputes, 4.1 G must cross the mean uplink, which is
2.9 s, or 35 a second. Three times the first release's 13 a second was therefore out of this design's reach at 4 bits. That release sent 3.

## Fat tiles, or narrow columns?

Both cut the bytes alike. We first meant to build fat tiles, each for four rows, since that changes little. A model of the data path, with ideal knowledge of speeds, said otherwise:

| Design, in the model | All dialable, a second | 85% behind NAT, with droppers |
|---|---|---|
| five fat tiles, whose inputs the owner streams to the attester | 15.8 | 6.8 |
| the same, and quick senders also send to the attester | 18.6 | 7.5 |
| four narrow columns of five tiles, all with the same owners | 18.8 | 9.5 |
| four narrow columns, each tile with its own owner, and whole bundles | 25.4 | 10.8 |

A fat tile's bundle is four gradients on one uplink. Narrow columns keep each bundle at one gradient, spread them over nearly everybody, and overlap the stages.

They were also the smaller change than we had feared. A column is still a slice's index in every statement, debt and radius. Only the committee that serves it is shared.
The pairing of rows for stand-ins, which [Tile duty](tile-duty.md) describes, went with it (2ce3224).

## What each change gains

`wide_area.py simulate home`, steps 7 to 14 of seed 0, on commit 7f53937 with one thing switched off. Seeds differ by about 8%, so the last two rows are weak evidence.

| Code | Goodput | Step, s | Used |
|---|---|---|---|
| everything | 22.0 | 4.41 | 96.8% |
| 20 rows in 5 columns | 11.2 | 8.41 | 94.0% |
| [even shares of the tiles](speeds.md) | 18.5 | 5.13 | 95.1% |
| whole bundles, in place of inputs passed on as they come | 21.0 | 4.66 | 97.8% |
| no claim before the plan | 21.3 | 4.57 | 97.1% |

With true speeds given to the ledger, passing inputs on gained 9% and 14% on two seeds. It costs a message for each input, so an owner does it only where a gradient's upload takes
over a sixteenth of a step.

Over three seeds of 20 steps from a cold start, with the changes to agreement and to links behind NAT:

| Case | First release | Now | Honest work used |
|---|---|---|---|
| `home` | 13.8, 12.7, 12.1 | 21.8, 20.2, 21.6 | 94.9, 96.0, 95.6% |
| `home-nat` | 2.4, 2.0, 3.6 | 18.5, 14.7, 15.7 | 95.0, 94.3, 95.9% |
| `home-attacked` | 0.60, 0.65, 0.43 | 9.4, 9.2, 8.0 | 90.1, 88.9, 89.2% |

## What lost

**Spreading a tile through seeds.** We expected pulling to be the largest gain. The owner sent its tile to five members, and the others asked those, with the requests of commit 8d71bc7.
With true speeds that gave 17.0 and 14.4 a second, against 18.7 and 16.5 for the owner's own push. A narrow tile takes 47 ms to send and a hop takes 75, and the seeds are busy with their own tiles.
Only a member without a link to the owner now asks somebody else. The few lines that sent tiles this way were not committed.

**Five rows in place of six.** That is 20 columns at 100 peers.

| Rows | Calm | 85% behind NAT with 15 `lurk`, two seeds |
|---|---|---|
| 6 | 21.7 | 8.1, 9.0 |
| 5 | 24.2 | 5.6, 7.0 |

Three hostile owners of five leave a column too little for a step, and nearly half of all layouts have such a column. Three of six leave enough.

**Asking a second holder for a bundle** in a second audit, after the usual timeout. The bundle waits behind the step's own traffic, so most were sent two or three times, 5% of all bytes. Each holder now has half a step.

## What it costs in safety

A tile is now a sixth of a slice, where it was a twentieth, and the slice is a third as long. So one forged tile moves the model about twice as far. Single runs at 100 peers with 15 attackers:

| Measure | 20 rows | 6 rows |
|---|---|---|
| Shift by all choices among true values, over 130 steps, with nobody made a laggard | 0.004 ± 0.009 | 0.003 ± 0.005 |
| `drift` in one slice: lies until all 15 were banned | 115 | 94 |
| `BlindSpot`, which forges a tile only where an ally attests: lies and bans in 40 steps | 36, 0 | 20, 1 |

An auditor compares all of its committee's columns, so a false gradient is found as often as before. A lie in a single slice that is sent again is found a third as often, since an auditor recomputes only one of its target's gradients.

## What is left

A peer sends 22 MB a step, which takes the mean uplink 3.0 s. With [better speeds](speeds.md#too-much-caution) a simulated step takes 3.7 to 4.0 s, so uplinks are 75 to 80% busy. The rest is a tail: one tile is a coarse share of an uplink, and
the poorest committee finishes up to a second after the richest. These were tried in the simulator, on `home` with seeds 0 and 1 unless there are four figures. None was kept.

| Change | Goodput without | With | Verdict |
|---|---|---|---|
| The last columns' tiles go to the quickest owners | 24.7, 22.0 | 24.9, 21.5 | Owners are bound by their bytes, not by the last input |
| The attester, which has the tile too, sends it to part of the committee | 25.6, 22.5 | 25.1, 22.1 | Tiles came more evenly, but slices later |
| Slices come from sources by their speed, not its square | 25.6, 22.5 | 25.9, 22.4 | noise |
| A slice that is a round trip behind the proposal is fetched elsewhere | 24.9, 23.7 | 24.4, 22.7 | The copies cost 3% more bytes |
| Slices come from members with few tiles for their speed | 24.9, 23.7, 25.2, 24.2 | 26.9, 23.3, 25.0, 26.3 | 4%, which is about the noise |
| Committees are dealt by quartiles of the true speed | 24.9, 23.7 | 25.8, 23.8 | 2%, and attackers could choose their row |
| Twice the columns, with the same rows | 25.6, 22.5 | 27.2, 25.3 | 9%, for twice the inputs, tiles and slices to sign and check. It would slow swarms that their processors bound |

The aim of 36 a second is beyond these bytes, even with every uplink always busy.
