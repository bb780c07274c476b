# A member accepted a change that it was never shown

**Found by** an independent test of the operator's tools (J15), on 00a47b9d.

**How it showed.** The seventh point of a schedule changed, and `amend --accept` and `status` showed the same text on both sides of "becomes".

**Cause.** Both values were cut at 80 characters.

**Fix.** Nothing is cut. A long list is shown from the first entry that differs.

**Cost.** A script's schedule of many points makes a long line.

**Test.** `test_a_late_point_of_a_schedule_is_shown` in `tests/node/test_changes.py`.
