# A cost model, and simulating sizes that no machine holds

The target is 1,800 peers x 1.3B floats on home links. Real runs reach 1,000 peers at 10M floats, or 2 peers at
1.3B, so the corner needs two estimates that fail in different ways: a fitted formula and the simulator.
[Scaling figures](scaling-figures.md) has the results.

## Count the bytes, and fit only what cannot be counted

Upload is far from a straight line in the number of peers: 1.6 bytes a float at 8 peers, 2.6 at 64 and 1.7 at
1,000, since a grid of few, tall columns sends each tile to many. So the model asks the product's own
`column_count` and `Codec` for the payload. Its fitted weight came out at 1.00, which says that a calm swarm
sends almost nothing twice. Each cost has at most four weights, fitted on relative errors.

## What went wrong in measuring

The first plan took every cost from one series of runs on 20-100 Mbit/s links. It failed twice.

- The runs shared two busy cores. 48 peers x 0.5M floats took 4.4 s a step, where the links explain 1.4 s.
  Step time is now fitted on links of 2-30 Mbit/s, where the processors keep up, and on tiny runs for the delay.
- Link emulation costs CPU of its own. 8 peers x 1M floats used 0.030 s a step on loopback, 0.061 s at 20-100
  Mbit/s and 0.24 s at 2-10. CPU is now taken only from runs without emulated links.

## The terms that the first model lacked

It was 25-33% low on the step time of real slow links, and 43% low on CPU at 1,000 peers.

**Whose link sets the pace.** It divided the payload by the middle of the range of rates. Nearly every run had a
range of 1 to 5, so the fit could not tell one link from another. Runs on even and on very uneven links can. Each
figure is a step's time, less its delays, over the payload's time on a link:

| Peers | Mbit/s | Middle of the range | Median link | Link at the 10th percentile |
|---|---|---|---|---|
| 30 | 8-10 | 1.35 | 1.31 | 1.23 |
| 20 | 5-6 | 1.59 | 1.61 | 1.45 |
| 12 | 4-20 | 1.39 | 1.76 | 1.06 |
| 40 | 2-10 | 2.10 | 2.33 | 1.22 |
| 64 | 4-20 | 2.93 | 2.63 | 1.22 |
| 100 | 2-10 | 2.66 | 2.93 | 1.28 |
| 36 | 3-30 | 2.71 | 2.76 | 0.96 |
| 8 | 2-10 | 1.05 | 1.24 | 0.79 |

The first model's factor of 2.41 had been read as links that idle for half of a step. It was the slow peers:
on even links the factor is 1.3 to 1.6. In the last two rows the swarm gave up on its slowest fifth, which the
model does not capture. Leaving out one fitted run at a time, the error was 18% with the 10th percentile, 19%
with the 33rd and 25% with the harmonic mean, and a second term never helped. The test runs had been seen by then,
so after the choice they were measured again on other links.

Not all of the old miss was the formula's. The same 12-peer run took 8.6 s then and 3.7 s now, on newer code and
other load, and the cause was not isolated.

**Whose processor.** The 1,000 peers had run on other machines than the fit. 128 peers x 10M cost 0.115 CPU-s
here. Older code cost 0.140 on those and 0.269 on a third kind, so no formula in peers and floats can be right for
all. A kind of machine now gets one factor, from a small run on it. A term for each byte sent, for encryption,
hashing and copies, took the leave-one-out error only from 15% to 14%. A term for each peer of the swarm made it
worse.

**Not the leader's memory.** One series was 20% low on the peak at 1,000 peers x 1M, and 25 KB for each peer mended
that. On the next series the same weight came out negative, so the term went again. The largest peak of a run is
noisy: 181 MB and 224 MB in two runs of 5M floats.

## `scale` alone simulates another protocol

The first attempt only slowed the blobs. At 256 peers the first block was an empty redraw after two failed
leaders, and every peer sent two status requests a second. It looked like a bug at scale, and was the
simulation's: a peer's first guesses at a step and at a fetch go by the vector's length, which was still short.
Also, a tile under 16 KB waits for its attestation, and a real one does not. With those three scaled, the first
step committed in round 0.

## Getting to 10,000

10,000 peers used to pass 25 GB before their first step. The guess was a copy for each peer of the members, the
grid or the addresses. But views were shared already. A trace of 800 peers found 280 MB alive, while 1,000 peers
had a process of 1.2 GB.

| Cause | Grows as | Remedy |
|---|---|---|
| Each message in flight was two closures, one of which named itself. The collector was off, so none was freed | n^1.5 | the agenda holds plain tuples |
| Each peer decoded its own copies of a block, which has n bits for each column | n^2.5 | `decode_block` keeps the last two, which also spares a real peer two of three decodings |
| Each simulated disk had its own copy of each block | n^2.5 | equal records are shared |
| `bitmap.pack` shifted a long integer for each member | n^3, in time | it sets bits in an array |

With those, two steps took 18 GB and 35 CPU-minutes. What is left is links, tile messages and each peer's short
model, which all grow as n^1.5, as they do in the real swarm.

Ordinary simulations had the collector on, and at 1,000 peers it took over half of their time, since it walked all
peers as often as it would walk one. Four blocks under 150 sign-flippers, side by side on a busy machine:

| | CPU-s | Of that, collecting | Memory |
|---|---|---|---|
| Before | 139 | 75 | 1.9 GB |
| Without the closures | 97 | 32 | 1.7 GB |
| Also collecting less often, and decoding each statement once | 64 | 3 | 0.8 GB |

The rest is flat: 190,000 messages a block, and no function above 5%.

## What the large runs found

- Founding costs more messages than two steps: 1,100 for each of 10,000 peers, against 540 for a step. On slow
  links a founder polls and greets neighbours whose links are still being dialled. It happens once, so it stays.
- The report's peak memory was sampled between steps: 23.1 GB, where an outside sample saw 30.8 GB. Commit
  `c8abdeb` reports the kernel's high-water mark.
- Terms of trials are counted in blocks, on the unspoken assumption that a block lasts about as long as sending
  a bundle. Empty blocks do not, so honest owners were suspended when training ended: 34 of 5,000. The
  benchmark now stops in mid-run, so that was not measured again.
- Nothing in start-up, catch-up, `verify` or `export` grew faster than its job, so nothing was changed. Start-up
  does read the whole ledger and every pack's index, at about 0.04 ms a block.
