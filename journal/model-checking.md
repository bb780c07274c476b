# Model checking agreement and membership

**Changed in part.** The results for locking and membership still hold. A lost disk now [waits for a block or for its owner](recovery.md#a-lost-disk-waits-for-a-block), since answers alone could fork the ledger once voters change.

## The problem

Our agreement is Tendermint with changes: certificates in place of gossip, locks adopted without a
precommit, voters that change, and a way back for a peer that lost its disk. The published proof covers
none of these. Fault tests sample schedules, and a fork needs about a dozen events in one order. So the
rules are written again in Promela (`tests/model/`), and Spin 6.5.2 tries every schedule at a small size.

The result: locking and membership hold. **The first rule for a lost disk does not.**

To repeat a row, in an empty folder:

    spin -DLOSSES=1 -DFENCED -a PATH/tests/model/agreement.pml
    gcc -O2 -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -m1000000

`pytest tests/model` runs the quick searches and the mutants, in 41 s on one core. "Safe" means a complete
search, without hash compaction. For a fork, the count is the states seen until it was found.

## Locking

The default is 4 voters, 1 of them hostile, 2 blocks and 3 rounds. Every leader may be hostile.

| Switches | Meaning | Result | States |
|---|---|---|---|
| | the rules | safe | 21,077 |
| `ROUNDS=4` | | safe | 227,984 |
| `VOTERS=7 HOSTILE=2` | | safe | 796,831 |
| `CRASHES` | anyone restarts, any number of times; only votes force a write | safe | 116,725 |
| `QUORUM=2` | a smaller quorum | fork | 37 |
| `NO_LOCK` | prevote for anything | fork | 209 |
| `STALE_JUSTIFICATION` | a certificate older than the lock unlocks | fork | 1,597 |
| `LATE_PRECOMMIT` | precommit on adopting a lock | fork | 4,845 |
| `CRASHES VOTE_BEFORE_DISK` | send first, write later | fork | 3,815 |

## A lost disk

### First rule: ask once

The returning peer hears the round and lock of a quorum of the others, adopts the highest lock, and never
votes in a round up to the highest that it heard. All rows have `LOSSES=1` unless they say otherwise.

| Voters | Hostile | Rounds | Result | States | With no rule at all (`NO_RECOVERY`, 2 rounds) |
|---|---|---|---|---|---|
| 4 | 0 | 3 | safe | 8,216,424 | safe, 73,334 |
| 4 | 1 | 2 | **fork** | 30,383 | |
| 4 | 0, `LOSSES=2` one after the other | 2 | **fork** | 1,305,253 | |
| 5 | 1 | 3 | safe | 8,216,424 | the same model as the first row |
| 6 | 1 | 2 | safe | 720,439 | safe, 186,258 |
| 7 | 1 | 2 | safe | 5,613,975 | safe, 997,317 |
| 7 | 2 | 2 | **fork** | 1,100,498 | |

The shortest fork, with honest X, A and C, and hostile B:

1. In round 1, X, A and B prevote v. Only X sees the certificate. It locks and precommits.
2. X loses its disk. A and C truthfully answer "round 1, no lock". X resumes, unlocked.
3. In round 2, X, A and B prevote and precommit w. It commits.
4. C, still in round 1, now sees v's certificate and precommits. X, C and B have committed v too.

The wrong guess was that quorum intersection carries the lock back. It does for a commit that is already
complete, but the others may lock after they answer. The last column is the other surprise: wherever the
rule is safe, so is doing nothing. A peer that lost its disk counts as one more hostile voter, and these
swarms had one to spare. Two quorums share 2q - n voters, and every row forks exactly when hostile voters
plus lost disks in one height reach that number: 2 at n = 4, 3 at n = 5 and 7, and 4 at n = 6.

### Second rule: ask again behind a fence (`FENCED`)

1. Nobody leaves round r on a time-out until a quorum has reached r. So no forgotten vote is more than one
   round ahead of R, the highest round that a quorum of the others reports.
2. The returning peer asks again, and counts only answers from peers that are past round R. Their locks up
   to R are final. It adopts the highest, and sits out the highest round that it has now heard.

| Switches, with `LOSSES=1 FENCED` | Result | States |
|---|---|---|
| 4 voters, 1 hostile, 3 rounds | safe | 4,855,671 |
| `WITNESS`: the returning peer does precommit again | reached | 2,689,529 |
| `ASK_ONCE`: part 1, and sit out one more round | fork | 1,765,720 |
| `NO_GATE`: part 2 alone | safe | 5,801,721 |
| `NO_GATE ROUNDS=4 EARLY_LOSS` | fork | 1,503,487 |
| `ROUNDS=4 EARLY_LOSS` | safe | 10,232,317 |

Both parts are needed, and three rounds were too few to show it for the first. `EARLY_LOSS` narrows the
search, so its "safe" is partial; the full four-round search did not finish in 700 s.
Under this rule the returning peer first votes in round 3, so two-round
searches say little about it and are left out. Losses that overlap in time are not modelled.

### The simple rival: sit out the height

A peer that does not vote again at any height where it may have voted is only a crashed peer, which the
first table covers. It must sit out two heights, since it may have been alone in seeing the last commit.
(The fenced rule must likewise sit out round 1 of the next height. That is reasoning: the model has one
height.) Either rule needs a quorum without the returning peer. At 4 voters that is all three others. At 3
or fewer there is none, so such a swarm can come back only by counting the lost disk as a hostile voter.

## Membership

`handover.pml` has 6 peers, 1 hostile, and 4 heights. Each peer works out the voters from its own chain.
`eviction.pml` has 4 members and 4 windows of 3 blocks.

| Model | Switches | Result | States |
|---|---|---|---|
| handover | joins and evictions two blocks ahead; bans and redraws at the next height | safe | 5,920,999 |
| handover | `OWN_VOTERS`: a block is certified by the voters that it schedules | fork | 13,386 |
| handover | `OWN_CLOCK`: a peer takes up a layout early | fork | 6,393,170 |
| handover | interludes put a layout off, 3 heights | safe | |
| handover | `OWN_EXCHANGE`: a peer puts it off by what it sees of the exchange | fork | |
| eviction | the rules | safe | 83,889 |
| eviction | `LAST_BLOCK_ONLY` | a live member is evicted | 1,779 |
| eviction | `NO_GRACE`: judged on blocks from before it joined | a live member is evicted | 64,389 |
| eviction | `INCOMPLETE_BLOCK` | a live member is evicted | 394 |
| eviction | `NO_CAP` | too many go at once | 1,061 |

"The window has an honest leader" is too loose. The window needs a committed block that an honest leader
*wrote* after the presence reached it. Proposing a hostile leader's locked block again does not count. So
this property, unlike agreement, depends on timing, and readmission is what makes a mistake cheap.

## Making the search fit

Hostile votes and the network have no state: hostile voters have signed everything, and votes are tallies
that only grow. Honest voters are kept sorted. Dropping tallies that can no longer reach a quorum took the
default search from 99,060 states to 21,077, and brought `CRASHES` from over 40 s to 1 s. Guessing the
rounds of the two commits first, and recording no other precommits, looked like a saving and was a loss:
71,076 states, since the prevotes are searched again for each guess.

## What this does not show

The models are written from the rules, not generated from the code. They check safety only, not progress.
They take signatures as unforgeable, an answer to a returning peer as fresh (it needs a nonce), and the
hostile share of every layout as under a third. Evicting honest members raises that share.

## The seats and stored steps of format 7

`seats.pml` has four members, or five of whom one is hostile. `stored.pml` has five, one of them hostile, with two tries and three lists of voters. The mutants are explained in the models.

| Model | Switches | Result | States |
|---|---|---|---|
| seats | | safe | 30,849 |
| seats | `DEAD=1` | safe | 27 |
| seats | `HOSTILE=1` | safe | 33,318 |
| seats | `HOSTILE=1`, with `OWN_VOTERS` or `NO_FLOOR` | fork | 13 and 1,125 |
| seats | `ONE_SEAT` | one voter of two members | 102 |
| seats | `DEAD=1 ANY_HEARD`, and `GO_EARLY` | stranded | 4 and 177 |
| stored | | safe | 318,817 |
| stored | each of six mutants | most honest voters lack the step | 681 to 6,455 |

The seats' model has no newcomers, and its hostile member always votes. Its leavers wait as long as they have a seat, while a real one stops at once if the run cannot spare it. A run that had shrunk to one member keeps one voter until a second is there. The other model does not show that later voters get the step, which is the leavers' duty.

## Models that went with format 6

`handover.pml` and `eviction.pml` described layouts and their windows, and 0286e299 has them. `seats.pml` now covers a change of voters. `roll.pml` and `lifecycle.pml` stay, because the floor of seats, expiry and the rule for lost disks still hold. They call a change of seats a layout, and leave out that it takes effect two blocks later.
