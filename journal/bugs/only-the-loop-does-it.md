# What only a script's loop did was dropped without a word (SC5, SC8, FR6)

**Found by** a prototype that ran ten such scripts. `init` founded all ten.

**How it showed.** A loop set its rate by hand, clamped its weights, added a penalty, froze a layer from some epoch on or updated a teacher. The swarm did none of that, and trained another model.

**Cause.** `ScriptTask` took the place of the loop, and nothing ever looked at the loop.

**Fix.** `init` runs [the test against the script's loop](../loop-test.md), and refuses a task that differs. It also refuses a scheduler, an optimizer or a clipping limit that only the loop has, since those may first act much later.

**Late in an epoch.** At first the test gave each epoch a few batches, and so missed a `break` after each epoch's 30th batch. Now the last epoch runs on for up to five seconds without the comparison. That shows a `break`, a rate that is set by hand and a weight that is frozen. It is the last epoch and not the first, because the comparison needs every gradient to follow the optimizer's moments.

**Slight differences,** found by independent tests of scripts and of public bug reports. `init` said "matches" for a loop that trained a second head, added a small penalty, raised a weight that `loss` read, stopped stepping its scheduler, clipped by another norm, or treated an epoch's short last group otherwise. The comparison allowed 1% of a tensor's gradient or of a twentieth of the whole, and gave the loop no short group. A script without a loop, or whose loop failed, stopped early or turned to NaN, got only a remark. Now [only rounding is allowed, and the source is read](../loop-source.md). All of those are refused. `steps` no longer multiplies a script's batch, and `step_batches` needs the organizer's word that the batch was divided.

**Cost.** Scripts that stop early or load their best weights need an edit, which the refusal names. So does a loop that drops an epoch's short group.

**Limit.** A loop is an arbitrary program, so neither a short test nor a reading can show all that it will do. [The reading](../loop-source.md#what-it-cannot-see) misses a late write that a library makes, for example. `init` says how far it looked.

**Tests.** `test_what_only_the_loop_does_is_refused`, `test_a_loop_that_cuts_its_epochs_short_is_refused` and `test_what_a_loop_does_only_late_in_an_epoch_is_refused` in `tests/tasks/test_script_loop.py`, and `tests/cli/test_init_of_scripts.py`. No expected failure shows the limit.
