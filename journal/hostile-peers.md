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

## Liars that were never banned

In one run of 101 steps at 1,000 peers, 3 of 51 attackers of provable kinds kept their seats. "Provable" was a label on
the kind, and nothing recorded whether a peer had in fact lied. Attackers now log each lie, and the matrix compares the
banned with those.

| Kind | Why it can stay | Now |
|---|---|---|
| `two-blocks` | one peer in 1,000 leads one of 101 blocks with a chance of a tenth, so it has signed nothing false | not counted as a liar |
| `backdoor`, `decoy` | each lies in one slice of 33, and an auditor compared one: by arithmetic 1.3% a step | [some audits cover every slice](audit-policy.md) |

The matrix found one fault at once. After 150 bans at 1,000 peers, `verify` confirmed 142: the run had ended while the
witness was still fetching the last exhibits. A peer now finishes only once it has them.

Two more came from reading its goodputs. `twin-blocks` had fallen to 47% at 20 peers, because the wait after a prevote
was never timed in calm steps and so kept its first guess of a second. Timing it gave 75%. And on rented machines two thirds of
the 100-peer cells failed to start: outgoing links took ports on which other peers had yet to listen.

[What accusations cost](trial-cost.md) has its own entry.
