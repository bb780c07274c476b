# `leave` does not check the earlier runs that a folder keeps

An independent test of the fixes for leaving found this by reading. After a successful `leave` the manual let the owner delete the folder, although its earlier runs may exist nowhere else.

**Cause.** A peer serves only its present run, so no member can give a receipt for an earlier one.

**Fix.** `leave` names each earlier run, and says to keep it.

**Test.** `test_a_leave_names_the_earlier_runs_that_nobody_has_vouched_for` in `tests/cli/test_earlier_runs.py`.

**Open.** It still exits with 0, and checks nothing. Failing would keep every member of a migrated run from leaving, and evidence needs a new message. This has no expected failure, and was not tried on real peers.
