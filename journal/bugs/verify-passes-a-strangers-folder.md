# `verify` passed a stranger's folder under the true run's id (OP1)

Found by an independent test of the operator's tools. Somebody with only the run file put itself on the roll, trained alone and pruned. `verify` printed the true id and "No fault found."

**Cause.** A pruned folder supplies its own members, and its first block names its own voters. Nothing tied them to the run file.

**Fix.** `verify` follows the kept states and handovers from the founders, by the rule that a returning member uses. If they do not lead to the unbroken ledger, it ends by saying that the folder could be anybody's work, and prints a state hash to compare.

It still exits with 0 then. An honest member that joined late, in a run whose founders have gone, has the very same evidence as the stranger.

**Test.** `test_verify_does_not_pass_a_pruned_ledger_that_no_member_has_signed` in `tests/node/test_pruned_folders.py`.
