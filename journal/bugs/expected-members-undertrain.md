# Expecting more members undertrained a run by epochs (US4)

**Found by** an independent test of a small collective, run as a new user would.

**How it showed.** One epoch reached a loss of 2.40 with `peers = 2`, and 3.82 with `peers = 40`. `init` advised still more peers.

**Cause.** The default step had a batch for each member, however short the run.

**Fix.** The default step [leaves the run 100 steps](../step-size.md#the-default-step-of-a-run-by-epochs), and the advice no longer counts on larger ones. Members of a short run may be idle, and `init` says so.

**Test.** `test_many_expected_members_leave_a_run_by_epochs_enough_steps`.
