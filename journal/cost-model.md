# A cost model, and simulating sizes that no machine holds

The target is 1,800 peers x 1.3B floats on home links. Real runs reach 1,000 peers at 10M floats, or 2 peers at
1.3B, so the corner needs two estimates that fail in different ways: a fitted formula and the simulator.
[docs/scaling.md](../docs/scaling.md) has the results.

## Count the bytes, and fit only what cannot be counted

Upload is far from a straight line in the number of peers: 1.6 bytes a float at 8 peers, 2.6 at 64 and 1.7 at
1,000, since a grid of few, tall columns sends each tile to many. So the model asks the product's own
`column_count` and `Codec` for the payload. Its fitted weight came out at 1.00, which says that a calm swarm
sends almost nothing twice. Each cost has at most three weights, fitted on relative errors.

## What went wrong in measuring

The first plan took every cost from one series of runs on 20-100 Mbit/s links. It failed twice.

- The runs shared two busy cores. 48 peers x 0.5M floats took 4.4 s a step, where the links explain 1.4 s.
  Step time is now fitted on links of 2-10 Mbit/s, where the processors keep up, and on one tiny run for the
  delay. The first series was moved to the test set before any fit, and stays there with its errors.
- Link emulation costs CPU of its own. 8 peers x 1M floats used 0.030 s a step on loopback, 0.061 s at 20-100
  Mbit/s and 0.24 s at 2-10. CPU is now taken only from runs without emulated links.

The CPU formula changed once after the test errors had been seen. Without a constant it missed a fitted run by
37%. With one, every fitted run is within 10%, but the 1,000-peer test went from -18% to -43%, and the 1.3B test
from -30% to -47%. The constant is real, so it stays, and the projection doubles the CPU. The cause was not
isolated. Real network cards in the one run, and fresh pages for every large buffer in the other, are guesses.

The step time's factor of 2.41 means that the mean link is idle for more than half of a step: three exchanges
follow one another, and each waits for peers that are slower than the mean. The formula agrees with the
simulator to 5%, and that is partly luck, for it is 25-33% low on real test runs. The projection gives both.

## `scale` alone simulates another protocol

The first attempt only slowed the blobs. At 256 peers the first block was an empty redraw after two failed
leaders, and every peer sent two status requests a second. It looked like a bug at scale, and was the
simulation's: a peer's first guesses at a step and at a fetch go by the vector's length, which was still short.
Also, a tile under 16 KB waits for its attestation, and a real one does not. With those three scaled, the first
step committed in round 0.

## Why not 10,000

One process holds all peers. Links and tile messages grow as n^1.5, and a 12-minute step is 1,400 idle
heartbeats for each peer. Slowing the heartbeat to 20 s and sharing decoded statements let 5,000 peers finish in
452 CPU-s and 23 GB. 10,000 passed 25 GB after 19 minutes. The model gives them 736 s and 2.18 GB a step.

## What the large runs found

- The report's peak memory was sampled between steps: 23.1 GB, where an outside sample saw 30.8 GB. Commit
  `c8abdeb` reports the kernel's high-water mark. The recorded runs are older, so the model predicts the lower
  level, and new runs will read 14% or more above it.
- Terms of trials are counted in blocks, on the unspoken assumption that a block lasts about as long as sending
  a bundle. Empty blocks do not, so honest owners are suspended when training ends. This is still open.
- Nothing in start-up, catch-up, `verify` or `export` grew faster than its job, so nothing was changed. Start-up
  does read the whole ledger and every pack's index, at about 0.04 ms a block.
