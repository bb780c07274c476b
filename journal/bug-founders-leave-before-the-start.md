# A run whose founders leave before its first step cannot begin

**Found by** a review of the known bugs (K33).

**How it showed.** In schedule 300719 six founders leave and a seventh member joins. The run pauses and names the missing until they return.

**Cause.** All who are invited before the first step count in the planned size, so the last founder may be the hostile one of seven. See [leaving](leaving.md#runs-that-cannot-go-on).

**Open.** No fix has been tried. Letting a lone voter begin would let any organizer ignore the planned size.

**Test.** `test_a_run_begins_without_the_founders_who_left_before_its_first_step` in `tests/faults/test_honest_losers.py` is expected to fail.
