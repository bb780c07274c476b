# A cheaper way to keep wrong tiles out

**Reversed.** Format 7 has no grid and no tiles. [Crews on a ring](ring-rules.md) compute each step, and [offers](offers.md) carry its bytes.

In format 6, a swarm in which few trained had [no tiles at all](direct.md). Elsewhere every tile went to a full early line of attesters.

## The problem

[No lie is harmless](backdoor-cures.md), and a tile can lie as well as a gradient. Each attester downloads all of a tile's inputs, so a line of ten adds ten
gradients to each member's upload. On home links that is three quarters of all bytes, and it divides goodput by more than four.

## The race

`journal/tile_checks.py` imitates each rival's traffic in the simulator of 9001c29, whose processors are free and which does not yet check each gradient.
The case is `home-attacked`: 100 peers, 10M floats, gradients of 0.05 s and 13 steps. Ranges are over seeds 41 to 43, and single figures are of 41.

| Rival | Batches a second | Median step, s | Upload in a step, MB | Safe |
|---|---|---|---|---|
| Early lines, as today | 2.2 | 29 | 86 | yes |
| One attester, as in 5bb052e | 10.4 to 12.7 | 5.9 to 6.4 | 25 to 27 | no |
| Late lines of 4, before any failure | 5.2 to 6.0 | 12 to 13 | 42 to 45 | yes |
| Late lines of 6, after an attack | 3.8 | 17 | 59 | yes |
| Exact sums of 8 bits, and no attester | 10.7 to 11.3 | 6.7 to 7.1 | 25 | see below |
| The same in narrower columns | 9.0 | 6.6 | 25 | see below |
| **9 trainers of 11 batches each, with early lines** | **7.3 to 8.6** | **8.8 to 10.3** | **17** | yes |

The rows of late lines flatter them: any 4 or 6 members pass a tile, and nobody waits for a coin. The last row is the real code of checked rounds at 4 bits,
with each round counted as its 11 batches. It alone includes the checks of the gradients.

### Exact sums

If inputs add without rounding, a random linear fingerprint proves a tile: those who repeat a gradient sign its fingerprints, and a voter checks that they add up to the tile's.
`benchmarks/exact_sums.py` rounds real gradients of the `text` model. An error is a value's variance over its own mean square. Bits are entropies, which a real coder would not quite reach.

| Levels | Error | With scales 10^4 apart | Bits of an input | Of a sum of 3 | 6 | 22 | 100 |
|---|---|---|---|---|---|---|---|
| today's, which do not add exactly | 0.062 | 0.24 | 4.25 | | | | |
| powers of two | 0.082 | 0.082 | 3.4 | 6.7 | 8.2 | 11.0 | 14.6 |
| also halfway between those | 0.022 | not run | 4.2 | 7.5 | 9.0 | 11.8 | 15.3 |
| even, in each group | 0.013 | 1.8 | 4.5 | 6.0 | 7.0 | 8.5 | 10.5 |

Batches eight times as large changed a sum by 0.6 bits at most. A fingerprint took 4 to 8 ns for each value in NumPy. In all 18 runs the true sum passed, and one whose least value was doubled did not.

So the arithmetic works, and we expected it to win. It is the protocol around it that does not.

- **The challenge must follow the tile.** An owner who knows it can solve for a lie with the right fingerprint.
- **With late lines, the coin must follow the tile too.** Among 1,000 authors, some liar draws three allies in about every other step. Its gradient is pledged by then, but they could still sign a false
  fingerprint to cover an allied owner. So tiles must be pledged as well, checks cannot begin until the inputs are sent, and any one of a tile's lines is enough to pass a lie.
- **A slice that is sent again** in a later step has no line left that holds its bytes. With a tenth of the inputs late, about half of the tiles hold one.
- **A hash that adds and needs no challenge** would avoid all three. One on a curve takes a multiplication for every few values. One on a lattice takes at least 2 kB for each input by our estimate, and ten times that for values of such a range.
- Centered clipping is not linear, so a row could only cut its inputs by their lengths. Tiles would also vary in size.

### What was only reasoned about

- **Secret chunks** [lost before](tile-audit.md), since a lie fits in one.
- **A fingerprint within a tolerance** lets an owner choose its rounding errors, which are a hundred times the [bias that plants a trigger](bugs/backdoor-within-tolerance.md).
- **Groups of four that check each other, and send their sum.** Nobody has pledged that sum, and among 250 groups one is all liars in every eighth step.

## Chosen

**Where links set the pace, few train and each takes a larger batch.** With early lines each gradient is computed k + 1 times anyway. So let one member in k + 1 train, on k + 1 batches.
A step then holds as many batches for as much computing, but there are k + 1 times fewer vectors, and all of their attesters together cost each member one gradient's upload.
That is what [rounds](checked-rounds.md) do already, and it needs no new proof.

Its uplinks were only a quarter busy, because a trainer and an owner send alone. A trainer's whole line holds the same bytes, so each of them can send a share of the inputs, straight to the owner and the attesters.

Where processors set the pace, everybody should train and late lines should check, since those need a third of the computing. The tiles' bytes then matter little.
Late lines for tiles, the fourth stage in [the cure's design](backdoor-cures.md#what-to-build-in-this-order), are not worth building.

## Not shown

Real peers, the shared upload, and a swarm of 1,000.
