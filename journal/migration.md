# Migration

## The problem

Run format 4 changes the membership rules, the rounding and the way that batches are drawn. A folder of format 3 must still
open whole and train on, and the running protocol must keep no code for the old rules.

A peer stores a checkpoint every 32 steps and the packed aggregates since. So its latest parameters exist only as the result
of the old arithmetic. Its members and bans exist only as the result of the old rules, since the cached state may be 32 blocks
old and may be missing.

## Reading the old folder

| Option | Size | Outcome |
|---|---|---|
| Keep the old rules and C kernels under another name | about 1,400 lines of rules, and a second extension | not built: a second protocol in the tree |
| Follow only members, voters and bans, and redo the optimizer step in NumPy | about 550 lines | chosen |

A committed block obeys the rules, so the reader applies them without checking them. It checks only each block's place in
the chain and its certificates, against the voters of that height. It does not check that an audit certificate holds a majority
of each column, which would need the deal of each grid.

Both halves were compared with the released code:

- The NumPy step gave the kernels' bytes, parameters and moments, in 300 of 300 random cases of four steps: 1 to 600,000
  floats, 1 to 31 columns, 1 to 8 bits, both optimizers, with and without projection. It takes 0.75 CPU-seconds a step at 10M floats.
  I expected the order of the float32 sums in the projection to need several tries. Copying that order from the source was enough.
- The reader had the same voters, bans and addresses at all 4,405 blocks of 450 fault schedules, with 62 bans and 210 changes of voters.

## Agreeing on the successor

Following has since been [simplified](successors-claim-nothing.md).

The peers migrate alone and offline, and must arrive at one run.

| Option | Why not |
|---|---|
| Continue the old ledger from its last block | peers that stop at the same step still differ in the empty blocks after it, in which they leave |
| Start from the last checkpoint, which most peers share | it loses up to 31 saved steps |
| The organizer founds it, and everybody else must follow | a needless ceremony where all stopped together, and the organizer may be gone |
| Adopt the latest successor that any member offers | a member could offer any model: checking it takes the aggregates, which old peers no longer serve |

So the successor is a function of the last step, the members and the bans, and of the seats at that step. Those who stopped
elsewhere follow a run file by their own choice, and check it against all that they hold.

Two successors cannot both go on from different steps. Each needs a quorum of the voters of its own last step, and a quorum of those
saved the step after it, if there was one. They refuse to follow a run that starts earlier.

## Interruption

The new ledger and packs are written beside the old, and one rename commits to them. The run file is replaced last, and
`join` completes the moves before it starts. `init --from` takes the same road. The test stops it at each of its calls that changes the disk, and
runs it again.

## Open runs and Adam, from format 6

Both were tried by hand with real peers of the last release, and neither has a stored folder in the tests.
That release refused Adam with coupled decay, so no stored run has the optimizer `adam`. Scripts with plain Adam and with decoupled decay were migrated at step 6. At step 12 their losses were within 0.00001 of those that the old release reached.
An open run of four members migrated at step 376, and three of them trained on. The fourth was two steps behind, and was asked for `--trust-founder`. A newcomer was admitted by the new open line, but [did not train](bugs/spare-invitations-idle-newcomers.md).
