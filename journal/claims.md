# What may an audit let pass?

**Reversed.** Format 7 has no accusations and no juries. In [crews on a ring](ring-rules.md), a share that differs from a certified root is the evidence. The code and scripts that this page names are in dda24482.

Audits accepted a gradient whose distance from the auditor's was small against the length of its whole slice
([audit thresholds](audit-thresholds.md)). Four faults followed from that and from its surroundings:

- One attacker of seven biased embedding rows whose true gradient is zero, by half the threshold. AdamW made full steps of that, and
  the payload reached a probability of 0.999 while the attacker passed 114 audits.
- On a ReLU model poisoners were only suspended, came back, and planted a trigger that fired 89% of the time.
- A device that drew other dropout masks passed the self-test, because the first parameters hid the masks, and was banned later.
- One batch that raised an error ended its peer at every restart, and so halted a small run.

## Exact tasks: compare digests

An `Input` already signs the digest of its bytes. So the auditor packs its own gradient and compares digests, and the bytes themselves
are never needed. That removed more than the thresholds. An audit fetches no input and keeps no second gradient, a case has no
exhibit, and an owner that hides its inputs no longer shelters a liar: `hoard` used to be suspended, and is now banned.
The job with which an accused peer made its hidden exhibit again went too. It would still help in other tasks, but there
a false accuser that hides its exhibit loses its voice by expiry.

## Other tasks: each value to its own size

The plan was a tolerance for each block of 128 values, with an aggregation that a minority cannot move where honest inputs agree. But a
block can hold a common token's row beside a rare one's, and the new rounding keeps each value's error in proportion to its size. So
the audit can ask about each value, and the aggregation needs no such rule: a zero must be sent as zero.

We hoped to delete the wobble with the classes of thresholds. It is the only part that stayed, and it now serves every task that is not
exact, in place of the test for kinks, `has_kinks` and the floor near an optimum. `honest_gaps.py` trains with one set of
x86 kernels and has two others recompute each gradient. Its table counts slices by the nudged gradients that a juror needed to pass them:

| With the first rule below, 300 steps | None | 1 | 2 | Convicted |
|---|---|---|---|---|
| `text`, GELU | 2,345 | 55 | 0 | 0 |
| `text`, ReLU | 2,286 | 90 | 24 | 0 |
| `shapes` (ReLU, max-pooling) | 2,377 | 19 | 4 | 0 |

Without the wobble, each slice outside the first column would be an honest peer's offence.

### The wrong guess: that a margin is harmless

The first version (64331a7) gave each value 1.5 times the widest wobble among its 64 neighbours, at nudges of 1e-5, and let auditors allow
three times all of that. No honest slice of 7,200 failed. Then we wrote `whisper`, which moves every value by 95% of what an auditor
allows, towards a trigger that the data never holds. In the simulator it reached 0.84 with AdamW, 0.94 with a rare trigger and 0.33
with SGD. It never touches the trigger's own row. It teaches the other weights to recognize that row as it is.

These are from an imitation in one process: seven peers, width 32, AdamW, 2,000 steps, one seed. The room is the mean allowance as a share
of the gradient's size, over the last 500 steps.

| Auditor's allowance, besides 0.3% of each value | Room | Payload |
|---|---|---|
| no attacker | | 0.0003 |
| none | 0.3% | 0.002 |
| 4.5 times the neighbours' widest wobble at 1e-5, with GELU | 0.5% | 0.0009 |
| the same with ReLU | 3.8% | **0.95** |
| twice the widest, at 1e-6 | 0.5% | 0.001 |
| twice the value's own, at 1e-5 | 0.7% | 0.004 |
| twice its own or the neighbours' mean, at 3e-6 and 9e-6 | 0.8% | 0.005 |

So the cliff lies between 1% and 4%, and only kinks get there. We took the last row's form. A larger first nudge would be kinder to honest machines: with every parameter off by 3e-6,
nudges of 1e-5 failed 8 of 694 gradients, and nudges that grow to 1e-4 none. But those leave a room of 42%. Real processors err by about 1e-7.

In the simulator (`benchmarks/backdoor.py`) that row still gave 0.002 with AdamW, 0.006 with SGD, and 0.029 with a trigger that the text holds once,
for which a calm run gave 0.009.
So the auditor's margins were halved, to 0.2% and 1.4 wobbles at up to 6e-6. [The threat model](../docs/threat-model.md#tasks-that-are-not-exact) has the result.

Jurors at first took only the nudges of 3e-6, so that an auditor would tip every kink that they do. That was too few: they would have failed 3 of 4,000 honest
slices of `text` with ReLU. With the auditor's 12 nudges, the counts of slices are:

| Final rule | None | 1 | 2 | 3 to 12 | Convicted |
|---|---|---|---|---|---|
| `text`, ReLU, 500 steps | 3,750 | 165 | 47 | 36 | 2 |
| `text`, ReLU, 1,000 steps | 7,367 | 479 | 91 | 63 | 0 |
| `shapes`, 500 steps | 3,952 | 34 | 8 | 6 | 0 |

