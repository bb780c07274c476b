# What only a script's loop did was dropped without a word

**Found by** a prototype that ran ten such scripts. `init` founded all ten.

**How it showed.** A loop set its rate by hand, clamped its weights, added a penalty, froze a layer from some epoch on or updated a teacher. The swarm did none of that, and trained another model.

**Cause.** `ScriptTask` took the place of the loop, and nothing ever looked at the loop.

**Fix.** `init` runs [the test against the script's loop](../loop-test.md), and refuses a task that differs. It also refuses a scheduler, an optimizer or a clipping limit that only the loop has, since those may first act much later.

**Late in an epoch.** At first the test gave each epoch a few batches, and so missed a `break` after each epoch's 30th batch. Now the last epoch runs on for up to five seconds without the comparison. That shows a `break`, a rate that is set by hand and a weight that is frozen. It is the last epoch and not the first, because the comparison needs every gradient to follow the optimizer's moments.

**Limit.** A loop is an arbitrary program, so no test that is shorter than the training can show all that it will do. `init` says how far it looked. Reading the source for a `break` was rejected, since sound scripts have one for a dry run.

**Tests.** `test_what_only_the_loop_does_is_refused`, `test_a_loop_that_cuts_its_epochs_short_is_refused` and `test_what_a_loop_does_only_late_in_an_epoch_is_refused` in `tests/tasks/test_script_loop.py`.

Two strict expected failures in that file show the limit: `test_a_rate_that_the_loop_cuts_every_150_steps_is_followed_or_refused` and `test_an_average_that_is_loaded_after_the_loop_is_exported_or_refused`.
