# The size of a step, and the length of a run

The code is `node/setup/workload.py`, `forecast.py` and `runfile.py`.

**Changed in part.** A step of rounds now has [one for every crew](worth.md#the-races-with-crews), a script's step has [one batch](bugs/script-loses-its-steps.md), and the forecast has been fitted again.

## The problem

In format 6 a step had one batch for each member that came. In format 7 it has B batches, and its sum is divided by B however many counted. So founding must choose B before anybody has joined. A B that is too large leaves steps partly empty, which shrinks them under SGD. One that is too small leaves crews idle.

## The choice

| Kind | B | The most for one crew |
|---|---|---|
| Single steps | the expected members, or those awake at the worst hour, rounded down to a multiple of their crews | twice the planned share, and at least enough for the crews that half of the honest can form |
| Rounds | the crews that the honest members can form at the worst hour, and at most 32 | one round |

Crews are planned at the size of the tenth ring. `tests/cli/test_forecast.py` deals real steps with the hostile and half of the honest resting, and finds them full at 4, 16, 40 and 100 members.

These options were weighed, and none of them was raced on a real model:

| Option | Why not |
|---|---|
| B equal to the members | 16 members make 5 crews, so the sixteenth batch would make each step a third longer. `local` does it all the same, since its goodput is defined that way |
| A job of at most twice the planned share, and no more | 100 members plan 8 batches for a crew. At night they have 3 crews, which would fill 48 of 96 |
| No limit on a job | After setbacks the whole ring is one crew, which would then take all of a step's 1,000 batches |
| A B of 8 if the file names no `peers` | A script would take an eighth of its steps on two machines, and rounds would fill a quarter of a step. `invite` says instead when there are more crews than batches |

## The length

`epochs`, and a script's own epochs, become `total_batches`, and the ledger ends the run. `Run.steps` is then only the number of full steps, to which the schedules are fitted.

The first draft let every schedule follow the counted batches over B. That was wrong twice. A run by `steps` whose steps are half full would end halfway down its decay. And new data would have begun at the position of the old. So a run by `steps` follows the step's number, and a run by batches follows the step at which its data began, plus that data's counted batches over B. An amendment of B scales that position and `decay_steps` alike, so the rate keeps its place in the fall.

A larger B needs no consent, since it only averages more batches. A smaller one does, since the same rate on noisier gradients can ruin a model.

## Open runs

An open run's sign-up key is not a real key. The ledger takes an application without an invitation as one use of a key that everybody has. So any member can print the line, and a migration needs no signature of the organizer's. The default limit is the expected members, and at least 5. With 20, the default of a sign-up key, the first day's roll would be 21, and a founder with three friends would train alone until the day ended.

## The forecast

A step takes its job's batches, the bytes of about two vectors over 0.7 of the uplink, and eight round trips. Those two constants were guessed first and then compared with the simulator, on sizes alone, over six calm steps of one seed. The forecast below leaves out the processor's own time, which the simulator does not charge.

| Members | Floats | Mbit/s | Round trip | Batch | Simulated step | Forecast | Ledger bytes in a step, and allowed for | State bytes |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 4 | 1M | 20 | 150 ms | 0.2 s | 2.14 s | 2.19 s | 1,018 and 1,528 | 3,363 |
| 8 | 0.1M | 20 | 150 ms | 0.2 s | 1.97 s | 1.69 s | 1,428 and 2,058 | 5,304 |
| 16 | 0.1M | 1,000 | 40 ms | 0.2 s | 1.08 s | 0.92 s | 1,783 and 2,366 | 7,803 |
| 16 | 4M | 20 | 150 ms | 0.2 s | 6.25 s | 5.58 s | 1,888 and 2,366 | 7,815 |
| 16 | 4M | 100 | 40 ms | 1 s | 4.07 s | 4.08 s | 1,887 and 2,366 | 7,849 |
| 40 | 4M | 40 | 80 ms | 0.2 s | 3.49 s | 3.81 s | 2,418 and 2,790 | 14,300 |
| 100 | 4M | 20 | 150 ms | 0.2 s | 11.22 s | 7.13 s | 5,592 and 5,286 | 31,930 |

The last row took five blocks for a step in place of two. The forecast was not bent to fit it. The worth is still held only against two races of format 6.

## The default step of a run by epochs

One epoch of 208 batches reached a loss of 2.40 in 104 steps when 2 members were expected, and 3.82 in 6 steps when 40 were. So the default step now leaves such a run 100 steps, or 20 of rounds, but is never smaller than a pair of members would get. The 100 is a judgement: it is the smallest count that we have seen to be enough, and no other was raced. A warning, as scripts get, would have left the default wrong.

## Another size in the middle of a run

The claim above, that an amendment of B keeps the rate's place, held only for a default `decay_steps`. [The warm-up and all named counts stayed in the old unit](bugs/larger-steps-turn-the-schedule-back.md).

| Option | Outcome |
|---|---|
| Add up the position step by step | The default `decay_steps` would depend on the step at which the amendment passes, which is unknown when it is drafted |
| Let the ledger keep the first B as the unit | It needs a new rule and a field in each successor, and leaves runs at revision 1 unprotected |
| Rescale the file's counts in silence | The next `amend` with the same file would put the old counts back |
| **Rescale the defaults, and refuse named counts with their new values** | It needs no rule, holds for successors, and the file stays true. It costs the organizer one edit |
