# Building attackers, and what they found

## Hooks around an honest peer

An attacker has to stay in step with the swarm to be dangerous, so it is the honest peer with hooks on its jobs,
its signatures and its messages. The alternatives were flags in the production code, or a second implementation
of the protocol. The hooks reach into two private places (the planner, and a language model's corpus), which we
accepted to keep every trace of them out of `protocol` and `node`.

Two attackers were at first too weak to mean anything:

- On real processes `little-is-enough` was never banned. Its seven gradients went through the scenario's
  slowdown, so it was always late and never lied. Attackers now call the task directly.
- `usurp` first withheld all its commit votes, and so was never seen alive and never led: 1 block of 152.

## Running the textbook attacks found nothing

Every gradient attack, wrong tiles, wrong slices and false accusations ended in the right bans the first time
the jury code ran. The faults came from reading the rules as an attacker and then writing that attacker.

| Fault | Evidence before the fix | Fix |
|---|---|---|
| Auditors took the first tile that held their target, attested or not | `decoy` shows a clean tile, then the poisoned one under another start-up number: 0 of 3 banned in 20 steps, against 3 of 3 after | audit attested tiles, and audit again if the plan names another |
| One peer could tell everybody that the leader was unreachable | `bounce`: 80 failed rounds in 20 steps | both relays must say so |
| An owner dropped its inputs in the block that challenged it | `challenger` got 3 honest owners suspended | the holder keeps exhibits while the case is open |
| After the last step, a new leader proposed before the ballots reached it | `mixed`: 45 failed rounds, 3 liars free, 5 honest accusers suspended | the leader rests from the start of its round |
| A leader chose the list from which the next leader was drawn | `usurp`, 100 peers: 31 hostile leaders in a row, 39 of 72 blocks. With a lot for each peer, 15 of 72 | each peer's rank depends only on the beacon and its id |
| A leader chose which allies left, knowing the beacon that would deal the rest | `layout_grinding.py`: a column falls for 100 of 100 beacons at 1,000 peers, 13 at 200 and none at 100 | the roster is fixed up to 14 blocks before its deal |
| A forced redraw cannot wait for a later beacon, and dealt the dialable first | by reading: after four hostile leaders in a row, 5e-4 in each block, allies could hide their addresses to steer it | it goes by who was dialable at the last deal (e2800a6) |
| Records ignored trailing fields | by reading: a padded input is too large to accuse | unknown fields are refused, and a tile's inputs have a size limit |
| A tile could name a peer that had not joined yet | by reading: it is wrong when the examiner accuses and right when the jury sits | such a tile cannot be challenged or accused |

The layout was nearly dismissed. 180,000 random choices of leavers at 200 peers captured nothing, because few of
them are independent. But each leaver shifts all later peers by one place, which makes the best choice a
longest-path problem that takes milliseconds.

## Lying is not needed

The largest lasting bias has no false statement in it. A slow peer may declare a smaller batch, and an attacker
can compute all eight sizes and send the one that leans its way. On the synthetic task that did no more than
withholding (0.031 against 0.032 standard deviations of a batch), because there every size has the same noise,
scaled. We would have missed it without the text task, where it is 0.177 against 0.033. Scaling each gradient by
its share of a batch brought it to 0.091 in a trial. Fixing each peer's size in advance would leave only withholding.

## What accusations cost

A trial costs each juror one gradient, and below 60 peers everybody is a juror. So the cost of a storm depends on
whether processors are idle. With 50 ms gradients it is hidden. With 1 s gradients, 40 peers and 6 accusers it took
13% of a 40-step run, once, and then all six were banned. We did not make jurors skip their own gradient as auditors
do: the whole of a small swarm would skip.
