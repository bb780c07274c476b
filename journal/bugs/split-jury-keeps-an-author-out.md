# A jury of unlike machines kept an honest author out for longer

**Found by** the tests of float64, when an unrelated message changed their random draw.

**Cause.** A refuted author sits out until its verdict. Half of the machines got its root, so the first jurors split between *innocent* and *unsure*. The others were called only after five blocks, and the author lost six steps.

**Fix.** In float64, the whole panel of a refutation sets to work after two blocks without a verdict. The ledger already counts their ballots.

**Cost.** A few more gradients for such a case.

**Test.** `test_a_gradient_that_machines_round_differently_marks_nobody[half of all-20]` in `tests/faults/test_last_digits.py`.
