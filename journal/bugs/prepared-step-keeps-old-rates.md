# A step that was prepared ahead could keep its old rates

**Found by** a second reader of [working ahead](../review-of-the-quick-rules.md), before any release.

**Cause.** A member computes the next parameters during the votes, and kept them if the committed slices were the same. But a try can fail, an amendment can then change the rates, and the next try can give the same slices.
A member that did not prepare that step again would have had a wrong model until the next published hash, and a conviction for its gradient. This was shown on the model's versions alone, and not in a swarm.

**Fix.** Prepared parameters are kept only if the optimizer's settings are the same too. `test_a_step_that_was_prepared_before_an_amendment_is_applied_at_the_new_rate` failed before that.
