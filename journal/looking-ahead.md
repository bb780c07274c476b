# Starting the next step during the votes

**Reversed.** This design was dropped, since [one hostile leader could get honest peers banned](bugs/running-ahead.md). In format 7 members [work ahead again](home-waits.md#the-second-pass), but sign nothing until the ledger has dealt that job.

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

## Sending before the commit

With a small vector and 200 ms round trips, a step of 200 peers took 11.9 round trips. Beyond a mesh the leader is two hops from
everybody, and the marks of single steps showed where the 20 one-way delays went: input 1, attestation and tile 3, reports and plan 4,
claims and proposal 4, and two votes 8. So computing ahead was not enough. The whole next height now runs on the proposal, as a second
`Height` that may do anything but propose or vote. Simulated, on the `small` case of `wide_area.py`:

| Change | Round trips a step |
|---|---|
| The released version | 11.9 |
| The next height runs on the proposal, and precommits also go to its leader (83f5333, before it met the next row) | 7.5 |
| Members claim a slice before its plan (2ce3224) | 5.3 |
| All of today's code | 5.3 |
| The same without running ahead | 9.9 |

Two cycles now bound a step. The exchange takes 8 one-way delays and the gradient. Agreement takes 8 from proposal to proposal, and would take 10
if the next leader waited for the last one's commit. The simulator's jitter adds 15% to each. The leader's links to all would halve
the second cycle, but cost n links at each height.

| Option | Why not |
|---|---|
| The attester sends a small tile to the committee itself | It saves a delay: 4.7 round trips in a prototype. But the owner must still send it, in case the attester is hostile or behind NAT, which doubles those messages. A way to ask the owner instead was not built |
| Send only the inputs early | It hides the gradient and one delay of the eight |
| Chain the votes, as HotStuff does | One record of votes would no longer cover a peer's promises, and recovery assumes that it voted at most one height ahead |
| A new start-up nonce for each abandoned parent | It prevents false equivocation with no change of format, but a receiver cannot tell a stale report or plan from a current one |
| A 16-byte prefix of the parent in each statement | A leader could search for two blocks with one prefix in 2^64 tries, and have honest peers banned |

So `Signed.parent` has the whole digest, and only while the parent is uncommitted. It gives attackers nothing: they could already evade
a charge of equivocation by a new nonce, and can compute every gradient that a rival parent would draw. `tests/model/ahead.pml` shows that three
rules are each needed: name the parent, run ahead only once in a height, and vote only once the parent is saved.

Wrong guesses:

- Entries went to a leader at the commit, as before. A leader that can propose at once would never have seen one, so they are also sent ahead.
- An auditor that finds a lie on an abandoned parent must drop it, since no jury can rebuild those parameters. The first version dropped it
  whenever another *block* won. A successor often commits the same slices, and a hostile leader could have made the next step's lies free. It now goes by the slices.
- Peers did not run ahead while trials were open and gradients were long. A storm of false accusations then cost 23% of goodput, all of it that lost gain.
- The last leader starts one delay before the others. In a row of three its input was "half of the others", and closed the tile on the rest.

A gradient of over ten times the voting still waits for the commit, since the block cannot be applied while it runs, and so does a run of rounds.
