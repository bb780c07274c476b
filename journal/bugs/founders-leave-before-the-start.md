# A run whose founders leave before its first step cannot begin

**Found by** a review of the known bugs (K33).

**How it showed.** In schedule 300719 six founders leave and a seventh member joins. The run pauses and names the missing until they return.

**Cause.** All who are invited before the first step count in the planned size, so the last founder may be the hostile one of seven. See [leaving](../leaving.md#runs-that-cannot-go-on).

**Limit.** No fix is possible. With seven members one may be hostile, and it may have come first. Whichever of the two awake members began the run could be that one, and would hold all or half of the seats. A notice from Ctrl-C shows only that its author
is asleep, so it lowers no bound. Founders that run `leave` do shrink the roll, and the run then begins. This is the floor of seats, and the threat model lists it.

**Test.** `test_a_run_whose_founders_go_before_its_first_step_pauses_until_they_are_back` in `tests/faults/test_leaving.py` shows the pause and its end.

No expected failure shows this limit.
