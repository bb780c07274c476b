# At revision 1, an amendment from a pause can pause the run again

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** In the simulator, the organizer proposes a rate during a pause, and the members end the pause before they agree. The amendment stays pending, and says to pause.

**Cause.** A motion names the course after it, and one that is drafted in a pause keeps the pause.

**Fix.** Such a motion lapses when the pause ends. Only revision 1 of format 6 kept it, and its runs now migrate.

**Test.** `test_what_was_proposed_in_a_pause_lapses_when_the_members_end_that` in `tests/faults/test_amendments.py`.
