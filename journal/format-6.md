# Reading run format 5

Format 6 changes ledger rules, the run file and the codec's carries, so a folder of format 5 founds a successor, as [those of format 4](format-5.md) do.

**One reader for two formats.** Between the releases of formats 4 and 5, twenty files of rules changed, by about 900 lines. Most of that decides only which blocks are valid,
and a committed block is. What decides voters, bans and unused batches comes to seventeen places that ask `run.is_format5`, and three additions: near misses, the end of a
probation, and the end of an epoch. A second copy of the reader would have taken 1,400 lines.

**Frozen.** Format 4's reader decoded the run file with today's `Run`, and so followed `Run.checks_rounds`, which has since lost its meaning. The ledgers' readers now have their own
records, and import-linter refuses any import of `protocol`, `numeric` or `tasks` from them. Each format's `folder` and `successor` are the bridge to today's types.
For formats 4 and 5 the bridge still decodes the run file as today's `Run`, and replays packs with today's optimizer, which has the same arithmetic. It drops the rules that are gone, and a run that had a tolerance gets plain arithmetic.
A copy of those would be a second C extension. The tests export each released folder and compare the bytes, so whoever changes either has to extend the bridge.
Since then the readers have [moved to `node/formats`](reading-format-6.md), and only a migration still decodes the run file as today's.

**How it was checked.** `tests/migration/shadow.py` has the reader follow each valid block of a release's own simulated tests, and compares 26 or more parts of the state after each.

| Release | Blocks | With a change of voters | With a ban | With a change of hands | Differences |
|---|---|---|---|---|---|
| 5bb052e | over 45,000 | 2,257 | 363 | 1,797 | only in four tests that patch a rule out |
| dad6e3a | 8,464 | 307 | 36 | 1,182 | none |

No block of those tests voids invitations by number, so that rule was compared [on real folders](#an-independent-test).

**Rounds that are not exact** no longer exist, and such a run goes on in single steps (`node/migration/single_steps.py`).

| Question | Chosen | What lost |
|---|---|---|
| Step numbers | go on from the last exchange, with a step for each gradient that is left | multiplying the past too: the log, the lineage and each member's check of the start all name the old number |
| Schedule | points, sampled from the old one | new `warmup_steps` and `decay_steps`: no such pair gives the rest of a cosine from its middle |
| AdamW's moments | zero, with the rate scaled by the correction that fresh squares need | zero alone: the kernel corrects by the run's step, so with `beta2` of 0.999 a steady gradient would take steps up to 6.5 times too long, by calculation |
| Data cut for rounds | the same shards, of which a step reads one part by its seed (`Dataset.parts`) | cutting them again: only a member with all the data could, and everybody would fetch it anew |
| Moving average | the same decay for each step | its root, for the same span of gradients. An export folds in the last step with that decay, so the test found other weights than before the migration |

**SGD with momentum** gets the brakes of a new run, and in rounds the new outer step if it had the old default, since those are what made it diverge.

**Seats.** Three real peers that all stopped with `--steps 45` had left by step 46, and still took step 47 together. The successor counted all as absent and seated one, which waited for `--moved`
while the other two ran. None of the stored folders of `swarmgrad local` had shown that. Leavers now keep their seats if the others are no quorum without them.

## What format 6 holds besides

Beside [seals](signed-state.md), these are new since format 5 and late enough that no stored folder has them. The last column is what a migrated run starts with.

| For | Run file | Blocks and statements | State | After a migration |
|---|---|---|---|---|
| [Amendments](amendments.md) | | `Amendment`, `Consent`, `Resumption` | `amendments` | none |
| Later rules | `revision` | `Release` | `revision` | 1, so that members with different releases found one run |
| Earlier invitations | `Origin.passes` | | `inherited_invitations` | those of formats 4 and 5 |
| Sign-up keys and watchers | | `Invitation.delegation` and `.watching`, `Invitations.revoked` | `delegates` | none |
| Credit and teams | `Origin.state` | `Work.checks`, `Presence.team` | `checked`, `teams` | credit is counted from the old blocks |
| Few trainers | `Rules.few_train` | a draw names up to 32 batches, and a recipe without weights is of inputs | `Cast.batches`, `Lane.left`, `Pick.misses`, `turnover` | not set |
| Late lines | | `Call.rivals`, `Work.as_pledged`, and `Work.silent` in single steps | more in `Account`, `Lot`, `Pledges` and `Cast` | empty |
| Roots for every task | no `suspend_gap` | no near misses | no `near_misses`; `Gauge.rare` | |

## An independent test

The three releases wrote fresh folders with real peers. Each was migrated and trained on. Those of real tasks were also exported and verified, while a copy went on under its old release. Every export had the same weights, and no honest peer was punished.
Each figure is one run's held-out loss at its end.

| Run of format 5 | Old release | Migrated |
|---|---|---|
| `hf` with conversations | 5.5173 | 5.5173 |
| Text, Muon with a moving average | 4.9825 | 4.9822 |
| Text, exact rounds | 3.463 | 3.427 |
| A script with a module and a data folder, SGD with momentum | 0.3847 | 0.3842 |
| The same in exact rounds | 0.119 | 0.100 |
| The same in inexact rounds | 0.119 | 0.131 |
| Text, inexact rounds with a moving average | 3.389 | 3.485 |
| `hf` with conversations, inexact rounds | 5.306 | 5.420 |

The last three lose the outer momentum, and so two thirds of their rate. Tripling the rate in its place was not tried: single steps keep the rate that their task was tuned for.

These held too:

- Custom tasks that import a module in a batch, read a variable, draw from the global generators, stream records, or compute in bfloat16, which a new run may not.
- Withdrawn and voided invitations, and an open run with a member on probation. The reader's state was that of 5bb052e after every block.
- A finished chain of five runs in formats 3 to 5, a diverged successor of it, and a successor of format 6 after each.
- A ban, a run that had not begun, and nine migrations with a kill at a set time, of which four were hit and two within the swap.
- Five members at three steps, after a kill. Those at one step got one run, those ahead refused to follow one behind, and one that had followed the wrong run could follow the right one.
- `verify` refused all of 17 kinds of tampering with an earlier run of format 6, and 14 of them in format 5.

Open trials were left to the stored folders. The test found four bugs:
[fitted models](bugs/fitted-model-cannot-migrate.md), [a swarm's folder](bugs/swarm-migration-lacks-data.md), [cut ledgers](bugs/verify-misses-a-cut-old-ledger.md) and [the optimizer's name](bugs/successor-after-rounds-end.md).
