# With spare invitations, an upgrade seats members who have gone

**Found by** an independent test of the fixes.

**How it showed.** Five members had two spare invitations, and two others had left. Revision 2 raised their quorum from four to five, and one crash paused the run. So it did in a successor that left out two of seven.

**Cause.** [The census](late-invitations-keep-no-seats.md) counts the invitations, and those who have gone fill its floor. Revision 2 refuses a leaver that would leave no vote to spare, but an upgrade and `--without` come after the fact.

**Fix for successors.** [Their census](../successors-claim-nothing.md#counting-the-invited) names nobody who has gone. If too few members remain for the invited, the first step waits for newcomers or for a withdrawal.

**Ended by format 7.** It has no change from revision 1 to 2, and [a migration](../successors-in-format-7.md#too-few-members-for-the-bound) seats nobody who is off the roll.

**Test.** `test_members_who_are_too_few_for_the_bound_take_no_step_until_the_invitations_are_withdrawn` and `test_no_origin_gives_a_step_to_fewer_voters_than_its_bound_needs` in tests/protocol/test_inheritance.py.
