# Credit

**Changed in part.** Credit is still kept in the ledger. The credit for checks and juries went with format 6, since the members of [a crew](ring-rules.md) all do the same work.

## The problem

At 5bb052e checking earned nothing, although it took 79% of the volunteers' time in a run of rounds, and `status` told a peer that trained 7% of the time that "100% of your work" was used. At dda24482 a migration still set the leaderboard to zero.

Reading the rule for training showed two more faults. It took a member's size of batch from its last announcement, and not from the gradient, so a debt of an eighth could earn a whole batch. And a round of 32 batches earned one.

## Checks

Blocks hold no checks, since each committee reads those of its own arc. These options were compared by reasoning.

| The block holds | Why not |
|---|---|
| nothing: each line's front gets the credit | The silent would earn what their stand-ins did |
| each root's checkers | 22 KB with 1,000 members on early lines |
| one total for each member | No committee has seen all of a member's checks, so none could refuse a false total |
| one bitmap of those who did their duty | The rules would need the coins of late lines, and a stand-in has no duty |
| one drawn arc, multiplied up | It is right only on average |
| a bitmap and the amounts for each arc | chosen |

A voter prevotes only if it has seen reports for all that its arc credits. A report counts only near the front of its line, or 150 allies could all sign for one computation.

In seven simulated steps of 100 calm members, all 3,500 checks were credited. That took 210 to 320 bytes of a block of 13,000, 0.3 ms of each voter and 2.5 ms of the leader.

A copied root is found out by its tag, but after the step that credited it, and perhaps not the first time. So that conviction takes all of the member's credit for checks. A wrong gradient of its own takes none, since it earned none.

## Jurors

A ballot shows no work: whoever finds against every refuted member is nearly always right. These options were compared by reasoning.

| A juror earns | Why not |
|---|---|
| by signing the verdict | Those who guess would be first, and would earn most |
| by signing a secret of the gradient together with its finding | In float64 honest secrets differ now and then, which would hang juries |
| with a tag of its own in the block, as a checker does | Nobody computes that gradient again, so nobody would test the tags |
| by showing the leader the tag that enough jurors for a verdict have shown | chosen |

The ledger takes the leader's word for that, since a hostile leader could hand the tag to its allies anyway. Allies can raise cases for their friends, but an honest leader credits those only for a gradient that they have computed.
Two examiners may both be hostile, so their tags prove nothing.

## Successors and migrations

Credit counts batches, so a successor with another batch scales it by the tokens in one. A founder can write any credit, and a follower is told if its own ledger differs.

Earlier formats kept no credit, so `migrate` adds up their blocks, with a batch or round for each audit note. It reads only the last run. Members keep different earlier runs, and must all found the same successor.

## Time

The shell times the jobs of the model's queue, so the shares hold whatever the protocol does, wasted work included. Events for each gradient would have counted the time that it stood in the queue.
