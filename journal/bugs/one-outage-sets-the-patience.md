# One outage became the usual time of a block (LG5)

Found by an independent test of recovery. A voter froze during the first block after a restart. Once it was back, the ledger stood still for three quarters of that outage again.

**Cause.** The outage was the first sample of agreement's time, and one sample was trusted.

**Fix.** [An estimate needs two samples](../bounded-estimates.md) to rise above four times its guess. So a peer learns of truly long steps one step later.

**Test.** `test_an_outage_in_the_first_block_after_a_restart_does_not_become_the_usual_time` in `tests/protocol/test_estimates.py`.
