# With spare invitations, an upgrade seats members who have gone

**Found by** an independent test of the fixes.

**How it showed.** Five members had two spare invitations, and two others had left. Revision 2 raised their quorum from four to five, and one crash paused the run. So it did in a successor that left out two of seven.

**Cause.** [The census](late-invitations-keep-no-seats.md) counts the invitations, and those who have gone fill its floor. Revision 2 refuses a leaver that would leave no vote to spare, but an upgrade and `--without` come after the fact.

**Fix for successors.** [Their census](../successors-claim-nothing.md#counting-the-invited) names nobody who has gone. If too few members remain for the invited, the first step waits for newcomers or for a withdrawal.

**Open.** The change from revision 1 to 2 still seats them, and only a new rule of the ledger can end that. One crash or one silent liar then pauses the run, until that member is back or a successor leaves it out. Withdrawing the spare invitations avoids that. A lower census would let a liar become the only voter, and an older state does not show whether the leavers and the invitations were ever on one roll. Five seats with a quorum of four may be safe against one liar, but layouts under their floor were not tried.

**Test.** `test_five_members_outlast_a_crash_after_an_upgrade_as_they_did_before` in tests/faults/test_census.py, which is expected to fail. For successors, `test_it_seats_nobody_whom_it_leaves_out_although_invitations_are_spare` in tests/protocol/test_counting_the_invited.py.
