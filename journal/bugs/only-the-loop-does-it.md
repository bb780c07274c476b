# What only a script's loop did was dropped without a word

**Found by** a prototype that ran ten such scripts. `init` founded all ten.

**How it showed.** A loop set its rate by hand, clamped its weights, added a penalty, froze a layer from some epoch on or updated a teacher. The swarm did none of that, and trained another model.

**Cause.** `ScriptTask` took the place of the loop, and nothing ever looked at the loop.

**Fix.** `init` runs [the test against the script's loop](../loop-test.md), and refuses a task that differs. It cannot see what begins after the steps that it compares, and it says how far it looked.

**Test.** `test_what_only_the_loop_does_is_refused` in `tests/tasks/test_script_loop.py`.
