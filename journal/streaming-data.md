# Streaming data

**Changed in part.** The Merkle tree and the keepers still hold. The hands are gone, since [crews share their batches](crews-data.md), and the check of mapped files [follows the page cache](bugs/rot-reaches-a-gradient.md).

## The problem

Each batch drew any shard of 4 MB, and the model's thread blocked while the peer asked random links for it. With a corpus
larger than the volunteers' disks, twelve peers took 2 to 9 steps in 75 s, where 40 took 12 s if the data fitted. Nothing was
ever dropped, so a limit of 20 MB held 159. A shard was hashed once and read again later, so one that went bad got its peer
banned within six steps. The lab hid all three by giving every peer every shard.

Two needs pull against each other. Fetching ahead needs batches to be known early, and [steering](../docs/threat-model.md) feeds on
exactly that. An imitation of the grid put the attackers' shift at 1,000 peers at 0.064 with a draw from 64 known batches, against
0.037 with none known.

## Who gets which data

| Option | Verdict |
|---|---|
| A cursor that walks through a shard | Every batch is known far ahead |
| The member's secret random function draws from its shard | The ledger cannot strike off a draw that it does not see. With replacement, an "epoch" covers 63% |
| One draw for all members, of a place in each one's shard | The cheapest for the ledger, but an absent or auditing member's batch is lost, which is over a tenth |
| **A shuffle buffer for each member, drawn by the beacon** | Chosen. A block costs a hash and a copy of up to 4 kB for each member |

Only the last was built. The others fell on paper.

A buffer of 1,024 batches from the start would have 1,800 members pull 230 GB of 128 kB batches before the first step, and would
make a short run fetch many times what it uses. So it starts at 32, grows by half a batch a step, and drains at the end. The price
is that a run's first few hundred steps and its last are easier to steer. So is [the end of each epoch](bugs/epoch-skips-and-repeats.md).

The batch's number rides in the last six bytes of the draw, and so of the seed. That left `Task.gradient`, the signed input, resent
slices and trials as they were, and any seed names a batch, which calibration relies on.

A batch stays in its hand until a step has used it or it has expired. The first draft took it out when it was drawn, and would have lost two
batches for each member at every redraw.

## What an auditor fetches

A whole shard for each audit is 16 to 4,000 times the batch. A list of batch digests for each shard is little better. So the batches are the
leaves of one Merkle tree, a shard is a subtree, and either travels with its path. A part's 32-byte name holds its place and 22 bytes of the
root. It is then as good as a digest, and the existing requests, fetcher and file names carry it unchanged.

The price is that windows and batches are fixed at `init`, where they used to be drawn at any offset. One process with Adam, 400 steps of eight
batches, the same held-out text, one seed:

| Held-out loss | Epochs | Any offset, with replacement | Fixed batches, each once an epoch |
|---|---|---|---|
| Tiny Shakespeare | 3.3 | 1.519 | 1.516 |
| Python's reference | 16 | 1.178 | 1.210 |

So it costs nothing until a small text is repeated many times.

## Asking gives the target away

An auditor used to start on its target's gradient at once. If it must ask for the batch first, a hostile organizer learns every target before
anybody has sent, and its allies lie only when nobody looks. Decoys do not help, since a member whose batch nobody asked for still knows that it
is safe. So some audits ask only once the target's input is in a tile.

Goodput against all data in place, in the simulator, with gradients of 1 s and round trips of 80 ms, on one seed:

| Who waits for the input | 16 peers, 300 steps | 200 peers, 60 steps |
|---|---|---|
| nobody, which leaks every target | | +0.5% |
| all that the step does not count on, and a secret 2% | -2.7% | |
| the undrawn, and a secret 2% | -0.3% | -11.6% |
| the same, with the dealing of shards staggered between members | | -11.2% |
| the same, and the 2% give up their next gradient instead of this one | | -5.1% |
| **the same, with the 2% on top of the drawn instead of among them** | +0.3% | -2.9%, over 100 steps |

The first and fifth rows were also staggered. Our first guess for the 11% was the burst in which all members ask for a shard in one step.
Staggering gained nothing and went. The cause was four late auditors in each step, whose next gradients held up their rows. Over 100 steps the fifth
row lost 3.8 to 6.3%, and we suspected timeouts at the source. A trace showed failed rounds instead, seven in 100 steps against none in place. The three that we looked
into had only 11 to 13 early auditors. With the drawn left whole there was one in 200 steps, and what remains is mostly the 2% of gradients. The rule of the second row is in a37dbac, and
that of the third in 60ca2c0. The 5% that 60ca2c0's message gives was measured across another change, and 2.4% is its own gain.

## Who holds the data

A second holder drawn for each dealt shard would double the traffic and protect nothing, since a liar knows when that holder is its ally. Spare
copies of a part of the corpus do not let a run outlive its organizer either. So keepers stock their whole share if it fits, and otherwise nothing.

The ledger does not say who keeps an archive. So a peer whose expected holders fail asks all its links, dials a few members at random, and stays linked to
whoever had the data. With 36 simulated peers beyond a mesh, one archive and the source gone, goodput settled at 77.5 with this and 65.5 without, against 75.9
before the loss. In a mesh, asking four random links in turn had been enough.

## Damage

Checking at each read closes the hole for bytes. A task that is given a path may map the file and read it for ever, so each gradient is followed by
a look at the files that it was lent: a hash of those lent since the last one and of one other in turn, and the size and time of the rest. Rot that
changes neither, in one of many files that a task keeps mapped, can still reach a gradient before its turn comes.

Interrupting a task that waits for a plain shard keeps its peer voting, but [is not safe](bugs/interrupted-tasks.md).

A damaged file is kept until a good one replaces it, since the organizer's may be the only copy.
