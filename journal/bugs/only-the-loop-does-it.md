# What only a script's loop did was dropped without a word

**Found by** a prototype that ran ten such scripts. `init` founded all ten.

**How it showed.** A loop set its rate by hand, clamped its weights, added a penalty, froze a layer from some epoch on or updated a teacher. The swarm did none of that, and trained another model.

**Cause.** `ScriptTask` took the place of the loop, and nothing ever looked at the loop.

**Fix.** `init` runs [the test against the script's loop](../loop-test.md), and refuses a task that differs. It also refuses a scheduler, an optimizer or a clipping limit that only the loop has, since those may first act much later.

**Open.** The test cannot see anything else that begins after the steps that it compares, such as a `break` after each epoch's 30th batch. `init` says how far it looked.

**Test.** `test_what_only_the_loop_does_is_refused` in `tests/tasks/test_script_loop.py`. `test_a_loop_that_cuts_its_epochs_short_is_refused` is an expected failure.
