# `verify` took deleted steps for pruned ones (K24, partly open)

**Found by** the earlier work on offline verification, which listed it as a limit.

**Cause.** `verify` guessed from the shape of what was left whether a peer had pruned. Any deletion up to a checkpoint had that shape.

**Fix.** A peer records how far it prunes before it deletes anything, in the name of an empty file, so that this works on a full disk. `verify` excuses only what that covers, and the guessing is gone.

**Cost.** Two more syncs of the folder for each pruned checkpoint. Whoever deletes old steps by hand must run `join --repair` before the folder verifies.

**Still open.** What a peer has held is known only from its event log, so a folder that loses steps and the log together passes. Deleted exhibits pass too. Auditors who sign without computing leave no trace in a folder, and a migrated ledger's bans are not tried again. I did not attempt these.

**Tests.** In tests/cli/test_verify.py, `test_steps_that_were_deleted_up_to_a_checkpoint_do_not_pass_for_pruned`, and `test_missing_steps_are_a_fault_without_the_event_log_too`, which is expected to fail.
