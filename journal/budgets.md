# Budgets for what a peer spends on others

## The problem

Tests of 0.5.0 found ten ways in which one sender made a peer spend without limit. They shared three mistakes.

- A limit counted messages, and a message may have 2 MB.
- A limit held for each sender, and nothing held for all. Among 1,800 members, 270 may lie.
- Memory was freed by the next block, round or try, and a run without a quorum has none.

## The rule

A sender is charged before anything is kept, passed on or done for it. Each budget has a total, and a sender that takes little keeps its part whatever the others do. `protocol/net/budget.py` has the two forms that this takes.

| What | Form | Total at 1,800 members |
|---|---|---|
| Early messages, for a height, a try and a plan | `Keep`, encoded | 16 MB each |
| Digests of the requests that a leader has read | `Keep` | 8 MB |
| Letters that await a receipt | `Keep` | 32 MB and four gradients |
| Relayed statements and letters, ahead of the step | `Flow` | 3/16 of the uplink for all liars, or 0.5 MB/s for one liar while its rate is unknown |
| The same behind the step, and blocks that a peer has had before | `Flow` | as much again |
| Relayed blobs, along with the step's | for each try | two gradients, and two inputs for each sender |
| Queued in the background, and ahead of all else | `node/net/crowd.py` | 256 MB and four blobs, and 128 MB |
| Unread on links that the peer has not asked for | `node/net/crowd.py` | 64 MB and four blobs |
| Reading what neighbours pass on | `node/net/crowd.py` | a reserve for each author on each link, and a fifth of a processor |
| Searches for signed states, and comparisons of ledgers | `Errands` | a fifth of one thread each |

A `Keep` that is full drops the oldest item of its fullest account. A `Flow` gives each account a reserve, and has a common allowance on top. The reserves are sized so that those of the liars add up to the common allowance. Honest members together may therefore use about seven times as much.

## Options that lost

These were weighed by reading and arithmetic, and not built.

- **A fourth lane for relayed bytes.** Peers of 0.5.0 close a link at an unknown lane. It would also do nothing while the uplink's rate is unknown, since the queue is then in the kernel.
- **A limit of a few kB on each letter.** An order for 1,024 parts has 13 kB, and a leader whose relays have no vote sends whole proposals in letters. So a long letter goes behind the step instead.
- **Dropping all that is over the allowance.** An honest burst would then cost a timeout. With a second allowance in the background, it costs nothing on an idle uplink.
- **Letting each sender take a share of what is still free.** That needs no eviction, but liars who come one after another leave a share that falls exponentially with their number.
- **Pausing a sender's link until it has paid.** That loses nothing, but also holds back its votes and blobs.
- **Closing a stranger's link at an unlisted message.** To a peer that is far behind, honest members are strangers. Their messages are ignored instead.

## What the general test found

`tests/protocol/test_greatest_floods.py` builds each message from its type. It first seemed to show a leak of 230 kB in each wave. That was the store of early messages, which takes about twenty waves to fill. The search for it turned up a real one by reading: any voter could open 512 sums with a leader, and add a part for every group to each of them.

A second reading found three more. A short request could draw the last block eighty times a second. Each comparison of ledgers read a page of blocks, outside any budget. And a liar could open two tallies in every column, each of which costs a pairing.

## What it costs the honest

These are simulated seconds for a step, from one seeded run each. Headers take time on the uplinks, which have 20 Mbit/s, and the members without an open port cannot punch.

| Members | With an open port | Floats | 0.5.0 | With budgets |
|--:|--:|--:|--:|--:|
| 7 | 1 | 500,000 | 1.28 | 1.29 |
| 20 | 2 | 5 million | 23.5 | 21.7 |
| 20 | 2 | 100 million | 387 | 302 |
| 60 | 6 | 1 million | 5.96 | 5.68 |
| 110 | 11 | 1 million | 5.98 | 6.20 |

In none of these did an honest statement or letter exceed the first allowance. With 30 members behind one relay and 14 steps a second, 13% went behind the step, none was dropped, and steps took as long as before. No swarm of 1,800 was run: its figures come from `tests/protocol/test_budget.py`, which drives the budgets alone.

## What floods still cost

These are single runs of seven real peers, one of which lies.

| Flood | Uplinks | Share of the calm steps |
|---|---|--:|
| `junk-mail`, `stuff` and `pester` | loopback | 84%, 96% and 72% |
| Parcels of 100 kB to six open ports | capped at 20 Mbit/s | 98% |
| Parcels with blobs of 500 kB to six open ports | capped at 20 Mbit/s | 55% |
| The same blobs to the only open port | 20 Mbit/s, unknown to the peer | 57% |
| Parcels of 20 kB to the only open port | 20 Mbit/s, unknown to the peer | 44% |

A peer that does not know its uplink's rate cannot keep the background out of the kernel's queue. In the last two rows the lines had no delay, and the gauge watches only distant links. The common allowance for that case has since been halved. In one later pair of runs like the last row, that raised the share from 70% to 93%. [Another entry](floods-on-real-swarms.md) has larger swarms.

## What remains

Tallies are bounded by counts and not by bytes. A sum from each of 270 liars for every group took 35 MB for one message while its voters were a set. As bits it takes under 6 MB, so a leader holds at most about 30 MB until its next block. By arithmetic, a crew can be made to hold about 45 MB of shares until its next try.
