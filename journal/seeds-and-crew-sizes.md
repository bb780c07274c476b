# Seeds without drawers, and crews with members to spare

**Status: current.** [Where the time goes](where-the-time-goes.md) has the runs on many machines that led to this. Revision 2 has [other rules](guests-in-the-ring.md) for the pace, for calls and for spare members.

## The problem

A ring's seed was the hash of its drawers' signatures, and every one of them had to sign. The first ring had f + 1 = 271 drawers among 1,800 members. In two runs on real peers no call succeeded, although nobody attacked. Attackers could also have refused 270 calls in a row, one each.

## The first ring

We took the proposal to shuffle it by a hash, and to pay for 2^128 orders. Attacking it first showed one hole. If the hash covers only the members' numbers and the run's id, then attackers can work out the order before anybody has joined, and join at neighbouring numbers. So it covers the members' keys, and also f. Each order that anybody looks at then costs a hash, and fixes whose key stands where.

The bound holds for all hashed rings of a run together, since it counts hashes and not rings. So they share one small allowance, and a new one is free at any time. That also makes it the ring to fall back on after three setbacks. Its crews have 55 members among 1,800, and 46 among 400. Up to about 260 members a plain ring is as good.

## Later seeds

| Option | What it costs | Verdict |
|---|---|---|
| Keep the drawers, who are the first crew | With 55 drawers, 15% who withhold fail nearly every call, for up to 270 calls | Rejected |
| Let any enough of them make a seed, and pay for the choices | Four spare drawers of 19 are 2^12 choices, or four more signers in every crew, even without attackers | Rejected |
| Let any one of many crews draw | The same idea as the next, with entries, a deadline and a closing of its own | Rejected |
| **Use the signature of a certified update** | Nothing is sent for it | Chosen |

A certificate is already a unique signature with an honest signer, which nobody knows before the try opens. So the call opens with a try, and any crew's certificate is a seed. Attackers can choose among the certificates, and the ring pays for that. It pays by the certificate that it really got: a factor of 2 for the first crew's whole one, and more for later crews or missing members. This deleted the entry `Draw`, the drawers, their deadline, their closing and the rule of four calls.

| Signers needed at the first call, if the seed costs a factor of | 1 | 2 | 2^4 | 2^8 | 2^16 | 2^50 |
|---|--:|--:|--:|--:|--:|--:|
| 100 members | 7 | 8 | 8 | 10 | 12 | 16 |
| 1,800 members | 9 | 10 | 11 | 12 | 15 | 27 |

That table uses the old allowance. Calls no longer fail often, so each now takes twice the share, and the first rings are as before. **Later rings got slightly worse:** the hundredth needs 10 signers among 100, where it needed 9, and the ten-thousandth one or two more.

A block checks only the sum of its tallies' signatures, and a leader could move a point from one to another. So a tally that would become the seed is also checked by itself. The order of leaders cannot pay for a choice of seeds, so it [takes only the cheapest](bugs/leader-picks-its-successors.md).

## Getting ready

| Option | Result |
|---|---|
| Members that are not ready draw lots | This limits no other flood, such as consents to an amendment |
| Fixed turns by member number, while blocks are full | A turn that a leader missed came again only nine blocks later. The first ring came after 42 s, and the last member was ready after 167 s |
| **Turns, whose number shrinks with the members that are not ready** | The first ring came after 24 s, and all were ready after 39 s. This run had twice the cores |
| One summed signature for each class of stated time | Not built. It would take one block in place of nine. But every member announces its version and whether it punches anyway, and each class costs every collector a sum. It is the next step beyond about 5,000 members |

The first ring now waits for four fifths of the voters, for at most about f seconds. Before, `home-attacked` began with a ring of the first 28 of its 100 members.

A member that stated 401 ms in a ring with a pace of 375 ms was left out until the next ring, which can take an hour. A ring now allows a fifth more than its pace. Only a run's first rings allow twice as much. In the ledger of 1,800 real peers, a new ring would have looked 1.3 to 1.9 times better after each step if all rings did, so every try would have called for one.

## Fewer and larger crews

With the smallest crews, 1,800 members form 130 or more. That has two costs, which we had not expected to be larger than the copies of a quick batch.

- **Messages.** A member sends about 12 for each crew in a step.
- **Closings.** Among so many crews, one always has a member that is late or gone. The try then waits for its deadline and four more blocks, about 15 s in all.

So a ring has a least size for its crews. It balances a job's time against 160 ms for each crew, which gives about 65 crews of 27 for `collective`. They are enough with six or seven members missing. Swarms of under 200 members, runs with rounds and runs with slow batches are not affected.

| 400 simulated members, the third step | Crews | Messages for each member | Step, s |
|---|--:|--:|--:|
| The smallest crews | 44 | 650 | 5.5 |
| 100 ms for each crew | 36 | 565 | 5.7 |
| 250 ms for each crew | 25 | 468 | 5.7 |

The simulator has no processor time, so it shows only what this costs. On real peers it came together with a new exchange and more cores, and its gain there was not measured by itself. With 100 ms, and so crews of 21 with gaps, one of three attacked steps still needed a closing. That is why we chose 160.

A certificate leaves as soon as it has enough signers, so about half of such a crew is missing from it. Each of them would have sent its own share for credit. Now one of them sends the sum of all, which is also a much cheaper seed.

### Where batches are slow

There the balance gives the smallest crews. Under attack some of them failed in every step of `far-attacked`, so every step waited for its deadline. Crews of a large swarm now get a spare member for each fortieth of the ring that has a miss, up to three. That needs no new state, and a calm swarm pays nothing.

By itself it raised `far-attacked` from 11.9 to 15.4 batches a second, from step 6 on. It has two costs. Attackers can keep the crews large by taking some misses every 128 steps, and those who withhold in a crew that succeeds get no miss. We had estimated 18 to 21, but forgot that gaps in the ring make such crews larger still.

## Blocks for seats

A leader proposed 0.5 s after the last block whenever a seat was about to change. Among 1,800 members with turnover that is always, so blocks came every 2 s. No leader then had the time to collect a quorum's `Stored`, and one step waited 12 s and five blocks for it. The wait now grows by 5 ms for each voter.
