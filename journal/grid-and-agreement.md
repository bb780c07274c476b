# One certificate for agreement and audit

**Reversed.** In format 7 no vote waits for a step. [The ticking ledger](ticking-agreement.md) agrees on blocks, and [crews on a ring](ring-rules.md) certify the work.

## The problem

The starting design has each column sign its slice's hash, and has the block carry those certificates. At
1,000 peers that is 33 BLS certificates on 33 different messages, which every peer checks at every step. With
a pairing at about 0.4 ms that is 15 ms, by estimate, out of a budget of 70. The leader would also have had to
gather and check 1,000 more BLS signatures.

## What we chose

A peer prevotes for a new step only if it has recomputed its own column's slice and found the block's. So a
prevote certificate whose signers include a majority of each column *is* the proof of audit, and it costs no
pairing beyond the one that agreement needs anyway. The leader learns the hashes from Ed25519 claims.

The price: a member that could not recompute cannot prevote, so two-thirds of the swarm must get every planned
tile, and not just half of each column. A block that is proposed again cannot ask for that twice, so it
carries its first certificate, and its prevotes are of another phase (`REPEATED`).

We did not build the per-column version. Profiles since bear out the estimate's direction: the seven pairing
checks that remain are 14% of a peer's CPU at 1,000 peers.

## Smaller departures

| Starting design | Now | Why |
|---|---|---|
| One commitment over all slice hashes | One signature for each slice | With 33 hashes in every input, a tile's header is 35 KB, which is more than the tile at 1M floats. Thirty-three signatures take under a millisecond, and each input is evidence on its own |
| The auditor signs to the column | It signs to the owner, who passes that on | An auditor behind NAT has no link to the other hidden members. One hop more |
| One tile auditor | Two candidates, and the owner asks the livelier | With 15% silent, one candidate wastes 15% of honest tiles. The chance of a friendly auditor rises from 15% to 28%, which second audits cover |
| Voters check absence | The ledger does: a peer that certificates have not shown for 32 blocks sends a presence | One honest leader in the window is enough, and eviction stays a pure function of the chain |
| The state hash covers the optimizer | It covers the parameters, and checkpoints cover the rest | A third of the hashing. A wrong moment shows in the next step's parameters |
| A redraw keeps the shape | Each further redraw in a row halves the columns | 16 peers in 4 x 4 with 5 dead have a quorum, yet every layout has a column without a majority |
| The radius follows the median column | It follows the largest column, and is at least 2.5 slice lengths | A few busy coordinates sit in one slice, and a noise-free gradient has no spread at all |

## Relays

Above 100 peers, a statement reaches the leader through the two owners where their rows and columns cross.
Relays pass on signed statements unchanged. We considered having them aggregate votes, which would cut the
leader's work from n to sqrt(n). But rows and columns overlap, so partial sums cannot be merged without
counting signers twice, and a relay would have to choose when to stop waiting for its row. On 51 machines the
leader's four rounds of gathering take 0.2 to 0.35 s each, of a 2.8 s step, but most of that is
[waiting for the voters](looking-ahead.md).
