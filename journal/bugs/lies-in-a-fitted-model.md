# The room for fitted models covers lies

**Found by** an independent review of [that room](../fitted-models.md), before any release.

**A model that was not fitted.** A regression had targets near 1,000, and its bias began there. At smaller weights its gradient was thousands of times as long, so from the first step an accuser allowed 27% to 110% of the true one. Seven real peers that audited every step never accused `drift`. At 44d9136 they suspended it.

**Fix.** An auditor also shrinks the weights by a 256th. A regression's gradient then changes by more than its length, and by about that share of the unsure length. If so, the unsure length counts only up to the first radius. That costs two more gradients. It applied in none of 225 batches of ten classifiers.

**Open.** In a classifier that knows its data by heart, the room is wider than the gradient, so even `sign-flip` passes. A small network with layer norms had room for 60% of its gradient after 60 steps, and one without for twice its gradient after 10. Clipping still bounds such a lie, but AdamW makes a full step of any gradient. Honest processors can differ by as much, so a check of the direction suspended honest peers. A regression that starts far from its targets has a wide first radius, and keeps too much room as well. [In float64](../inexact-checks.md) such a lie may go untried, but does not count.

**Tests.** `tests/tasks/test_fitted_room.py`.
