# A run that got worse ends as a success

**Found by** a review of the known bugs (K23).

**How it showed.** A run that ends with up to ten times its first held-out loss exits with status 0. It does show both losses.

**Cause.** The only test is the one for [divergence](../divergence.md), whose factor of ten and 32 steps of patience were never tuned.

**Fix.** `join` and `local` end with status 2 and both losses if the last is over 1.5 times the first. A peer says so only after it has served the others, who would otherwise lack the final model. `export` still writes the last step, as PyTorch would keep an overfitted model.

**Up to 1.5 times (Z13)** still passed, as a review of the known bugs noted. The factor is now 1.01, since the run file has three digits of the first loss. A successor has 1.1, for the jitter on a plateau. `test_a_run_that_ends_a_little_worse_than_it_began_is_no_success` shows both.

**Limits of the fix.** That 1.1 was not tuned. A new run from a checkpoint has 1.01: one from a converged linear model ended 10% worse and failed, where PyTorch ended 2 to 12% worse. A run of under 32 steps keeps 1.5: at first it did not, and four tests of migration failed, whose model with running statistics is 13% worse after about ten steps. Within these margins the run passes, but `join` and `local` say that its loss rose. Only the peers of `local` can be told not to evaluate, and there the command gives the verdict.

**Test.** `test_a_run_that_ends_with_five_times_its_first_loss_is_no_success` in `tests/cli/test_export.py`.
