# A clean change of shift cost a minute without a step

**Found by** an independent test of the core under faults. Of 11 peers, four came back and five left. The five that remained took 65 s for the next step.

**Reproduced** in the simulator, with steps of 1.1 s: 16 to 52 s in each of eight seeds, with one or two redraws.

**Cause.** Two leavers keep their seats to fill the floor of seven, so the other five are a bare quorum. One of those has just restarted, and sits out the first rounds. Voters behind NAT that have no link to the two leavers do not count them as down, so rounds end only by timeouts. We did not trace why each is so long.
With those two leavers dialable, the same seeds take 2 to 4 s. If the others come back 20 s earlier, they take up to 9 s.

**Failed attempt.** The first suspect was `Departures._gone`, which counts a voter that sits out as present. Counting it as gone changed none of the eight times.

A second attempt had voters count unlinked leavers as down whenever somebody sits out. The next step then came after 2 to 22 s, in place of 12 to 40 s: they still waited for columns that the leavers had emptied.

**Fix.** The leavers went too soon. While blocks come quickly, one whose seat is kept now stays until the ledger shows that a quorum of the others has voted in this layout, for at most 10 s.
In eight seeds the next step then came 0.2 to 5.3 s after the last exit. The second attempt added nothing to that, and was dropped.

With both of those leavers behind NAT, 4 seeds of 20 now take 12 to 19 s.

**Cost.** Those leaves took 9 to 10 s in place of 4 to 5 s.

A peer that starts only as the leavers go still gets no seat. The run then pauses below its floor until a leaver returns, and the pause names them.

**Test.** `test_steps_soon_go_on_after_a_change_of_shift_that_leaves_a_bare_quorum` in `tests/faults/test_delays.py`.
