# A successor overwrote the exports of given-up steps if `--then` had compressed them

**Found by** an independent test of the fixes.

**How it showed.** With `--then "gzip -f"`, a successor that took steps 20 to 60 again replaced all five of their exports.

**Cause.** The exporter read a step only from names with one ending, so `step-00000020.safetensors.gz` did not move aside.

**Fix.** The step ends at the name's first dot.

**Cost.** None. What a command has moved elsewhere, or named otherwise, is still that command's to keep.

**Test.** `test_a_successor_exports_the_steps_that_it_takes_again_and_keeps_those_given_up` in `tests/cli/test_export_every.py`.
