# Why the ledger was not pruned

**Reversed.** Peers [prune](pruning.md), since each block now names its voters and its state.

A block is about 0.7 kB at 8 peers, 1.2 kB at 100 and, by the same sum, 8 kB at 1,000. That is nothing beside an
aggregate, but aggregates are pruned. The ledger counts against the disk budget, so the folder stays level until
the ledger has crowded out all history but the least. At 1,000 peers and the default 4 GiB, that takes about
half a million blocks.

A newcomer trusts the run file and nothing else. Every block after it is signed by voters whom earlier blocks
chose, so dropping old blocks drops the reason to believe new ones. No option below was built.

| Option | Why not |
|---|---|
| Take a recent state from most of one's neighbours | Whoever surrounds a newcomer can then invent a run |
| Put a recent block's hash in the invitation | The inviter could then invent a run, and an open run or a lost disk has no fresh invitation |
| Each peer keeps a share of the old blocks | It divides the growth and does not end it, and churn can lose a block for good |
| Keep only the blocks that change the voters | Sound, and the one to build |

In the last, a block that changes the voters commits to the new list, and some blocks commit to the whole state.
A newcomer follows the lists from the founders, and takes the state that the last of them signed. It needs a
canonical encoding of the state, a second way to catch up, and a second way to verify. Each ban would have to
keep its accusation, its verdict and the states that drew its juries. And the result still grows, with each
change of voters and each ban. Where people come and go all day, that can be every layout.

We made the ledger cheaper to live with instead. A start reads only its last 1,024 blocks. Catching up checks
a block's two certificates, and no longer the beacon, the parent's certificate and the audit tickets that those
vouch for. `verify` still checks everything.
