# Invitations that were printed after the last arrival kept no seats (I5)

**Found by** an independent test of membership against liars.

**How it showed.** Seven members had one liar. The organizer printed three more invitations, and an honest member left. The roll of nine kept one seat, and at night the liar forked the run.

**Cause.** The bound was the present members plus the invitations that were unused at the last arrival, in a counter that several rules had to keep.

**Fix.** The state holds a *census*: the planned size of the roll at one block, and who was on it. The roll only shrinks between enrolments, so any census since the last one bounds its hostile. `roll.enrol` takes a smaller one when the members alone fill its floor. Only members of the census fill seats that the roll cannot. Before, any former member could, so liars that had left long ago sat beside the present ones. At revision 1 honest peers refuse a `leave` that would lower the floor in this way.

**Cost.** A member cannot leave for good if unused invitations keep so many seats that the others, less all the hostile of the census, are no quorum. Of seven who fill a floor of seven, one can go, where two could. The seeded test showed why: with two dead seats, one silent liar halted the run for good. At 946 of 1,800 invited, about 45 can go until more have come. An older state does not say which invitations were counted, so an upgrade takes the highest count that the roll can bear, and may raise the floor.

**Rejected.** Counting every unused invitation at all times would hold a founder with 200 of them to 106 seats. Seating no former member would give layouts under their floor.

**Test.** `test_invitations_that_are_issued_late_keep_the_seats_of_a_leaver` in tests/faults/test_census.py, and `test_an_upgrade_restores_the_bound_that_a_leaver_has_lowered` in tests/protocol/test_invited.py. tests/protocol/test_society.py finds it by itself at revision 1.
