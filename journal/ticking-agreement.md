# Ticking agreement

How does a peer of format 7 agree on blocks, when no vote waits for a gradient?

## The problem

In format 6 a prevote waits for the aggregate, so a round's timeout must cover a whole step. Beats, hurries and
handovers grew around that. [The rules of format 7](ring-rules.md) put a step's signatures into entries instead.
`format7/consensus/` therefore needs only the shared `Agreement`, and takes under 900 lines.

## Decisions

| Question | Answer | Why |
|---|---|---|
| What does a voter check beyond the rules? | Only that a tick is no longer than the time that it has measured | Everything else is proved by the entries |
| When does a round time out? | A few round trips after a block is due, times one more than the round. At once if the leader's link is down | Every wait is for small messages |
| When is a block due? | At a tick, in a closing, once a proposal has come, or once the voter has signed a petition | A round ends only by a quorum's votes. If a quorum had signed, so had the leader a quorum. A crew's tally does not count, since a slower crew may still be working |
| Who adds up the votes to leave a round? | The next leader, and with each repeat the one after it | One message for each voter, whoever is dead |
| How does a new leader learn of locks? | Each member's submission carries its lock, and the leader waits one round trip | Otherwise it could miss the lock in every round |
| What may a voter accept after a restart? | One tick of 10 s at once. Only round 0 proposes a longer one | It cannot vouch for time that it has not measured |
| How does a lost disk get its vote back? | Once a block holds a profile with the nonce of its present start | No earlier life can have voted after that block |
| When does a newcomer ask for a seat? | Once its model keeps up | Its seat counts against the quorum that stores each step |

A seal names its block's own voters where they differ from the next, and the weights of its step. So a peer that has
only blocks can check and apply them. The state records each member's last vote, which shows an old disk after a
snapshot.

## What went wrong first

A leader proposed as soon as one member was ready. Among 60 founders, nine blocks then brought in only ten members,
and those were dealt the first two steps: the first took 35 s and the second 33 s, where later ones took 5 s. A leader
now waits one round trip while there is no crew. The first step then takes 6.8 s, and the next four 4.8 s each.

Eight one-line faults were put into the peer to try its tests. Five passed at first: no presence, no wait for the model,
no wait for the seat to go, a leader that ignores locks, and a restart that forgets its votes. Each now fails a test.

## Under attack

These are simulated seconds for a step, over 20 steps and one seed. Two of 14 members are hostile, a batch takes
0.2 s, and a message 20 ms. The attacks are in `lab/attacks/`, and the arithmetic is faked.

| Attack | All can be dialled | Only the hostile and one other can |
|---|--:|--:|
| None | 1.3 | 1.6 |
| They neither propose, vote nor relay | 1.9 | 2.6 |
| They show each certificate to one peer | 1.8 | 2.9 |
| They propose two blocks | 1.5 | 2.0 |
| They leave out every entry | 1.3 | 1.7 |
| They forge their signatures | 1.9 | 3.7 |
| They send garbled copies of all messages | 2.7 | 3.4 |

Seeded schedules of crashes, pauses, partitions, leaves, joins and lost or old disks found no second block, no second
vote and no swarm that failed to heal, in 140 runs without attackers and 60 with them. The largest swarm that was run
had 150 members.

## Not built

- All votes go through the star. There are no collectors or hubs yet.
- If all members but one go away together, the two seats that the rules require have no quorum that is here. So all
  the old seats stay, and a quorum of those must return instead of one member.
