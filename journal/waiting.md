# How long to wait, and for whom

## The problem

Three waits in a step have no natural end: an owner's for inputs, a member's for tiles, and anyone's for a
slice. A fixed timeout is wrong by a factor of 300 between a rack and a home link. Waiting for a fixed share
throws away honest work when all is calm.

## The rule

A wait closes when everybody who was recently punctual has arrived. The clock starts only when half of the
others are in, so attackers can neither start it nor hold it. From then on the grace is a share of the time
that this half took, and it shrinks once most are in. A peer that misses twice is not waited for until it is
on time again. `protocol/gather.py` serves both inputs and tiles. The leader adds no wait of its own.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Time runs from when I begin the height | A peer that was slow to apply the last step finds half of the inputs waiting, measures no time, and closes at once. At 300 ms round trips, 10 peers used 9.6 gradients | It runs from the last commit, and counts as at least an eighth of a step: 10.0 of 10 |
| 8 peers on home links use only half of their gradients because half of a group may count as tardy | Allowing only a third changed nothing. The cause was stand-in owners: see tile-duty.md | A third, since a quorum needs the rest anyway |
| Any neighbour is as good a source as another | With 15% frozen, most fetches met a frozen source sooner or later. In the simulator at 200 peers, without resting owners, the wait from prevote to certificate was 1.6 s, against 0.1 s when calm | Peers that were heard from in this height, and have not timed out, get three sweeps before any other is asked |
| Keepalives are free | At 1,000 processes on one machine a step takes 9 s, and keepalives every 3 s were 155 of a peer's 330 packets | Every 5 s |
| An evaluation can follow the optimizer step | It won the race against the next gradient, and the evaluating peer had 88 to 90% of its gradients used | It follows the gradient |

## Where the CPU goes at 1,000 processes on one machine

112 ms a peer and step at 1M floats, by `perf`: the interpreter 38%, the kernel 19%, BLS 14%, Ed25519 12%,
BLAKE3 4%, our kernels 3%. No Python function has over 4% of its own. With 31 processes a core, each of about
180 messages finds cold caches. We expected arithmetic to matter here and it does not: 100K floats cost 95 ms.
Getting under 70 ms needs fewer messages or a native message path, not tuning.
