# One slow newcomer closes an open run

**Found by** an independent test of open admission (Q8).

**How it showed.** A volunteer whose gradient took 2 s was neither promoted nor evicted, and a quick one was refused for the 400 steps that it was watched.

**Cause.** Probation has room for a tenth of the seats, and no term. A member leaves it only by passing audits in steps that use its gradient, or by falling silent.

**Open.** No fix has been tried.

**Test.** `test_a_slow_newcomer_does_not_keep_a_quick_one_out` in `tests/faults/test_stalls.py` is expected to fail.
