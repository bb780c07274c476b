# `leave` let a folder go with exports still due

**Found by** an independent test of leaving.

**How it showed.** A peer with `--export-every 3` was killed at step 162, when it had written the exports up to step 36. `leave` then exited with 0 and named none of the others.

**Cause.** Only the exit of the same `join` named due exports. The peer's folder did not record where they go, so `leave` knew of none.

**Fix.** Each `join` notes its `--export-every` in the folder. Before `leave` starts the peer, it writes the exports that are due up to the last logged step, and fails with their names if it cannot. That takes as long as those exports do.

**Test.** `test_a_leave_first_writes_the_exports_that_a_killed_peer_still_owes` in `tests/cli/test_debts.py`.
