# A careful checker can copy roots for credit

**Found by** an independent test of the guards against liars, on real peers (H7).

**How it showed.** One liar of eight copied 33 to 41 checks in 150 steps. Each earned credit, and none was accused. No wrong gradient counted.

**Cause.** Only a member that has computed a gradient can test a check's tag. A report goes to the leader and one committee, and the liar knows beforehand whether the author is among them.

**Open.** The leader could send each author the reports on its gradient. That was not tried.

**Test.** `test_a_checker_that_cannot_prove_its_work_is_accused_or_earns_nothing` in `tests/faults/test_unpunished.py` is expected to fail for the careful one.
