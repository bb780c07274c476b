# Longer rounds multiplied the credit for earlier work

**Found by** an independent test of the operator's tools.

**How it showed.** A successor went from rounds of 2 to 16, and the model card credited 320 batches for the 40 that had been computed. A migration that ended rounds had the opposite fault.

**Cause.** Credit counts rounds, and was handed on without their length.

**Fix.** A successor and a migration convert it to the new length. Less than one new round is rounded away.

**Tests.** `test_credit_is_worth_the_same_work_in_rounds_of_any_length`, and `tests/migration/test_old_credit.py`.
