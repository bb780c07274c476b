# A roll of any age proved a successor's model (Z46)

**Found by** an independent test of the fixes to forks and trust.

**How it showed.** With its clock 31 days ahead, a member took a successor's model as proved by the votes of its old roll. The bound on hostile keys is assumed for only 30 days, so bought keys of former members could have passed a forged model without a warning.

**Cause.** The proof reused the rule for snapshots without its expiry.

**Fix.** Votes count only within 30 days of the member's last news of its run.

**Cost.** After that, a member who can neither compute nor replay the model needs `--at-step`.

**Test.** `test_a_roll_that_is_too_old_to_prove_a_snapshot_proves_no_successor` in `tests/cli/test_successor_proofs.py`.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
