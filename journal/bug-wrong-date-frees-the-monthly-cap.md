# A clock that is briefly in another month frees the monthly cap

**Found by** an independent test of the core.

**How it showed.** A peer that booted with an old date sent its month's upload twice.

**Cause.** The count begins again whenever the month differs from the stored one.

**Open.** No fix has been tried.

**Test.** `test_a_clock_that_is_briefly_in_another_month_frees_no_upload` in `tests/cli/test_breaks.py` is expected to fail.
