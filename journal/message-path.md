# What a step costs when the model is small

At 1,000 peers and 1M floats a step cost each peer 0.10 CPU-s, and the target is 0.07. Little of that depends
on the model, so the same cost separates 1,000 peers from 128 at 10M floats.

## Where it went

From `perf`, at commit 85ecfec on 32 virtual cores:

| Share | What |
|---|---|
| 35% | the Python interpreter: 24,000 calls and 680,000 bytecodes, no function above 5% |
| 17% | the operating system, of which 7 points are zeroing fresh pages |
| 15% | Ed25519: 143 checks and 39 signatures |
| 14% | BLS: 7 checks and 3 signatures |
| 9% | our kernels and BLAKE3 |
| 2% | AES-GCM |

A peer received 175 messages: about 30 each of inputs, tiles, attestations, offers and slices, and 22 for all of
planning and agreement. We had suspected the votes. The signatures checked were 30 inputs as an owner, 44 as a
tile's auditor, 29 tiles and 31 attestations. At 400 peers, a step took 107 reads, 118 writes, 56 waits on
`epoll` and 134 futex calls.

## Measuring on a noisy machine

The same code gave 93 to 110 ms in three runs on an idle machine, falling as its memory was first touched. That
hides any gain of 3%. Two methods got round it. Counting bytecodes in a few peers, with `sys.settrace`, repeats
well. And one swarm can run all the variants at once, dealt to its peers in turn, so that they share the noise.

One run of 1,000 peers and 8 steps, 91 peers to a variant, after the changes below:

| Variant | ms for each step, with its standard error | Why it was not kept |
|---|---|---|
| none | 70.5 ± 0.5 | |
| `SCHED_BATCH`, so that a woken peer does not displace the sender | 71.4 ± 0.9 | no gain |
| each peer pinned to a core | 75.4 ± 1.8 | a loss |
| a nap of 40 ms after messages that led to nothing | 71.1 ± 1.0 | no gain |
| no garbage collection | 69.4 ± 0.4 | the parts of a height are in cycles |
| timers every 4 s, not 0.5 s and 1 s | 69.0 ± 0.4 | faults would be noticed later |
| arithmetic on the event loop, not on threads | 68.1 ± 1.1 | helps only tiny models, and a job may wait for the loop |
| that, with naps and `SCHED_BATCH` | 66.3 ± 0.4 | the same |
| ed25519-zebra, not libsodium | 67.7 ± 0.4 | a little-used binding, with other rules for what is valid |
| no Ed25519 checks at all | 61.8 ± 0.7 | a bound |
| no BLS checks at all | 64.7 ± 1.0 | a bound |

Our main guess was wrong. We blamed cold caches after each wake-up, and a first pair of runs seemed to give
`SCHED_BATCH` 13%. That was noise. A busy machine already batches, since a peer finds several messages whenever
it gets a core, and jobs and timers cause half of its wake-ups.

## What was kept

- [One pairing check for a block's audit tickets](bls-costs.md#checking-tickets-together), and a quorum's key
  from its absentees. Every key is now parsed at the start, which adds 4 s to the start of 1,000 processes on 32
  cores. That moves the cost and does not remove it.
- No offer ahead of a small slice, which removes 32 messages.
- Fewer calls for each message in the link layer, and fewer loops over every member or every input.
- A height's tiles are freed when it ends. They sat in cycles, and at 200 peers memory grew by 0.2 MB a step.
  A full collection at each step also stopped that, but took 1.3 to 3 ms.

On an idle machine, three alternating pairs of runs gave 121, 108 and 98 ms without the first and third of
these, and 97, 96 and 90 with them. The first and last of those three also had the scheduler settings above.

**The target is missed.** Against 85ecfec, with all other changes since then included, four alternating pairs
gave 114, 100, 100 and 119 ms before, and 93, 92, 100 and 103 after. The first pair was a warm-up, and in the last
the host was busy. The table's 70.5 is from another machine, in a run whose slower steps left cores idle, so it
serves only to compare the variants.

## Signatures that cannot be skipped

An authenticated link shows who sent a tile, but only a signature shows it to a jury.

| Check | If it were skipped |
|---|---|
| an input, by its owner | a bad signature makes the tile wrong, and the owner is banned |
| an input, by the tile's auditor | an owner could invent inputs, and they would be used before a gradient audit saw them |
| a tile, by its column | with a friendly attester, an owner could lie and leave no proof against itself |
| an attestation, by the column | an owner could do without an audit |

We found no library for Python that checks Ed25519 signatures in batches. For one signature libsodium takes 53 us,
OpenSSL 103, ed25519-zebra 36 and libsecp256k1's Schnorr 35.

## What is left

By its share of the bytecodes, native framing could save about 6 ms. It would put a parser of strangers' bytes in
C, and was not built. Ranking leaders from one hash stream would save about 1 ms and change every draw. The cost
that remains follows the size of the grid: each tile with its attestation costs every member of its column about
0.4 ms, by our estimate.
