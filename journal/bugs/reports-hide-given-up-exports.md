# A successor overwrote the exports of given-up steps if other files lay beside them

**Found by** an independent test of the fixes.

**How it showed.** `--then` wrote `step-00000020.json` beside each export. A successor moved those reports to `given-up-ID/`, and wrote over the models.

**Cause.** The exporter listed one path for each step.

**Fix.** It moves every file of such a step, and reads a run's id only from safetensors files.

**Cost.** None.

**Test.** `test_a_successor_exports_the_steps_that_it_takes_again_and_keeps_those_given_up` in `tests/cli/test_export_every.py`.
