# `verify` took deleted steps for pruned ones (K24)

**Found by** the earlier work on offline verification, which listed it as a limit.

**Cause.** `verify` guessed from the shape of what was left whether a peer had pruned. Any deletion up to a checkpoint had that shape.

**Fix.** A peer records how far it prunes before it deletes anything, in the name of an empty file, so that this works on a full disk. `verify` excuses only what that covers, and the guessing is gone.

**Cost.** Two more syncs of the folder for each pruned checkpoint. Whoever deletes old steps by hand must run `join --repair` before the folder verifies.

**Without the log.** What a peer has skipped is known only from its event log, and a folder that had lost steps and the log together passed. Such a folder is now held to every step that it has not pruned. A latecomer's folder without its log therefore fails until `join --repair`. At first this held whenever the log had no entry for the present ledger, which an independent test showed to fail a sound folder after `init --undo`.

**With a new log (Z16),** the same folder passed again. If the log's first start already had a ledger, the folder is now held to the steps before that too (`test_a_new_log_excuses_no_missing_step`).

**After a rotation (Z16),** gaps in the dropped lines' steps passed too. The log's summary now keeps the last stretch of steps without a gap (`test_a_step_whose_lines_the_log_has_dropped_is_still_missed`).

**What is left.** Gaps in a log that an earlier release has rotated look like skipped steps. `verify` names those steps, and the bans whose exhibits are gone, as resting on certificates alone. A folder holds no gradients of a step, so auditors who signed without computing leave no trace in it. The bans of an earlier format are not tried again, since that would take that release's arithmetic.

**Tests.** In tests/cli/test_verify.py, `test_steps_that_were_deleted_up_to_a_checkpoint_do_not_pass_for_pruned` and `test_missing_steps_are_a_fault_without_the_event_log_too`.
