# A calm swarm learns rare classes worse than one process

**Found by** the project's own records (K21), in [radius.md](../radius.md).

**How it showed.** With 0.03% positives the loss was 18% higher at 4 peers.

**Cause.** A rare, large gradient is clipped like a lie.

**A longer memory.** Four simulated peers, with batches of 16 for 800 steps, lost this much against the plain mean of the same batches:

| A radius remembers periods of | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| 128 steps, as today | 11% | 21% | 44% |
| up to 1,024 steps | 10% | 10% | 10% |
| the same, with a reach of 64 radii for 8 | 12% | 14% | 10% |

So a longer memory does not mend it, and it would keep a radius wide for liars. What remains is probably the projection, which bounds a step's length by the radius. That bound is the promise against liars, and within one step a rare input and a lie look alike.
A larger batch cures it, as [radius.md](../radius.md) measures.

**Carrying the rest.** A second attempt left the rule, and so the bound, as it is. Each author cut its own input to a multiple of its recent median length, and added the rest to its later inputs. Auditors were handed the result, though a real one would need all the author's past gradients. On a later commit:

| An input is cut at | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| no length, as today | 16% | 38% | 44% |
| 3 medians | 49% | 51% | 71% |
| 10 medians | 58% | 41% | 19% |
| 30 medians | 8% | 27% | 43% |

None comes near 2%.

**Why we took it for a limit.** A step's aggregate follows from its inputs and the ledger, and audits come later. Take a run in which one member's batch holds the rare class, and one in which that member lies and sends the same bytes. The rule gives both the same step. So whatever length counts in full for a rare class also counts for a lie, in a direction of the liar's choice. The rarer the class, the longer its gradient is beside the usual ones, without any bound. A rule that bounds a lie by the usual inputs must therefore cut some rare class, and can only choose which. Telling them apart takes a recomputation of each long input before its step, which liars could demand at every step.

**Room for one rare input.** A third attempt used a task in which one batch in 200 has a gradient 35 times the usual length, and which moves one weight only then. These are the shares of the plain mean's way that this weight went, in one process over 800 steps and 6 seeds. The last column is the shift in each step by 3 unaudited liars among 20:

| Rule | 4 peers | 8 | 20 | Liars |
|---|---|---|---|---|
| as it is | 24% | 9% | 8% | 0.064 |
| it never forgets | 33% | 10% | 11% | 0.063 |
| the radius has room for the mean with one farthest input | 57% | 21% | 8% | 0.064 |
| both | 83% | 13% | 11% | 0.063 |
| both, and no member is doubted | 92% | 84% | 93% | 2.1 |

Only the last cures it, and there liars go 32 times as far. With the rule as it is, batches 8 times as large gave 4 and 20 peers 91% and 92%, but 1 or 2 peers 56%. At 32 times all had 88% or more.

**The refusal.** `tasks/founding/rare_batches.py` takes up to 2,048 gradients of a custom task at its first parameters, for at most 4 s. It refuses the task if rare, long gradients that agree make up over half of the mean, and names a batch size at which one batch in six holds them. Runs of under 128 steps, rounds, runs with `clip_norm` and tasks that need over 16 ms for a gradient are not tried. `tests/tasks/test_rare_batches.py` follows the advice on simulated peers. Four real peers went 22% of the way before, and 92% with the advised batch.

**The fix.** The argument above held while audits came after the step. Now no input counts until others have repeated it, so a long one that counted was true, and only the first of its kind need be cut.
The ledger remembers the farthest input that lay beyond the radius while its own member's and most others' did not, and forgets it over 16,000 inputs. Inputs are cut only at twice that distance, and the radius has room for a mean with one of them.
Promise 3 is as it was, since the radius is still published first and each peer projects. The price is a wider radius after any outsized batch, a bad record included. Where a committee could be captured, the radius takes only what most columns report.

These are simulated peers over 800 steps, with the margin at 0 and at 2:

| | Before | After |
|---|---|---|
| The regression's excess loss, 4 peers, three seeds | 50%, 38%, 44% | -0.05%, 0.04%, -0.02% |
| The rare weight's share of its way, 4 peers | 24% | 94% |
| 8 peers | 6% | 98% |
| 1, 2 and 20 peers | | 83%, 92%, 99% |

Our first version gave the radius room only in a swarm of one committee, and 8 peers got 20%, so a wider reach alone does little. It also let a member that is always loud widen the reach, which a test caught.
Clipping had also damped the rounding errors of running statistics at 4 bits, which `init` never chooses for them. One peer's worst held-out loss in 320 steps of a deep network with BatchNorm was 3.1 to 3.5 in four seeds, and is now 1.5 to 19.
At the default 8 bits it is 0.7 to 1.8 in six seeds, against 0.7 to 1.2 before, and 0.7 to 2.6 for unclipped SGD on other batches.
Those figures had a fault in them: a lone member's input was doubled twice, so its radius had room for four times a rare input. It now has room for twice that input, as among more.
A change in the number of columns also gave every slice the farthest input that any column had told of, so one captured column could take all radii to their cap. They now inherit only what most have told.
The refusal at `init` is gone, and is in dda24482.

**The spikes (Z14).** `init` now refuses a new run with running statistics and under 8 bits (`test_init_refuses_fewer_bits_for_running_statistics`). At first a successor and `local` could still have them, and now they are refused too (`tests/tasks/test_few_bits.py`). A stored run keeps the bits that its organizer chose, since they are part of its id.

**Limit.** The radius is fixed before a step's batches are drawn, so the first outsized gradient of a kind is cut under any rule that keeps promise 3. Format 7 has replaced the rule above by [one that follows the slices](../slices.md), which has the same limit. No expected failure shows this limit.

Such a cut is now named: the `applied` event says how much was `kept`, a peer's line of progress counts the steps, and `verify` lists them. `test_a_step_that_the_radii_shorten_is_named` shows the first. The naming showed at once that a calm run of a small script lost up to two thirds of a slice in each of its first steps. The first radius suited the mean of many batches, and a script's step has one. A new custom task with under 16 batches in a step now begins with a radius that is up to four times as wide. We did not build a repeat of the step under a wider radius. A forged slice could then widen the radius at will, unless more members signed the repeat.

The threat model lists this. `tests/parity/test_rare_classes.py` measures it.
