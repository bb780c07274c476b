# Attackers can learn where nobody audits

**Found by** the project's own records (K53), in [second-protocol-review.md](../second-protocol-review.md).

**How it showed.** By reading.

**Cause.** An auditor's requests for data and its abstention give it away.

**Fix.** Beyond a mesh, 2% of the voters now audit without abstaining, and give up their next gradient instead. So no column is ever known to have no auditor. They are among the drawn, and cost no further gradients.

**Cost.** About a sixth of the drawn audits end a step later.

**Left.** A holder of data still learns the targets of the audits that begin early. But 2% of the voters ask only once their target has signed, so it never learns that a lie is safe, and a test has long shown that.
A newcomer's three audits may be its allies'. That gains nothing, since an attacker can pass any audits by being honest for three steps, and is audited like anybody afterwards.

**Test.** `test_a_column_without_an_abstention_may_still_have_an_auditor` in `tests/protocol/test_audit_policy.py`.

**Since then,** `test_a_column_without_an_abstention_may_still_have_an_auditor` and `test_audit_policy.py` have gone with 66484c69, "Count no gradient until its line has confirmed it, and delete sampled audits".
