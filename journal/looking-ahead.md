# Starting the next step during the votes

## The problem

In the logs of 1,000 peers on 51 machines, a calm step of 2.49 s spent 0.33 s between the median prevote and the
commit, with little to compute. Everybody then spent 0.41 s on the optimizer and the next gradient, with nothing to
send. At 128 peers on one machine, the processors also idled for 0.25 s while the aggregates reached the disk.

We had meant to aggregate votes at the relays instead. The same logs showed the leader's certificate only 0.04 to
0.14 s behind the vote that completed its quorum, and votes were 22 of a peer's 175 messages. So we did not.

## Options

| Option | If the proposal fails | Result |
|---|---|---|
| Gradients one step stale | nothing to undo | changes the arithmetic: see [Overlap](overlap.md) |
| Apply in place as soon as the slices are in | replay up to 32 steps from a checkpoint | 77 to 92 gradients a second at 128 x 10M, and 50 to 65 at 16 x 10M (medians of three alternating runs). The prototype is commit b184019, and has no undo |
| Apply in place once locked | the same, but rarely | not built: it can hide only the last round of votes, and not the disk |
| A second buffer for the parameters | drop the buffer | chosen |

Undoing in place lost on paper. A leader can name a false slice in one column, and the other columns cannot tell
until the votes fail. So any hostile leader could make everybody replay, and a back-off would let attackers switch
the gain off. With a second buffer a failed proposal costs one pass and one gradient. The moments stay a step
behind and catch up in the next pass, so no third buffer is needed. [Data path](data-path.md) has that kernel,
which costs about 13 ms more than a step in place. Halving the moments paid for the buffer.

A gradient is computed ahead only if it usually fits between the proposal and the commit, because the commit is
applied on the same thread. A compute-bound peer therefore gains only the optimizer's pass.

## On separate machines

1,000 x 10M on 43 machines of 4 cores, 14 steps, one run each, with one switch changed at a time:

| | Median step, s | Gradients used |
|---|---|---|
| Without looking ahead | 2.95 | 95.5% |
| With it | 2.76 | 96.9% |
| With it, and the model's thread at nice 10 | 2.90 | 95.1% |
| With it, and each wait capped at what the missing peers are worth | 2.80 | 94.9% |

## Wrong guesses

- We expected 15% there, and got about 6%. The median machine was idle a third of the time, but the slowest of
  eight that we sampled was 86% busy, and steps wait for the slow ones. The work moved into the votes and made
  them slower.
- The first version previewed whatever blobs the leader named. One of another size crashed the peer. See the
  [second review](second-protocol-review.md).
- Two tests assumed that a peer computes only on committed parameters. The fault that flips a float had begun to
  flip a buffer that was about to be dropped, and the outside check took a discarded gradient for a used one.
