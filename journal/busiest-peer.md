# Nobody carries the whole swarm

**Reversed.** The gateways went with format 6, and only the batches remain. [Collectors without hubs](hubs.md) has the present routes.

## The problem

With 15% dialable, the busiest of 240 simulated members read 39,200 messages in a calm step, and each relay was linked to everybody. The aim for 10,000 members is 20,000 messages and 1,000 links.
We counted the messages of 120 members by kind. We had suspected polls and votes.

| Reader | Messages | Most of them |
|---|---|---|
| The median peer | 770 | 430 attestations: each tile's owner passed on about 15, one at a time |
| A leader behind NAT | 21,800 | 11,000 reports of tiles, 6,100 claims and 2,500 votes, since each came through about 12 relays |

## Messages

An owner now sends a tile's attestations as one message. Each signature is still checked.

A relay passes on the first statement for a member at once, and joins those that follow within a short hold (`net/batches`). The hold is about a quarter of the time that the leader would need to read them singly, and at most a 64th of a step.
Small swarms hold nothing. A batch has each body once, and its reader skips the copies by a lookup. New statements have a quota for each relay, since a batch escapes the link's limit on frames.

`benchmarks/busiest.py`, one calm step:

| Members, and the share that is dialable | The median, before | After | The busiest, before | After |
|---|---|---|---|---|
| 60, 15% | 340 | 162 | 2,100 | 864 |
| 120, 15% | 773 | 381 | 21,800 | 2,415 |
| 240, 15% | | 433 | 39,200 | 2,975 |
| 1,100, 28%, the second step | | 635 | | 4,871 |

The median gains by the attestations, and the busiest by the batches. That is now a relay.
**A leader still gets a few statements from every member, so its bytes and lookups grow with the swarm.** Only its messages do not.

| Not built | Why |
|---|---|
| Sums of reports and claims, as of votes | It would end that growth. But each needs a BLS signature, a pairing check at four collectors, and a way back to single ones when they differ |
| One BLS signature for a tile's attesters | A pairing check costs as much as 20 of the signatures that it would replace |
| Fewer relays at first, and more after a silence | A relay that drops one victim's votes causes no silence that the victim can see |

## Links

Beyond a star, each cell has gateways among its column's dialable members. Where few are dialable, each of them served most rows, so such swarms stayed stars.
Now, above 1,000 members, a *band* of committees pools its gateways. A gateway is linked to its band and to a few rows, and has the fewest links when both have as many members. Each pair has as many relays as before.

The most links in one layout, from the routes alone. In brackets, with the links for tiles if nobody can punch.

| Dialable | Relays for a pair | 1,800 members | 4,000 | 10,000 |
|---|---|---|---|---|
| 50% | 3 | 210 (296) | 315 (445) | 500 (705) |
| 28%: the attackers, and 15% of the honest | 5 | 330 (498) | 500 (755) | 794 (1,199) |
| 20% | 11 | 509 (697) | 729 (1,033) | 1,260 (1,751) |
| 15%, as in c781fcdd | 16 | 613 (863) | 947 (1,356) | 1,544 (2,210) |

If each pair of n members has w of R relays in common, some relay has n√(w/R) links. At 10,000 that is 420, 740 and 1,030 for the last three rows.

**The last row was taken back.** There all but one of the relays may be hostile, and a run is promised to need only that one, who must then be linked to everybody.
We had guessed that no large swarm survives that case anyway. But a star of 420 members, with 63 hostile relays under `purge` and one honest one, made five steps in 367 s.
A pooled run of the same case had not ended after twice the processor time, and was stopped. So swarms with under about 18% dialable stay stars.

With 320 members, of whom 41 honest and 48 lurking were dialable, five steps took 112 s when pooled and 102 s in a star, and the last three took 25 s and 24 s. That is one seed.

**Still open.** In the simulated 1,100, the busiest peer had 891 links after its second step, where one layout explains about 400. A peer also links to its neighbours in a coming layout, which is the likely cause. Among 1,800 the busiest had 1,443 links and read 23,165 messages, so both aims are missed well before 10,000.
Counted from the routes and tiles of 1,800 alone, one layout gives the busiest 371 to 497 links, two in a row 672 to 861, and three 894 to 1,125. So two layouts do not explain that figure, and links that outlast their layout in a run's first steps may. No cure was tried.
