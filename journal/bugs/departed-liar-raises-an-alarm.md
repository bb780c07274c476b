# A liar that had left made every peer warn of a second ledger (LD6)

Found by an independent test of the ledger under liars.

**Cause.** Its leave lowered f to 0, and its word still counted against that f.

**Fix.** Only members of the present census count as witnesses of another ledger.

**Test.** `test_a_member_that_has_left_the_census_raises_no_alarm_of_a_second_ledger` in `tests/protocol/test_blame.py`.
