# Hole punching: letting peers behind NAT carry their share

**Changed in part.** The punch still holds. Tiles and their owners went with format 6, and [offers](offers.md) now carry a step's bytes.

## The problem

With 85% of the honest behind NAT, the few dialable peers owned every tile and uploaded nearly everything. Attackers are
always dialable, so they also owned over half of the tiles. In the simulator a9ad0b6 made 2.0 to 3.6 gradients a second
there, against 12 to 14 with everybody dialable, and 0.43 to 0.65 once 15 attackers dropped their duties.

Figures are simulated goodput from `wide_area.py simulate`, at 100 peers with 10M floats on 20 to 100 Mbit/s. One in seven
of those behind NAT can punch with nobody, and a tenth of the other pairs fail. Seeds differ by 10 to 20%. The rest of the
step changed during this work, so compare only within a row.

| Change | Calm, before and after | Attacked | Commit |
|---|---|---|---|
| Punching, offers and letters, against `--punch-odds 0`. One seed | 3.5 to 17.0 | 1.7 to 9.3 | ca521c9, measured at 996f9f1 |
| Relays behind NAT for blobs, with routes that last a layout. One seed | 9.0 to 10.5 | 2.1 to 2.5 | 79f70b6 |
| A relayed blob keeps its lane and is timed by its size. Two seeds | 13.9, 12.1 to 15.3, 13.8 | 7.7, 6.7 to 7.8, 6.7 | d6657cc |
| Lost: send each blob once, and scout for its relay. Two seeds | 17.9, 14.8 to 18.3, 14.0 | 8.3, 9.0 to 9.0, 8.5 | eded62b, undone in c7c430c |

## Who owns

No rule may trust a peer's word about its links, and none may give power for being dialable.

- **Everybody owns, and those who fail rest** needs no word at all. But where nobody can punch, every input would take a
  relay that is probably hostile, until the rests had sorted that out. It was not built.
- **A table of who reaches whom** in the ledger would be n² claims that nobody can check.
- **An offer** is what we do. It earns the same share as an address, so a lie gains nothing that an attacker did not have.
  A peer offers once it has links to a third of its partners, which 15% of hostile partners cannot fake.

A block takes 128 entries, so 1,000 peers that start together need five blocks for their offers.

We first dealt all the willing alike. Some committees then had no dialable member, and a peer that cannot punch had to fetch
their slices after the proposal. It began every step late, and for a whole layout none of its work was used. The
dialable are now dealt first among the willing. Where there are fewer of them than committees, such a peer kept 82 to 91% in the simulator.

Real peers did far worse. With one dialable peer, four that punch and one that cannot, that one's share fell to about 1% after the first
layout or sooner, in 6 of 6 runs with instant gradients. It fell to nothing for whole layouts in 6 of 6 with gradients of 0.05 to 0.4 s. The test passed only because it looked early. We first
blamed a busy machine, and then gradients shorter than a round trip. In truth the peer was linked to no owner of its column, so it got no tiles, and yet
it waited half an exchange for its own result before it fetched the slice. It now fetches at once, and six runs showed 78 to 100%.

## Pairs without a link

A third of the pairs behind NAT have no link, but an input must reach its owner and an auditor must reach a tile's inputs.
Otherwise an honest owner would be accused of withholding them.

- **A circuit in the transport** would hide the gap from the protocol. But a relay's delay would be blamed on the far end, each
  byte would be encrypted twice, and the simulator would need its own copy of the logic.
- **Several relays at once,** as votes take, would cost five uploads for each blob.
- **Another owner** for such a sender would be a dialable one, so attackers would get over half of those inputs.
- **A signed letter with a receipt** is what we do. An earlier entry rejected receipts for votes, since they would double the
  leader's work. Letters are few, and the small ones that arrange punches find the bad relays before a blob takes one.

A relay is blamed only once another has delivered the same letter, or every dead receiver would cost an honest relay its trust.

Two guesses were wrong.

1. A tile's bundle, wanted by an auditor, went through relays ahead of the step, and was sent again whenever it took longer
   than a slice. That was 6 of the 35 MB that a dialable peer uploaded in a step.
2. Where half of the pairs fail and blobs take minutes, we took the copies sent on timeouts for the cause of long steps. Without
   them, twelve such swarms of 8 to 16 peers took 4.4 times a gradient and its upload for a step, against 4.1, and used 71% of
   the work against 74%. The copies stayed.

## The punch

The protocol times it, and the host only opens a port and dials. So the simulator runs the real timing under hostile relays.

| Choice | Why |
|---|---|
| Three neighbours observe each port, and all their answers are tried | over half of the dialable may lie, so a majority would mean nothing |
| Endpoints travel in signed letters | a relay cannot aim a dial. Only a member can, as with its address, and the same waits apply |
| The receipt for the second letter starts the dials | it saves the third message of libp2p's DCUtR |
| A port serves all partners for 3 s, but each only once | a port for each attempt would cost three handshakes a pair, and a router may remember a failed dial |
| The port also listens, and reads only an expected caller | without a NAT between them, two dials never cross. That includes loopback |
| A greeting runs on every endpoint that connects | a liar's own address would otherwise win the race |

Through nftables in network namespaces, punches worked between routers that drop, reset or renumber, and failed where one
draws a random port for each connection. No home router was tried, and there is no punching over IPv6.

## Too large for a star

One run of 1,000 peers, with 150 that relay nothing from the fourth step, took 14.9, 18.7, 14.6, 17.0, 13.9, 13.8 and 11.9 s for its steps.
One of them needed a second round. It ran at eded62b, and was stopped there because a step took three minutes to simulate.

At 996f9f1, 600 peers with 75% behind NAT and 90 such attackers made 25 gradients a second over ten steps, and used 86% of the honest
work: 90% for those that punch, and 73% for those that cannot. The attack's first step took 57 s, and the later ones 12 to 17 s. That start also
cost 29 honest owners a lapse, which is a fault that remains.

## Opening a port

`miniupnpc` is the UPnP client that most peer-to-peer programs use. The libraries for NAT-PMP that we found had had no release for
years. A peer asks only with `--open-port`, since opening a router is the volunteer's decision. It was tested against a mock
that installs real forwarding rules, and no real router.
