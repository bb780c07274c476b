# How the parts of a try travel in format 7

This is the first design, as measured on the modelled links of `tests/protocol/trainers.py`. [Orders that queue at the sender](home-waits.md#the-second-pass) have since replaced its offers, and members now state their uplinks' speeds.

## The problem

Every crew needs one column of every update, and every voter needs every slice. Uplinks differ tenfold, members may lie about their speed, and any neighbour may offer a part and then withhold it.

An earlier prototype compared three ways among 100 members on home links. A step took 10 to 15 s with fixed partners, 3.4 to 4.0 s with shares by speed, and 4.0 to 4.2 s with offers. Shares by speed took 5.1 s once the stated speeds were 25% off. So we built offers, which need no stated speed.

## Decisions

- **The sender finds its uplink's room from confirmations.** The protocol has no sight of the kernel's queues, and a hostile receiver can stall a connection. So a receiver confirms each blob, and the best recent rate of confirmed bytes sets how much may be under way. We did not build the alternative, in which the host reports its queue.
- **Inputs travel before the ledger has certified their roots.** Waiting for the block would put it on every step's critical path. Only an input's makers send it that early, and a receiver drops it if the ledger certifies another root.
- **A request is only a request for an offer.** An overdue part is asked of another holder, which lines it up behind its neighbours' parts. So a flood of requests cannot pass the fair queue.
- **Partners go by the place in the ring, and not by the place in the crew.** One new gap moves the borders of all later crews, which would change nearly every link. In the test among 200 members, five new gaps change under a quarter of them.
- **The wait does not follow the length of the exchange.** Each widening adds a wait to the exchange, so such a wait would grow without end under attack. It follows the time until two thirds of a member's inputs have come.

## A wrong guess: the stated time

A member states its time for a batch, and the ring leaves out those above its pace. We first let it state the whole time from a try's opening to its result, divided by its batches. That covers late slices and late data in one number.

It failed in a calm swarm of 40 equal members. One late download raised a member's time above the pace. Outside the crews it never measured again, so it never came back.

| A member states | Members at work after 10 steps | Seconds for a step |
|---|--:|--:|
| the whole time of its last jobs | 27 | 4.9 |
| its computing time plus its usual lateness, both also measured outside the crews | 40 | 4.3 |

## Under attack

There are 40 members with 40 Mbit/s uplinks and 40 ms of delay. A vector has 4.3 MB, and a batch takes 0.2 s. Each row is one seed, over six steps. No try failed.

| Scene | Seconds for a step | Vectors that a member sends |
|---|--:|--:|
| Calm | 4.3 | 1.6 |
| A quarter have uplinks ten times slower | 5.9 | 2.1, and 0.3 for the slow |
| 15% offer and withhold | 5.9 | 2.4 |
| 15% sign no slice and send nothing | 6.2 | 1.4 |
| 15% send wrong blobs and false signatures | 6.3 | 2.2 |
| 15% talk to only half of the members | 5.9 | 2.6 |
| 15% ask everybody for everything | 4.4 | 1.7 |

## Open

- A member gets about 45 offers in a calm step among 40, for nine blobs. Most are for slices that it already has.
- A member whose machine slows down for a while misses two jobs before it states a longer time. It then sits out for up to 128 steps.
- Downlinks, NAT and relays were not modelled.
