# The link layer

At 128 peers and 10M floats a peer moves 35 MB each way in a step that has 170 ms of CPU. At 1,000 peers it
handles about 150 messages each way in 70 ms. Earlier measurements ruled out QUIC and libp2p (8 to 158
CPU-s per GB) and TLS (220 KB and 7 ms a connection), which left Noise over TCP.

Figures are from `journal/transport.py`: four processes on loopback, on a 32-core EPYC VM whose load
average from other work was about 30. Trust the ratios.

## Where the CPU goes

Each row changes one constant. Three runs each, interleaved.

| Variant | ms of CPU for 35 MB each way |
|---|---|
| pieces of 256 KiB (chosen) | 74, 70, 68 |
| pieces of 64 KiB, Noise's own limit | 87, 85, 87 |
| pieces of 1 MiB | 69, 68, 66 |
| no `TCP_NOTSENT_LOWAT` | 72, 69, 73 |
| shared read buffer of 32 KiB, not 128 | 70, 68, 69 |
| shared read buffer of 1 MiB | 71, 68, 74 |
| glibc's default malloc settings (other runs, against 75, 76, 75) | 108, 110, 103 |

The kernel takes about 45% of the time, and AES-GCM with BLAKE3 about 35%, so a native framing layer could
gain a fifth at most. Pieces of 1 MiB gain 4% and quadruple what a stalled link holds. Default malloc gives
freed blobs back to the kernel and faults them in again: 8,200 faults a step against 240, hence
`keep_freed_memory`.

The small workload (150 messages each way, half with 15 KB, one write each) costs 9 to 10 ms. A link costs
2 ms to open and 41 KB to keep, both ends together.

We expected to need `encrypt_into` and a reused send buffer. It saves 3 us of 41 on a piece, and the event
loop keeps a reference to whatever the socket did not take, so the buffer could not be shared. Sending
allocates. Receiving does decrypt straight into the blob.

In a whole swarm of 128 peers and 10M floats, writing to sockets took 7.0% of all CPU and reading 3.0%. We
looked there for fresh buffers to reuse. But page faults were 1.3%, and nine tenths of the zeroing was of the
kernel's own socket buffers, inside `writev`, which no buffer of ours affects. Nothing was changed.

## Links that we did not ask for

Each link had its own allowance, and keys are free, so the sum had no useful bound. A member could park 3 open
and 8 early blobs of three gradients each, and 256 visitors could each send 5,000 frames a second.

Only neighbours now have an allowance each, since the grid bounds their number. All others share one, and what
is counted is processor time, because one frame may cost a microsecond or a pairing. A shared bucket with a timer
for each link would let the rudest win each refill, so links wait in one line. Handshakes, visitors and distant
members have a line each, so that a flood of one kind does not hold up the others.

Goodput of 4 peers with 1M floats, from `benchmarks/visitors.py` (last in 16d82df), one run each on a busy machine:

| Visitors that flood every peer | Before | After |
|---|---|---|
| 0 | 68 | 61 |
| 8 | 37 | 57 |
| 32 | 14 | 42 |

We first allowed a link one largest blob in all its lanes together. A test in which a step's blob overtakes a
background one then lost its link, so the bound is two.

## Votes behind tensors

Lanes in the process are not enough, because the kernel accepts megabytes. With receivers of 10 Mbit/s, a
vote waited up to 3.6 s without `TCP_NOTSENT_LOWAT`, and 0.29 s (median 0.15) with it and pieces that shrink
on a slow link. Under our own cap of 20 Mbit/s, where the queue never leaves the process, the median is 3 ms.

## The prologue hides nothing

The plan was that using the run id as Noise's prologue would give strangers nothing. In XX the prologue
enters only the associated data, not the keys, so any caller could decrypt the listener's identity and ignore
the tag. The first message now carries a hash of the run id and the ephemeral key. It is checked before any
curve arithmetic.

## Crossing dials

Both ends usually want each other at the same moment. Closing the surplus link afterwards loses whatever was
already sent on it. So a caller sends nothing until the listener's `ACCEPT`, and the choice is made before
that. It costs the caller one more round trip for each link.

One case needs more than "the lower key wins". When a second connection arrives from a linked peer, it may be
an abandoned dial that was slow, or a new dial from a peer that saw the link die. Refusing it leaves a dead
link for 14 s in the second case, and accepting it breaks a good link in the first. Serial numbers tell them
apart. The randomized crossing test passed with that rule removed, so a test with a relay that holds back the
last handshake message covers it.

## Dead links

Silence is counted in timer ticks, not seconds, so a process that was stalled does not blame its peers.
Kernel keepalives would cost less, but they answer for a frozen process.

In one trial, 48 processes in a full mesh sent 270 KB a second on each link. One was killed and restarted,
one stopped for 7 s and one for 19 s. The 45 others each saw exactly two links go down, and all 48 ended with
47 links. A process held 54 MB, of which 46 is Python and imports. The one stopped for 19 s held 75.
