# Evidence and juries

**Reversed.** Format 7 has no accusations and no juries. In [crews on a ring](ring-rules.md), a share that differs from a certified root is the evidence.

The starting design fixed what must hold: a ban needs evidence, no lie is free, and accusations cannot stop the
steps. These are the places where we left its mechanisms, and why. Unless a figure is given, the reason is an
argument and the rival was not built. `hostile-peers.md` has what the attackers then found.

## The proof of audit rides on the prevote

The design had each column sign its slice, and the block carry one certificate per column: 33 more pairings per
peer and step at 1,000 peers. But a peer prevotes only when its own column's slice matches its own recomputation.
So a prevote certificate that holds a majority of each column already is that proof (`Phase.AUDITED`). A block
that is proposed again gets `Phase.REPEATED`, because its new voters may never have had its tiles, and the first
certificate travels with it.

## Secret auditors choose the second audits

The design drew past tiles from a later block's beacon, with the challenge in the ledger. A leader knows its
beacon before anybody else, so the draw is not hidden from its allies, and every draw would cost ledger space in
a calm swarm. Now secretly drawn gradient auditors also recompute their target's whole tile: half of them in a
calm swarm, and all during a watch. A quarter of volunteers do, and a quarter of everybody in an alert. The
ledger sees a challenge only if the owner will not show its inputs.

## Any voter may accuse

The design let only a drawn auditor accuse. But a tile's attester, a column member who sees a wrong slice, and
the examiner of a challenge all find lies without a ticket, and later so did idle volunteers. The ticket was
meant to ration accusations. A false gross accusation costs a ban, which rations them better. The cost is that
all 150 attackers can accuse in one block, so [trials wait in line](trial-cost.md).

## One signature for each slice

The design had one commitment over all C slice hashes. Each tile would then hold C hashes for each of its C
inputs, or a Merkle path for each. With a signature per slice, an accusation is one small statement and one blob.
It costs C signatures of 20 microseconds. The loss: an auditor holds the target's signature for its own column
only, so it checks one slice of a gradient that it computed in full.

## Several cases against one peer

With one case per accused, an ally opens a sham case that hangs, and the liar is safe. We first allowed a second
case after 4 blocks. That was not enough: the leader takes entries in order of arrival, an ally is always first,
and eight allies with cases of 32 blocks can hold the slot for ever. For challenges the 4 blocks outlasted the
3 in which a tile could be challenged at all. The limit for each accused is gone. The limit for each accuser
bounds the total, and a ban closes the other cases against the banned.

## Small accusations never risk a ban

A gap just above `suspend_gap` may be the accuser's own rounding. So an accusation says whether it is gross, and
only a gross one stakes the accuser's seat. A refuted small one suspends the right to accuse, for twice as long
each time. The price is a kind of false accusation that can be repeated: see `cry-wolf` with `gross = false`.

Two gaps in this showed up on reading it as an attacker:

- A gross charge that the jury found merely sloppy cost the accuser nothing. One ally signs a slightly wrong
  input, another overstates it, and each step is vetoed six times. Overstating now counts as a lost case.
- A liar can place its gap on `ban_gap`, where honest machines split between guilty and sloppy, so the jury hangs
  and the honest accuser is suspended. After a first hung jury, those who voted guilty also sign sloppy.

## A fresh gross accusation vetoes the step

A verdict takes two blocks, and what is committed meanwhile stays in the model. So a gross accusation about the
step at hand lets the leader commit an empty block. The accused is benched, and the step is redone while
everybody audits. That is also a way to stall, so it is rationed:

| Limit | Stops |
|---|---|
| no vetoes for 64 blocks after one is refuted | storms of false accusations |
| the same once its jury has sat for 4 blocks | sham cases, whose exhibit does not exist. At first this came only at expiry, which allowed 32 blocks of vetoes |
| only accusers that have never lost a case | the same allies doing it again |
| 6 vetoes a step | real liars who spend their seats one by one |

We considered making voters hold the exhibit before they vote for a veto, which would turn every sham into a ban.
It adds a fetch to each veto, and attackers could still switch vetoes off with a false accusation, so it would
only halve how long they can keep that up.

## The jury's seed

It was the beacon and the accusation's digest. A hostile leader knows the beacon, and its ally can sign
accusations without end until the three examiners of a challenge are all hostile. The seed is now the beacon and
the accuser's id.
