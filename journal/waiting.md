# How long to wait, and for whom

**Reversed.** Format 7 has none of these waits. In [crews on a ring](ring-rules.md), a phase ends when its work is certified, or at a deadline that a quorum has signed.

## The problem

Three waits in a step have no natural end: an owner's for inputs, a member's for tiles, and anyone's for a
slice. A fixed timeout is wrong by a factor of 300 between a rack and a home link. Waiting for a fixed share
throws away honest work when all is calm.

## The first rule

A wait closes when everybody who was recently punctual has arrived. The clock starts only when half of the
others are in, so attackers can neither start it nor hold it. From then on the grace is a share of the time
that this half took, and it shrinks once most are in. A peer that is often late is not waited for until it has
been on time for a while. The leader adds no wait of its own.
[Records of lateness](#waiting-by-each-peers-record) have since replaced the points and the grace.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Time runs from when I begin the height | A peer that was slow to apply the last step finds half of the inputs waiting, measures no time, and closes at once. At 300 ms round trips, 10 peers used 9.6 gradients | It runs from the last commit, and counts as at least an eighth of a step: 10.0 of 10 |
| 8 peers on home links use only half of their gradients because half of a group may count as tardy | Allowing only a third changed nothing. The cause was stand-in owners: see tile-duty.md | A third, since a quorum needs the rest anyway |
| Any neighbour is as good a source as another | With 15% frozen, most fetches met a frozen source sooner or later. In the simulator at 200 peers, without resting owners, the wait from prevote to certificate was 1.6 s, against 0.1 s when calm | Peers that were heard from in this height, and have not timed out, get three sweeps before any other is asked |
| Keepalives are free | At 1,000 processes on one machine a step takes 9 s, and keepalives every 3 s were 155 of a peer's 330 packets | Every 5 s |
| An evaluation can follow the optimizer step | It won the race against the next gradient, and the evaluating peer had 88 to 90% of its gradients used | It follows the gradient |

## A peer that is late every other step

At first two misses in a row made a peer tardy, and one arrival cleared it. The `selective` attacker draws afresh
at each step whom it talks to, so it was mostly waited for in full. Now a miss adds two points and an arrival takes
one off. Simulated at 200 peers with 15% attackers and uplinks as the limit, in honest share a second on three
seeds (0.86 when calm):

| Attack | Misses in a row | Points |
|---|---|---|
| `selective` | 0.44, 0.42, 0.39 | 0.51, 0.48, 0.42 |
| `unpunishable` | 0.46, 0.41, 0.43 | 0.48, 0.43, 0.47 |

Points also keep out honest peers that are only just in time. In the simulator, home links used 2 to 6 points fewer
gradients at the same goodput. A clean slate for a peer whose message came late, but came, won back about half of that.
On real processes we could not see the loss: with a clean slate at every timely arrival, ten runs each used 84% and
91% at 8 and 32 peers, against 85% and 90% with points. So the points stayed. Doubling the wait for inputs and
lengthening that for tiles used 94 to 96%, but cost 6 to 19% of goodput when calm, and 35% under `selective`.

## Waiting for a leader

A failed leader cost a reminder at twice the usual wait and a wish at four times, in whichever phase it failed.
With the checkpoints, that set the p99 step at 1,000 peers. Simulated at 64 peers with relays, steps of 1.7 s and
15% hostile, on two seeds of 55 steps:

| Change | Worst steps under `stall`, s | Rounds lost under `unpunishable` |
|---|---|---|
| Before | 5.5, 3.4 | 7, 1 |
| Wish at three times, and send overdue votes to the next leader as well | 2.9, 2.5 | 5, 13 |
| Also time the wait for slices apart, and resign when a late lock dooms my proposal | 3.1, 2.4 | 3, 4 |

The middle row was a wrong guess. When withheld slices made everybody slow, peers blamed the leader, and a deputy's
late certificate then split the next round as well.

A leader with two proposals split the votes until a timeout. Now whoever sees both passes them on, and all wish at
once. Under `twin-blocks` at 200 peers, that took the rate from 0.41 to 0.78 (one seed).

After a veto, half of a compute-bound swarm could be a whole gradient behind the rest. Tiles closed without them,
the plan had too few contributors, and two rounds timed out: a step of 11.7 s among steps of 1.3 s, in 2 of 6 seeds.
Members now report only once they hold enough contributors or most tiles, and a leader that still sees a thin slice
resigns.

## What attackers cost the machines that steps wait for

Counting bytes at 1,000 peers showed two costs that no simulation had. The neighbours of `greedy` attackers
uploaded 41 to 55 MB a step in place of 17, all in the background lane, which is not free when processors are the
limit. A peer that votes now gets about one aggregate a step from each server. And audits that peers volunteered
after a conviction raised the CPU of a step from 0.18 to 0.23 s, on machines that were not idle at all. A peer now
volunteers only while its machine is under 60% busy.

The ration first went by the ledger alone, so a voter that came back with an empty disk was rationed too. No test
saw it, since it only cost time. `benchmarks/operations.py` did: the peer fetched three aggregates in 10 s, where it
now catches up in 1.5 s. A peer is rationed only once it has voted over its present link.

## Where the CPU goes at 1,000 processes on one machine

112 ms a peer and step at 1M floats, by `perf`: the interpreter 38%, the kernel 19%, BLS 14%, Ed25519 12%,
BLAKE3 4%, our kernels 3%. No Python function has over 4% of its own. With 31 processes a core, each of about
180 messages finds cold caches. We expected arithmetic to matter here and it does not: 100K floats cost 95 ms.
Getting under 70 ms needs fewer messages or a native message path, not tuning.

## A quick leader's own timeout

With uplinks of 5 to 100 Mbit/s, 5 of 20 seeds gave up a round while tiles were on their way. The quickest peer reports first, so as
leader it timed out first, and a leader's wish ends the round for everybody. A gradient made ahead also counted as no work, which left
waits of 0.12 s in steps of 3 s. A longer grace for the leader brought that to 4 of 30, and counting half a step as the least work
to 1 of 30. The second change alone left 4 of 30.

A deputy had half a patience to certify, which is exactly one round trip, so it could lose the race to the wishes. It now has three quarters.

## Waiting by each peer's record

Points told only whether a peer had been late, and not by how much. On home links a sixth of the honest work went unused, and an attacker that came every other step still got the full grace. The failure detector now keeps how late
each part came at the last 8 heights, and each failure for 16. It also holds what were separate strikes for attesters, owners, fetches and catching up.

| Rule | What happened |
|---|---|
| Choose the wait that gains most, if a part is worth 1.5 times its share of a step | On home links 93% was used. A sender one relay away was never worth its hop, and had nothing used |
| Wait for whoever is usually late by at most a quarter of a step (ffd58d0) | 99% was used at the same step time. But a step's time includes its waits, so stragglers lengthened each step by a share of the last. 1,000 real peers took 13 to 17 s in place of 10 |
| Measure in twice the time until half of the tiles are in, and give the missing a wait in proportion to their number (0b562e2) | 1,000 real peers took 11.5 s, and the slowest of 33 columns still reported 2 s after the middle one |
| Also close when nothing has come for three times that wait (10bbfb3) | On home links 97% is used. With twice in place of three times it was 95.5%. **Chosen** |

A relayed part gets a round trip more, since its peer also hears of each height through a relay.

Two faults came from suspecting too readily. An owner that audits in place of contributing has no tile, and its committee held that against it. And one failure made a suspect, which in a slow swarm was everybody. It now takes two,
and a clean record with an owner outweighs the ledger's.

With [laggards](speeds.md#laggards), 20 peers keep 80 to 92% of their goodput under the five attacks that only drop or delay, where they kept 63 to 91% before, of a slower calm rate. The aim of 90% is met only for `silent`.
Part of the loss is the first few steps, before anybody is a laggard, and part is tiles whose two possible attesters are both hostile. Drawing attesters from the other members would save those, but hostile owners
could then make honest members laggards to get an ally more often.

### The rest, traced

Among 20 peers, three attackers may share a committee of seven, where both possible attesters of every fifth tile are hostile. Goodput under `lurk`, on three seeds of 120 steps, against 147 when calm:

| Code | Goodput |
|---|---|
| before | 125, 114, 114 |
| all five changes below | 135, 133, 126 |
| without: such a tile does not go on its owner's record, so the honest do not suspect each other | 134, 128, 125 |
| without: suspects are asked last for a residue too | 135, 129, 127 |
| without: the first commit's timeout goes by the prevotes' wait, not by a second | 135, 126, 126 |
| without: such a tile gets no wait for its habit (not kept) | 134, 131, 127 |
| without: laggards rank behind other suspects as attesters (not kept) | 135, 133, 126 |

The changes overlap, since each ends the same false suspicions. The second also took one seed of `flood` from 117 to 128. Over 200 steps, and with other changes, `waiting.py` then gave `silent` 93%, `flood` 87%, `lurk` 86%, `last-moment` 86% and `selective` 80%.
Closing no tile before it has a third of its row (9ed4bff) later took `lurk` from 131 to 124.

Most of what is left comes from auditors whose first target is absent or a laggard. They compute a second gradient, begin the next height 40 ms late, and are waited for, since no wait is shorter than that.

| Tried | Result |
|---|---|
| Such an auditor gives up its next gradient | Steps were hardly shorter, and goodput fell in 6 of 8 runs. Its own auditors then choose again |
| Volunteers keep to their first target | `selective` 120 against 118, `last-moment` 125 against 127 |
| A third attester where both are laggards | `lurk` 139 and 140, and 2 to 7% more in the other attacks. Not kept: attackers who make honest members laggards would have an ally attest more often, and a prompt input evades it |
