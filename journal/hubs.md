# Collectors without hubs

How do votes and letters travel among thousands of members, when most relays may be hostile?

## The problem

In the first peer of format 7, every vote and every signature on a petition went singly to the leader, and every
dialable member was linked to everybody. Among 1,800 members a relay needed 1,799 links. A leader behind NAT would have
read each vote once for each of its five to nine relays.

## What was built

The members are in 32 groups, by their numbers. Each relay serves a few groups, which it draws from its own number, and is
linked to all their members. It serves so many that two groups share five honest relays on average. If two groups share
too few by chance, some relays of one take on the other. So any two members are one relay apart, which letters and polls need.

The first few relays between a group and the leader's group are that group's collectors. They send the leader a sum when two
thirds of the group have signed, and again every 0.1 s while more come. Below two thirds they send one every 0.3 s.
The leader takes the largest valid sum of each group. Proposals and certificates go back through the same relays, and each
member tells four random neighbours of a commit or a timeout.

| Voters | Relays | Groups for a relay | Collectors for a group | Links behind NAT, median | Links of a relay, median and most | Pairs of groups with only hostile collectors | With no honest relay |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 480 | 133 | 9.5 | 5 | 38 | 172, 204 | 4.2% | 0.2% |
| 1,800 | 500 | 5.2 | 5 | 82 | 353, 447 | 5.0% | 0.6% |
| 1,035 of 1,800, at night | 385 | 7.1 | 9 | 86 | 293, 358 | 2.6% | 0.4% |
| 1,800, all dialable | 1,800 | 2.4 | 2 | | 249, 352 | 3.2% | 0.2% |
| 10,000 | 2,000 | 3.7 | 11 | 231 | 1,443, 1,774 | 4.6% | 1.2% |

These are counted from the routes alone, with 15% of the roll hostile and dialable. Training adds about one link for each crew.

## The rival: hubs

The plan had nine fixed collectors for each group, and 16 hubs above them. It was not built, so these are reasons and not measurements.

- A vote would take three hops, and so would the way back. Here each takes two.
- Letters between members that cannot punch need a relay that is linked to both. With nine collectors each, they would have
  taken two relays, and at night both are honest only one time in eleven.
- A hub would be the busiest peer for an hour. Here the leader does that work, and changes with each block.
- A group with bad collectors would have needed state to move on. Here the next leader has other collectors anyway.

## Measurements

`benchmarks/busiest.py` simulates the `collective` case without attackers, on sizes alone. Figures are for one step, as
median and busiest. The processor time is the protocol's, on a loaded machine, plus a fixed price for each faked signature.
It leaves out sockets and arithmetic. Each row is one run of one or two steps.

| Members | Routes | Links | Messages read | kB sent, without blobs | Processor, ms | Step, s |
|--:|---|--:|--:|--:|--:|--:|
| 240 | star | 101, 239 | 440, 1,098 | 27, 324 | 359, 552 | 6.6 |
| 240 | grid | 69, 145 | 448, 1,151 | 31, 488 | 387, 575 | 6.7 |
| 480 | star | 185, 479 | 711, 2,459 | 43, 1,630 | 695, 1,341 | 7.3 |
| 480 | grid | not counted | 723, 2,356 | 48, 1,604 | 704, 1,220 | 7.5 |

At these sizes the grid saves links and little else. Both keep the busiest within twice the median's processor time, largely because every peer
must check the same blocks. All four rows have the sparing offers that are described below. With 160 members those alone took the messages
from 998 and 2,296 to 800 and 1,952, and the step stayed at 8.2 to 8.3 s.

Among 1,800 simulated members, the collectors sent the leader about 800 sums for a block's two votes. The star would send it 3,600 votes, or 18,000 behind NAT.
Eighty-one seeded fault schedules of 16 to 24 peers, forced onto a grid of three groups, broke no promise.

Sixty real peers on one machine, with nine `mixed` attackers, 60% of the honest behind NAT and `mesh_peers = 20`, made 12 steps
on the grid. No try failed, no block needed a second round, and no promise was broken.

## Wrong guesses

- **Votes were not the largest cost.** Offers, their answers and the letters that carry them were about 80% of all messages. Each
  member offered every slice to every neighbour, as fast as answers came. With over 24 neighbours it now offers other crews only what
  it has made, and only over direct links. It leaves a member that declines alone for an eighth of a wait, and asks linked makers first.
- **The grid is not better from 100 members on.** It adds six hops to a block. With 200 dialable members 100 ms apart, a simulated
  step took 4.4 s on the grid and 2.6 s in the star. So the star lasts to three times `mesh_peers`. The best place for that border was not measured.
- **Random groups are not enough.** Among 1,800 dialable members some pair of groups shared no relay at all, and a broadcast missed one of them.
- **Copying and hashing the state is cheap.** With 1,800 members and 200 crews, the rules take 20 to 30 ms for a block, apart from pairings.
  Finding a member's neighbours did grow with the swarm for each relayed blob, and is now done once for a try.
- **An announcement is small, but 1,800 are not.** The first block had 187 kB, and a relay sends about 180 copies. A leader now takes
  400,000 / members requests into a block, the longest silent first.
- **A collector can be made to work.** Each sum costs it a pairing, and a liar can sign made-up messages. A voter may cause two sums in a heartbeat.
  Beyond that its statements are passed on unchecked.

## The first ring among 1,800 real peers

The first run agreed on a block every 3 to 10 s, but made one step in 300 s, because it never got a shuffled ring.

- **A closing's blocks were empty.** Its leaders proposed at once, before any entry could reach them, which defeated the closing at every size.
  The same held for a tick that was due when its height began. A leader now waits a round trip for both. It still proposes at once for a complete plan, seed or step.
- **A call of 271 drawers had 0.6 s.** Two calls got 228 and 258 draws. The deadline now grows by 20 ms for each drawer.
- **The first try had one crew of 296, and then of 485.** Its members' shares to each other buried them. If f is 64 or more, the first ring now needs
  2f + 1 free members, and the first four calls are awaited without crews. After those the plain ring serves, since attackers can refuse f calls.

With these changes, 600 simulated members had 37 crews from a shuffled ring in their third block.

## When the relays vanish

The ledger sizes the grid, so it cannot shrink without blocks. If nearly all honest relays vanish at once, too many groups are cut off. After two minutes
without a block everybody therefore falls back to the star, for seven ticks. A shorter wait would add 1,799 links to every relay of a swarm that is merely overloaded.
There is no such fallback before the first block, since founders take minutes to start.

## Open

- Every member still checks two pairings for each crew in a step, which is about 0.6 s among 1,800. They are not checked together.
- A crew's mates take turns to send its certificate, and the leader cannot tell them that it has one. So it may read it from each of them.
- If the first four calls fail, the crews have over f members, all linked with each other. A large swarm with under 2f + 1 free members gets no first ring.
- In the first run of 1,800 real peers, about every fifth block needed a second round. The huge crew's load is the likely cause, but that was not shown.
- Groups and relays follow from members' numbers. Attackers who choose when to join can crowd one group's relays, which [its messages now allow for](hostile-leaders.md).
- Proposals are sent whole to each member by each of its collectors. The busiest peer's upload is therefore many times the median's.
- Only the first step of 1,800 members was simulated, so the busiest peer's load is not known at that size. The reason is that the simulator handles about 5,000 events a second.
