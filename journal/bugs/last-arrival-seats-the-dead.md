# Enrolment passed for a sign of life, and for a vote (I7, F2)

**Found by** independent tests of membership and of recovery.

**How it showed.** Three of five who waited for votes crashed, and the sixth invited joined. All seven got seats, and the run halted. In another run a member slept while it was enrolled, came back by a snapshot, and said that its ledger was lost.

**Cause.** Enrolment set `seen`, so that nobody was evicted at once. The roll call took that for an answer, and recovery for a vote. A presence that reached a block late passed for a vote too.

**Fix.** From revision 2 on, `enrolled_at` holds the grace, which only those need who waited for the first step. `voted` holds the last height at which a member has signed as a voter.

**Cost.** One more number in the state for each member. Newcomers answer a roll call before their first layout. A run at revision 1 has both faults until it upgrades.

**Limit.** In format 7 a member counts as answering for up to two ticks after it has crashed. An arrival within that time can still seat it, and the run then pauses until it is back. The test below is a strict expected failure for that case.
Any sign of life comes before the block that gives the seat, so a crash between the two always does this. It takes a third of the new voters, and the same crashes a moment later [pause any run](quick-turnover-loses-the-quorum.md).
Asking for signs that are newer than the last arrival would pass this test, but only move the 20 s. It would also make newcomers wait for a tick in which nobody else arrives, which a large swarm may not have for a long time.

**Test.** `test_the_last_arrival_seats_nobody_who_has_crashed` and `test_a_member_that_was_enrolled_in_its_sleep_has_lost_no_disk` in tests/faults/test_roll.py. tests/protocol/test_society.py finds both by itself at revision 1.