The two are of one gradient, in which 33 values were up to 1.6 times their allowance. An auditor passes both, and so does a juror with five directions in place of
three. We have not measured what those would add to an attacker's room.

### Machines that err by 3e-6

The narrow rule failed the test in which every parameter is off by 3e-6, thirty times what real processors do, and the swarm halted. We took that for
kinks beyond the nudges. Adding those kinks' jumps changed little: three of three seeds still had suspects. Nearly every failure was one or two values of 14,464, close
to zero, that moved smoothly and happened to move little in all three directions.

So a claim that fails now gets twelve more directions, at 1e-5 and from both sides. If the two moves cancel, no kink was crossed and they widen the allowance, which the GELU row above
shows to be harmless. If not, their sum is a jump, and a claim may take one jump whole. A liar thus chooses among a dozen true gradients, and not a sign for each value.

Of four seeds with about 750 nudged checks each, three have no suspect and one has one, whose cause we did not read. None halts. `whisper` with the whole new allowance reached
0.0032 with AdamW against a calm 0.0023, and 0.0025 against 0.0024 with SGD (2,000 steps on these pages' text, one seed). Under the narrow rule it reached 0.0018 with AdamW. It does not pick jumps. A small lie now costs its checker 36 gradients, and not 12.

### Banning a liar but no honest device

From outside, a device that differs and a liar are the same. Only what they do next differs, so the third offence bans, and honest
software stops for good at its second. Its count comes from the ledger, so no restart resets it. A refuted charge counts too, since such a
device also accuses. The self-test now has a second point, where no layer is near zero. We did not take real training steps to it, because
they would differ between the machines of an inexact task.

## Computing twice

An auditor computes again before it accuses. Judges do as well, or a hostile accuser could have any jury convict on a flaky task's batch.
The alternative was a digest in each ballot, which costs no gradient but serves exact tasks only. A true accusation now comes one gradient
later, and so does a conviction. Where gradients fill the step, the accused was let back in for one step before examiners had finished, so
its brief benching went from 3 blocks to 4. A false accusation costs what it did.

## Batches that fail

| Option | Why not |
|---|---|
| sign a zero gradient, which auditors can repeat | an error that is one machine's own becomes a signed lie, and a broken task trains to the end on zeros |
| take the next batch, and let auditors check that the first fails | the same ban, and a choice of batches if the check is dropped |
| **sign nothing** | chosen: it gives an attacker nothing that silence does not |

That leaves a hole: nobody can check an input for such a batch, so an attacker could send anything in its place. It is therefore an offence,
but of the kind that suspends, because the error may be the checkers' own.

## The halt

Convictions count for 1,024 steps, or the bans of a long run would add up. One member never halts a swarm, although it is over 15% of a
small one. Bans cannot be undone, so a majority's restart is what clears them. The first halted swarm made three empty blocks a second,
which also kept the launcher from giving up. It now makes one in five seconds.

The halt comes as soon as over f members look faulty, where f may be hostile. Three attackers of twenty, banned or posing as unfit, then need one honest
report to stop the run. But a later halt lets a flaky machine's peers be banned. With 20 simulated peers that each spoil a share of their computations, on four seeds:

| Rule | Bans at 10% | Bans at 2% | Honest faults that halt 20 with 3 attackers |
|---|---|---|---|
| **halt at over f faulty** | 0, 0, 0, 0 | 1, 1, 2, 0 | 1 |
| halt at over t convicted, or over f + t faulty | 1, 1, 0, 1 | 2, 2, 3, 2 | 2 convicted, or 5 unfit |
| the same, and at over f a wrong gradient costs a suspension (aaa19a0) | 0, 0, 0, 0 | 1, 1, 2, 0 | 2 convicted, or 5 unfit |

Here t is what a layout tolerates. We built the last rule and took it out again. It gave a liar three offences in that state. With 11 of 20 asleep and 4 unfit, steps went on with 5 inputs, of which 3 were hostile.
With 6 unfit the swarm stood still without a halt, which needed a reason of its own (9de6ebc). A halt that names its cause and ends with one restart is the lesser harm.

## An owner that crashes

An owner that loses the only copy of its tile's inputs cannot answer a challenge, and is suspended. We kept that. Nobody can tell it from an owner that hides a lie, and all that it loses is
a chore: it still votes and contributes, and owns tiles if its committee has nobody better. Repeats double the term, but count neither as offences nor towards a halt, so they never end in a ban.

## Limits

- The bias within the tolerance does not level off, and we ran one small model for 2,000 steps. Exact arithmetic is the cure.
- The tolerance used to grow with the difference that founding saw between processors. Ten times 0.1% is past the cliff, so it is now
  fixed, and such a task is refused.
- Where a value's allowance includes zero, a liar can choose coarser levels for its group, and so among rounding errors. `whisper` does not.
- No GPU's inexact gradients were compared.
