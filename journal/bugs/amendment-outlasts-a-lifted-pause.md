# At revision 1, an amendment from a pause can pause the run again

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** In the simulator, the organizer proposes a rate during a pause, and the members end the pause before they agree. The amendment stays pending, and says to pause.

**Cause.** A motion names the course after it, and one that is drafted in a pause keeps the pause.

**Fix.** From revision 2 such a motion lapses. At revision 1, a peer that has seen the pause end withholds its consent, and the organizer's withdraws the motion.

**Open.** The rules of revision 1 cannot change. If the organizer's peer has not withdrawn the motion, members who have restarted since, or run the earlier release, still agree to it. `status` lists "the run pauses" for the amendment, and `amend --withdraw` takes it back.

**Test.** `test_what_was_proposed_in_a_pause_lapses_when_the_members_end_that` in `tests/faults/test_amendments.py` and `test_members_do_not_agree_to_it_while_the_organizer_is_gone`, whose case with restarts is expected to fail.
