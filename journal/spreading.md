# Spreading the aggregate

**Reversed.** Format 7 has no grid and no tiles. [Crews on a ring](ring-rules.md) compute each step, and [offers](offers.md) carry its bytes.

## The problem

Each peer needs every slice, which is 33 Mbit at 10M floats. The owners of its row pushed them, so an uplink of 20 Mbit/s carried as much
as one of 100, and behind NAT a few owners carried everything. Yet every member of a committee computes the same slice.

## Options

A slice takes about as long to send as a round trip, and a peer's whole share of the work fits in a few. That rules out the usual designs on paper.

| Option | Why not |
|---|---|
| Announce, ask, send, as in BitTorrent | Three delays for each hop, and at 1,000 peers 2,000 announcements for each peer and step |
| Servers offer a slot whenever they are idle | The work is over within the first window, so it is a fixed share after all |
| Ask several holders and cancel | Two begin within one round trip, and both send |

So the share must be right before the step begins. A peer asks one source for each slice as the height starts, and the request waits there.
Its row's member in that column sends unasked, so an even swarm needs no requests. Whatever is late goes to the one `Fetcher`.

Simulated with `wide_area.py`, 100 x 10M, 14 steps from a cold start, two seeds, on the tiles of ffd58d0:

| Source | Goodput, `home` | `home-attacked` |
|---|---|---|
| Always the row's member, if linked | 17.5 | |
| The quickest that I have measured, kept until it is 1.4 times slower (8d71bc7) | 18.9 | 6.0 |
| Drawn by the square of the ledger's speed | 18.3 | |
| Drawn by the speed, over the square of the slowness that I have measured | 19.5 | |
| The same with the square of the speed | 19.6 | 6.1 |
| The same, leaving a source that has offered nothing a round trip after the proposal (chosen) | 19.1 | 7.3 |

Seeds differ by 5% on `home`, and by up to 17% under attack. The ledger's speed says what an uplink can do, and only a peer's own timing shows
who serves. The draw keeps the row's member as often as its share allows, which saves requests and evens the load.
A source sends copies beyond a fair share behind its own next inputs, so attackers gain nothing by all asking one peer.

## What lost

Tiles could be spread in two hops, through a few seeds that each serve a few more (`net/sharing.py` in 8d71bc7). Once tiles were small and dealt by
speed, that was 9 to 13% slower than the owner's own push: the second hop cost more than the balance gained.
