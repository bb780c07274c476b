# `migrate` and `--resume` dropped an amendment (OP2, US5)

**Found by** an independent test of the operator's tools, and by a trial as a new user.

**How it showed.** All voters had agreed to end a run at step 400, and after the migration it trained to 600. Pausing, amending and resuming in quick succession went on with the old settings. Every command exited with 0.

**Cause.** The migration read only the amendments in effect. A resumption is an amendment too, and so replaced the pending one, which waits up to ten seconds for a block in a paused run.

**Fix.** A new ledger cannot begin with a pending amendment. So `migrate` names one to the founder and to followers, and if it has passed, refuses until `--at-step` confirms the start. A question would not do, since without a terminal the answer is yes. `--resume` waits up to 30 seconds for a pending change, and then refuses. Carrying the change in the resumption was the other option, but its new number would void every volunteer's consent.

A review also found that a run by epochs accepted an `--at-step` beyond its end, which could never take effect. `amend` now refuses a step beyond that which full steps would reach.

**Tests.** `tests/released/test_amended_folders.py` and `tests/cli/test_agreed_changes.py`.
