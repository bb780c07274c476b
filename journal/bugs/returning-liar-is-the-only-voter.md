# A liar that left and returned became the only voter (I1)

**Found by** an independent test of membership against liars.

**How it showed.** The seventh member lied, and had no vote since five of the others slept. It left for good and returned within two blocks. After one more arrival it had a seat in a layout for no hostile, and then forked the run.

**Cause.** A new layout marked every uncounted member as counted, even one that was off the roll when its bound was fixed.

**Fix.** From revision 2 on it marks only those on the roll. At revision 1 no honest peer carries or proposes such a return until the layout has begun.

**Cost.** At revision 1 such a return waits a few blocks, and a hostile leader can still propose it. That takes a swarm in which another liar has a seat.

**Test.** `test_a_liar_that_leaves_and_returns_gets_no_seat_among_too_few` in tests/faults/test_census.py, with the attack `Turnstile`. tests/protocol/test_society.py finds it by itself at revision 1.
