# A careful checker could copy roots for credit

**Found by** an independent test of the guards against liars, on real peers (H7).

**How it showed.** One liar of eight copied 33 to 41 checks in 150 steps. Each earned credit, and none was accused. No wrong gradient counted.

**Cause.** Only a member that has computed a gradient can test a check's tag. A report goes to the leader and one committee, and the liar knows beforehand whether the author is among them.

**Fix.** Each voter that upholds a step sends one report of its arc to an author outside its committee. It draws that report privately. The test suggested that the leader send them all, but a copier would then wait for an allied leader.
An author takes such a report even if its signer has used up its two versions with other words. It is local policy, so it needs no revision. In the real case the liar is now accused at its first copy.

**Cost.** One more report from each voter in a step. A single copy may still pass, but a conviction takes all of a member's credit for checks.

**Test.** `test_a_checker_that_cannot_prove_its_work_is_accused_or_earns_nothing` in `tests/faults/test_unpunished.py`. It failed for the careful one.
