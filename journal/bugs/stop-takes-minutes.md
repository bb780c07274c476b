# A stop took minutes, or ignored its owner's limits (NE7, RC5)

**Found by** independent tests of the network and of a recorded load, and by [the run of 1,800 peers](../where-the-time-goes.md).

**How it showed.** An organizer with a monthly limit of 50 MB uploaded 305 MB after one Ctrl-C, and `pause` changed nothing. A restored member of three needed a minute to stop. Among 1,800 peers, a tenth needed over 176 s.

**Cause.** Limits were checked only while a peer stayed, and `leave` did not count its upload. A leaver waited for a block that needed the vote of a lost disk. Anybody's request for any blob renewed its waits, for up to an hour.

**Fix.** Limits hold in every course, and a handover that they cut short names what is left. Voters with lost or full disks count as missing from the quorum. A wait is renewed only by the requests of those who are waited for, and only while the step or the data is not safe with others, or the run would pause without this seat. None of this has run with 1,800 peers.

**Test.** `test_a_pause_ends_a_handover_and_the_next_leave_completes_it` in `tests/cli/test_debts.py`, and the last two tests in `tests/faults/test_debts.py`.
