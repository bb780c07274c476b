# Where the processor's time goes

## The problem

After the new codec, the carries and the debts, 128 peers x 10M floats on one machine made 45 to 60 gradients a second where the release
(a9ad0b6) made 71 to 103. The aims were 1.5 times the rate of gloo's `all_reduce`, and half of the release's processor time at 1,000 x 1M.
Neither was reached. [That version's results](earlier-speeds.md#one-machine) have the final figures.

## The roofline

A peer's step at 10M floats, in ms, estimated from the parts' timings on one Zen 5 core with AVX-512. No design that keeps the promises can skip these.

| Work | Why it stays | ms |
|---|---|---|
| The synthetic gradient, and the check that it is finite | `all_reduce` is timed without it | 12 |
| Packing it | | 6 |
| Unpacking and clipping about three gradients: as owner, attester and column member | every tile and slice is recomputed | 6 |
| The optimizer, with three reads of the aggregate | every peer holds the model | 8 |
| BLAKE3 of the parameters | the published state hash | 6 |
| 21 MB sent and received: cipher, two kernel copies and a hash, about 1 ms a MB | four stages of 4.25 bits | 21 |
| About 110 Ed25519 checks at 50 microseconds, and 5 pairing checks at 1 ms | | 10 |

That is 69 ms without any Python, and about twice that when 128 peers share 32 virtual cores and their caches. `all_reduce` takes 140 to 170 ms there. So
equal speed is about the limit, and 1.5 times is beyond it. With every core busy, the profile on AVX2 was flat: 28% in our kernels, 15% in Python, 10% in BLAKE3, 10% in the
system, 9% in the task and 5% in the cipher.

At 1,000 x 1M the arithmetic is 3% and Python is half. It ran about three times as slowly as in a warm loop, since eight peers share a core and each
message wakes a cold one. There, a millisecond that every peer spends on the critical path costs the step eight.

## What each change gained by itself

| Change | Commit | Measured by | Before | After |
|---|---|---|---|---|
| Codes are read from tables in registers | 556aaf5 | `native_kernels.py` on a busy machine, ms for a step: AVX-512 | 81 | 42 |
| | | AVX2 | 123 | 65 |
| | | 128-bit vectors | 232 | 243 |
| A finite sum shows a finite gradient | 6945e4a | ms at 10M floats | 3.7 | 2.0 |
| A written pack leaves the kernel's cache | 54f4893 | goodput at 128 x 10M, three runs each | 74, 85, 83 | 84, 87, 90 |
| A paced link's turn is 20 ms, not 5 | d187e34 | CPU-s a step, 20 peers on home links, three seeds | 0.41, 0.56, 0.45 | 0.29, 0.36, 0.29 |
| The leader skips claims of a settled slice, and reviews only on news | 817f8b4 | a leader's events replayed at 700 peers, microseconds a claim | 39 | 15 |
| | | and a report of tiles | 41 | 25 |

The kernels' first row also has their sums kept in registers, and its machine was about a fifth slower for the runs before than after.

Three more were not timed alone. An attester no longer clips each tile twice (31e6da9), which was about one gradient's unpacking. The radii (d4eb302) and the
residues (1c14bff) were 8% and 2% of all time at 1,000 peers. The radii were 4% afterwards.

### A second pass

A timer of each thread's own processor time sampled the Python stacks of every real peer. The figures are ms for a peer and step at 1,000 x 1M, from one run each.
Sampling adds about a fifth. The whole went from 216 to 177, and the release took 143.

| Change | Commit | Measured by | Before | After |
|---|---|---|---|---|
| The radii are followed as one table | df20ebf | `radius.follow` | 5.3 | 2.3 to 2.7 |
| A grid keeps its seating, and the owners of each committee that is unchanged | df20ebf | `View.grid` | 6.2 | under 1 |
| A large message's header travels with its announcement, and a read takes a whole record | 51fe3c9 | receiving, without the protocol | 24 | 18 to 19 |
| A row's senders are one shared set, and a mask's few bits are found one by one | 375d713 | `well_formed` and `Dues.settle` | 9.5 | 6.1 |
| Packs are written past the kernel's cache | cdc3396 | 5.3 MB alone | 3.6 to 4.3 | 1.7 to 2.0 |
| A juror packs only the disputed column | 37b5209 | 10M floats alone | 7.5 | 0.16 |

The first, second and fourth were checked against the old code on random grids, lengths and debts, and give the same bits. Two were not timed alone: cheaper blobs,
job queues and medians (c6cac2e), and a leader that checks no report that repeats its column's majority (595c0bb).

All of that raised goodput by less than runs differ: 277 and 308 a second before, and 302 and 322 after. The leader spent 1.2 to 2 s of processor time on a
height, and everybody waited for it. Adding up votes on their way then gave 364.

Neither change shows in `far-attacked`. Over 20 steps 89778c5 made 69 a second in one run, and b8e0847 made 66 in two, each with a step of about 25 s as the attack began.
Earlier, 70c8c36 had made 73 over 30 steps on other machines. The release made 55 and 71 here, and 70 there.

At 128 x 10M the gain was within the noise too: 37b5209 made 90 to 94 a second against the release's 101 to 114, and on a busier host 6cd461e made 81 to 91 against 93 to 108.
These are shares of all 32 cores with AVX2, over three runs each:

| | Our kernels | Python | BLAKE3 | NumPy, mostly the task | System | Cipher | Signatures | Idle |
|---|---|---|---|---|---|---|---|---|
| 37b5209, a step of 1.33 s | 28% | 19% | 12% | 9% | 9% | 7% | 5% | 6% |
| the release, 1.16 s | 26% | 14% | 11% | 9% | 9% | 7% | 5% | 14% |

### Reading a code without a power

The reader took a cubic for each value, at about 21 vector operations. But a value is its group's top, times a factor for its level, times one for its noise.
There are at most eight levels, and if the reader subtracts the noise only to an eighth of a step, eight factors for that too. Each is one permutation of a
register. The sender is unchanged, and the rest of its noise rounds at random between two eighths. That adds 1.6% to the variance, and a bias that ripples
by about 0.15% at usual steps. At steps over four octaves the ripple failed the test of bias, so such groups still take the cubic.

Processors without a permutation of eight floats gain nothing. NEON has one, but we had no machine to try it on.

### A storm of polls

The first run of 1,000 real peers never finished step 1. Once a height had taken 10 s, each peer polled all the voters that it had no link to,
through several relays. The signatures took every core, so the height never ended, and the late answers were reported as `paused`, 6,425 times in 70 s. A
peer then asked 16, and doubled that only while a third were silent (a0a93a8). An attacked run of 16 steps logged 36 pauses, where the release logged 2,029.

That was not enough. 1,800 peers that started together on 128 cores made no step in 128 s, since overload looks like silence. Now a peer asks at most 32 every 3 s
(4817ba2), and the same case, run once, made its first step after 32 s. The price is that naming a third of a large swarm as missing takes minutes. The
simulator could not have shown this, since its signatures are free. Nothing that a timeout starts on every peer may cost a message for each member.

## What did not help

None of these was kept.

| Tried | Result |
|---|---|
| The two passes of the optimizer take turns every 4,096 floats, to stay in the nearest cache | 18 to 20 ms either way |
| Arithmetic threads at a lower priority, so that a leader's event loop comes first | 10.6 s a step against 9.8 at 1,000 peers |
| Packing finds the headers of eight blocks before it writes their levels | 3.9 ms to 3.75, and 6.1 to 5.6 with AVX2 |
| Packing has a shorter path for groups without zeros | 3.9 ms to 3.2, which is 1% of a step, and sparse gradients would pay twice |
| A bundle is joined in huge pages | 8 to 10 ms against 3.4 in fresh memory, and unclear in a swarm |
| Variants dealt to the peers of one swarm of 1,000, where a standard error is 0.8%: Python's heap in huge pages | 0.9% less time |
| `SCHED_BATCH` | 0.8% less |
| Garbage collected 30 times more seldom | 2.3% less, but a dead height's blobs would stay for many steps |
| Turns of 10 ms | 0.36 to 0.42 CPU-s, and no shorter steps than with 20 |

Three were rejected unbuilt. One pairing check for a block's beacon, parent and tickets would save under 1%, once the weights are paid for. A universal hash in front of BLAKE3 would save about 6%, but anybody could then forge parameters for a published
hash. Compiling the protocol with mypyc would break the attackers and tests that replace its methods.

## Wrong guesses

- That the kernels were the regression. Halving them left the swarm slower than the release, which sends 3 bits where we send 4 and carries no residues.
- That the system's 27% for fresh pages was a leak. It was a virtual machine's first touch of its memory, and was 2% late in a run of 48 peers.
- That less work for every peer would shorten the step at 1,000 peers. A quarter of the cores were idle, waiting for the leader.
- That the gauge of the uplink had doubled the step at 1,000 peers. The waits for stragglers had. Once those were mended, it did cost about 13%.

## What is left

No single cost is over a tenth. About 1 to 2% each could come from checking that a gradient is finite while it is packed, from naming a bundle by its parts' digests,
and from a tile's header that leaves the inputs' signatures to its attester. And three bits would save a quarter of the bytes, for models that [can bear them](rounding.md#how-many-bits).

## After every gradient was repeated

At dda24482 a peer of 128 computed four gradients a step and attested nine tiles. The aims were 0.2 s for a peer and step among 1,000, and 0.75 of `all_reduce` among 128.
**The second is missed by far, at 0.18, and the first was not measured.** With 32 peers, `perf` put 23% of all time in BLAKE3 and 12% in packing.

| Change | Commit | Measured by | Before | After |
|---|---|---|---|---|
| All pieces are hashed in one native call, whose lanes take chunks of any piece | 415942b8 | ms at 10M floats: AVX-512 | 3.8 | 0.9 |
| | | AVX2, against the library's AVX-512 | 3.8 | 2.2 |
| The headers of 16 groups are found in one register | 415942b8 | packing: AVX-512 | 4.6 to 5.2 | 3.8 |
| | | AVX2 | 6.7 | 6.4 |
| | | 128-bit vectors, a loss on x86 | 19 to 26 | 24 |
| Both | 415942b8 | ms to attest a tile, 36 real peers x 4M | 8.0, 8.6, 6.3 | 4.4, 3.4, 3.4 |
| After each gradient, the parameters get a checksum in place of their hash | 23a565e5 | ms at 10M floats | 6.3 | 1.3 |
| | | ms for a repeated gradient, those peers | 12.5, 10.1, 9.4 | 9.9, 8.3, 9.4 |
| [Attestations and relayed statements are joined](busiest-peer.md) | 1ffc2199 | events in a step, those peers | 146, 137, 150 | 115, 99, 102 |
| A capped uplink takes turns four times as long while much is queued | | ms in links, 40 x 4M in `home-attacked` at 0.4 of its rates | 313 | 211 |

Those ran on a busy machine. The last row is one run each, and only the first had a sampler, so it overstates the gain. Much of its time is the lab's emulation, and uplinks without a cap gain nothing.

`benchmarks/processor.py` with 128 peers x 10M, on an idle 32-core machine: dda24482 in turns with itself plus these changes. The figures are ms for a peer and step, over steps 4 to 10.
The roofline is our estimate, from the parts' times on one core that has the cache and the memory to itself.

| Work | Roofline | Before | After |
|---|---|---|---|
| Four gradients of the task | 25 | 83, 97, 81 | 117, 100, 100 |
| Packing them, their roots, and the checks of memory | 30 | 197, 216, 189 | 150, 134, 126 |
| Attesting nine tiles, with joining their parts | 45 | 232, 197, 205 | 177, 174, 159 |
| Its own tile and slices | 10 | 30, 32, 29 | 30, 28, 27 |
| The optimizer and the state hash | 15 | 54, 59, 53 | 60, 55, 53 |
| Links: about 60 MB each way, mostly for attesters | 60 | 268, 250, 229 | 254, 233, 221 |
| The protocol, whose roofline is its signatures | 40 | 222, 229, 200 | 214, 192, 183 |
| Disk | 5 | 17, 19, 14 | 20, 13, 16 |
| All | 230 | 1,106, 1,105, 1,004 | 1,029, 934, 890 |
| Gradients a second | | 24.9, 20.9, 27.2 | 25.4, 28.5, 30.3 |

Each pair gained, but the ranges overlap. `all_reduce` made 162, 158 and 156 in the same runs. Three quarters of that leaves 270 ms. The task and the optimizer, which are nearly all native, took about four times their
roofline there. So the gradients and the optimizer alone take 280 ms, and no work on messages could reach the aim.

**A wrong guess.** We expected the gains on one core to carry over, which would have nearly halved a repeated gradient. It fell by a seventh, and the task itself became slower. That suggests that 128 peers wait for memory and not for arithmetic, but we did not measure the bandwidth.

Attesters could skip each input's digest, since the root covers every byte that is read. That saves 0.8 ms a tile, but an owner would no longer answer for an input with a wrong digest. We tried it and kept the rule.
Checking that a gradient is finite while it is packed would save 1.3 ms for each, and was not built.

What is left is in the design. Attesting, with its bytes and signatures, is about half of a step, so shorter lines for tiles would gain most. Among 1,000, each voter's check of every pledge would take 55 ms.

## Signatures that were checked twice in format 7

A count in four real peers showed 18 pairings for each peer and step, and half of them repeated an earlier one: a tally, a slice's certificate or a block's certificate is checked when it arrives, and again in the block that holds it. `Verifier` now remembers its last 2,048 answers by the sum of the keys, the message and the signature. We ran `swarmgrad local --peers 4 --steps 80 --task synthetic --floats 1000` alternately, on a busy machine.

| | CPU for each peer and step, ms | Median step, s |
|---|---|---|
| Before | 80, 82, 79 | 0.160, 0.183, 0.149 |
| With the cache | 62, 63, 60 | 0.128, 0.103, 0.101 |
