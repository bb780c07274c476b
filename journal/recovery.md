# Coming back: restarts, lost disks and old disks

## The problem

[Model checking](model-checking.md) showed that a voter that forgets its promises is one more hostile voter,
and that asking the others once does not cure it. The first code had a timeout for a rule: sit out, and after
three failed rounds vote anyway. That made safety depend on a clock, and it had three more holes, all found by
reading:

- It asked only neighbours. Behind NAT that can be two peers, and if one of them is dead the peer never
  resumes, although nine of ten voters are up.
- A sole founder that lost its disk was the whole quorum of its empty ledger, and began a second one.
- The first saved vote erased the mark of the loss, so a second crash hid it.

## Whom to ask

| Option | Verdict |
|---|---|
| Neighbours, widened at random while stuck | A sample, so only probably right, and no help to a peer that cannot be dialled |
| Put a fresh nonce in the ledger and wait for it | Proof against any number of liars, but it costs two or three steps, and a paused swarm needs another rule anyway |
| Poll every voter through the relays, with signed answers | Chosen: one rule at every size. In the simulator, 100 peers in relay mode are back in their second step, as in a mesh |

Only the last was built. The first two fell on paper. One exception remains: at height 0, a peer with 24 or
more neighbours asks only them, or a thousand founders would sign a million answers to say nothing.

## How many answers

Insisting on a quorum of peers that kept their disks stalls for good once a third have lost them. The least that
is safe is `fewest_witnesses`: enough to meet, beyond the 15%, both any quorum and any majority of honest
holders. That is 2 of 4, 4 of 7 and 58 of 100. A peer holds out for the full quorum for 2 s, as slack.

With fewer witnesses still, it waits until everybody has answered. One silent voter then pauses the swarm for
ever. We chose that over going on: the silent one may be honest, and hold the only copy of the last block.

## When to vote

Sitting out two heights is safe and simple, but three voters have no quorum without the one. So it is the rule,
and the model's fence is the way out. The fence needs two things that the code lacked: a round is on disk before
its holder wishes to leave it, and the mark of a loss lasts until the doubtful heights are over.

A peer that is merely behind cannot tell itself from an old copy, so it is fenced too. That is the usual state
of half the swarm after a power cut, and rounds lost to timeouts would make every such restart slow. So a peer
says which rounds it sits out, and when those and the dead leave no quorum, everybody wishes at once.

A peer that is behind still counts as a witness. If it did not, two-thirds coming back would not be enough.
The price is that an old copy uses up one voter of slack. The schedules allow one at a time.

## What the schedules found

No fork, and no lost step. Every failure was of progress:

| Failure | Cause | Cure |
|---|---|---|
| An honest leader's block was invalid (3 of the first 240) | A presence was judged after the block's own parent certificate had made it needless | Judge it before |
| Rounds of 30 s, at steps of 2 s | The fallback for tiles was a multiple of the step time, which included the fallback | Time it from tiles that came |
| A timeout of 361 s | Back-off counted skipped rounds and redraws, on top of a wait that included the fallback | Count only timeouts; redraw at once if a column is gone |
| 21 s to resume after a pause | The needed voter had just restarted, and guessed 3 s for a step of 0.15 s | Take the neighbours' median |
| Leavers never left | The last dialable peer kept its seat, and was also first in line to go | The dialable go last |
| A newcomer was never admitted | It kept asking lively peers, all of which had left | Ask voters |
| Rounds failed for ever (2 in 10,000) | Attackers that a column needed claimed its slice and spoiled their votes. Each leader proposed, so none redrew | Redraw after two proposed steps have failed |
| Killing 10 of 100 cost 2.95 steps | Five of the dead sat in one column, and it waited for tiles whose auditors were both dead | Excuse those owners |

## Testing the tester

Nine broken builds are caught. The one without abstention survived about 200 s of schedules, because a second
vote needs the same round to be led twice. Random instants almost never do that. So two faults now wait for an
event: `ambush` cuts off the few that have seen a certificate, and `relapse` wipes a voter as its vote leaves and
restarts the rest. That build then failed at the second seed.

## Not done

- Peers that lose power leave their links open for 14 s (10 in the simulator), and gathers need two strikes each to drop
  them. A tenth of 100 peers lost that way cost 3.4 to 5.8 steps, against under 1 for a kill.
- Timeouts can stay long after a fault: 20 to 40 s after a pause before the first step was timed. The slowest
  schedules take 100 to 400 s to heal, against a median of 2 s.
- A checkpoint that takes longer to download than the others keep history is never finished. A lease would
  cure that, and would let a stranger overrun everybody's disk budget.
