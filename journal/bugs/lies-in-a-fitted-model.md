# The room for fitted models covers lies

**Found by** an independent review of [that room](../fitted-models.md), before any release.

**A model that was not fitted.** A regression had targets near 1,000, and its bias began there. At smaller weights its gradient was thousands of times as long, so from the first step an accuser allowed 27% to 110% of the true one. Seven real peers that audited every step never accused `drift`. At 44d9136 they suspended it.

**Fix.** An auditor also shrinks the weights by a 256th. A regression's gradient then changes by more than its length, and by about that share of the unsure length. If so, the unsure length counts only up to the first radius. That costs two more gradients. It applied in none of 225 batches of ten classifiers.

**A fitted model.** In a classifier that knew its data by heart, the room was wider than the gradient, so even `sign-flip` passed. [Every task is now checked by its roots](../one-check.md), and the room is gone.

**Tests.** `tests/faults/test_last_digits.py`.
