# Liars that sat one after another could forge a snapshot together

**Found by** an independent reading of `trust.witnesses`, and shown with real keys.

**How it showed.** Six members admit a liar, who leaves, and then a second and a third in the same way. The roll is never 15% hostile. But the three keys together proved any state to a member that had slept since the time of six.

**Cause.** Each handover added its voters to one growing set, of which any three signers were enough.

**Fix.** The signers must all be from the known roll or the voters of one handover.

**Test.** `test_liars_that_sat_one_after_another_do_not_add_up` in `tests/protocol/test_trust.py`.
