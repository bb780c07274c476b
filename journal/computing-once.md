# Computing once

**Changed in part.** Work is still computed once by each signer. Checkers and jurors went with format 6, and [crews on a ring](ring-rules.md) have notices in place of this ladder.

One wrong bit in signed work was a ban, so every peer computed each gradient, packing, tile and slice twice. Since others [repeat all work before it counts](backdoor-cures.md), the second pass protects only its own signer.
A mark does that more cheaply: only a machine that has erred pays for two passes.

## What each pass cost

Processor time of one job, with the `synthetic` task at 10M floats in a swarm of 7. Five alternating runs each.

| Job | Twice | Once |
|---|---|---|
| A gradient with its packing and root | 54 to 56 ms | 27 to 28 ms |
| A tile, with the second hash of its inputs | 26 to 28 ms | 13 to 18 ms |
| A slice, likewise | 19 to 22 ms | 9 to 10 ms |

A check costs what a gradient does, and a member makes three or more, so where gradients set the pace this halves a step.

## The ladder

A first conviction suspends and marks, and a second bans. The hard part is that no honest machine may come to the second.

| Machine | What stops it |
|---|---|
| It errs now and then | Once marked it computes twice, and signs nothing if the results differ |
| It errs again before the verdict | All that it began before the mark is one offence. Tiles go by height, and gradients also by step, since one is signed anew for each exchange |
| It always errs alike, over a wrong file, setting or device | It tries its own case, finds itself innocent, and stops computing with advice |
| The same, restarted the next day | It has kept that case's parameters on disk, and tries the case at each start. Without them, a run of quick steps would leave its owner half a minute to mend it |
| Its data rots, so that two passes agree | A marked peer hashes all its data files between them |
| It flips one value in a task that is not exact | The second pass checks the first value by value, as a checker would. A distance between whole gradients would miss it |

The design had a suspension of 16 blocks. It is 4 steps, since a liar's ban waits for its end, and nothing else rests on its length.
A convicted member also stays out of the step at hand. Without that, vetoes used up its suspension, and a burst of liars among 100 members chained vetoes for 169 s. Its longest step now takes 71.
The old rule pardoned everything until the suspension ended. With tiles on the ladder, that would have made forging them free meanwhile.

Two offences still ban at once, since no fault brings them about. One is an equivocation. The other is to call a true exact gradient gross, which honest code never does.
On the ladder each false accuser cost two trials, and a storm of them took 13% of the goodput, against a limit of 10%.

We tried to let marked members check like any other. Seconds for a step, with one marked member and gradients or rounds of 1 s, in the simulator:

| | Before its mark | It checks | Others pass over it |
|---|---|---|---|
| 8 members | 2.4 | 2.7 to 2.9 | 2.4 |
| 14 members | 3.5 | 3.6 | 3.6 |
| 14, with rounds | 1.2 | 1.4 to 1.8 | 1.2 |

## Checkers and jurors

A checker computes again if the author's pledge, or its input in a tile, has another root. It does not wait to see one, which would put the tiles' time in front of every report. So in rounds, where it ends as the author does, a flaky checker is marked.

Its tag hashes its number with 4,096 of the unrounded values. Hashing them all would cost as much as packing. No message carries tags to those who can test them: a leader's proofs show each voter its committee's reports, and some are of gradients that it has computed.
A task that is not exact has no tags yet.

We meant each juror to sign the hash of its result. It is simpler for the accuser to name the true root: a juror that gets the same has two computations that agree, and ballots need no change. A false root only makes jurors compute twice, as before.

## The watchers

| Watcher | Verdict |
|---|---|
| inotify, the page cache and its witness, 330 lines | Deleted. 60 lines compare stamps and hash one piece in turn, and everything is hashed before any second computation |
| `configuration`, which compares a task's files with the founder's | Kept. Volunteers tend to share one wrong version of a file, and then confirm each other. The lines allow only 15% to err alike, so this guards the model and not just its own peer |
| `traces`, which undoes what an evaluation leaves behind | Kept. A restart clears such state, so the peer would pass its own case, evaluate, err alike twice, and be banned. Runs that work today would also stop |

The last two verdicts are by reasoning. We ran no swarm without those watchers.

## What remains

- A flaky machine's first wrong result counts if the front of its line is hostile and copies it. That is noise which nobody aimed, and it is clipped.
- A marked machine that [has no case to try](bugs/marked-without-its-case.md) is tested on only four gradients.
