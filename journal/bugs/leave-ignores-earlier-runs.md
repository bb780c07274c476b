# `leave` succeeded although its folder had the last copy of an earlier run

An independent test of the fixes for leaving found this by reading. After a successful `leave` the manual let the owner delete the folder, although its earlier runs may exist nowhere else.

**Cause.** A peer serves only its present run, so no member can give a receipt for an earlier one.

**Fix.** At first `leave` only named each earlier run, because failing would keep every member of a migrated run from leaving. Now it applies the present run's rule to them. An archive owes every step, and another peer only steps that no later one follows from, such as those after `--at-step`. `leave` fails while the folder has a run with such steps, and succeeds once its owner has moved that away. Other earlier runs are history like the pruned steps of the present one, and are named.

It asks for no receipts, so it also fails if another member does hold that run.

**Test.** `test_a_leave_fails_while_an_earlier_run_may_have_the_last_copy_of_a_step` in `tests/cli/test_earlier_runs.py`.
